#pragma once

#include "link/channel/channel.h"
#include "link/channel/messages.h"

namespace pgdiode {

// Asks one receiver, or a sibling. It connects when it must, so an error needs no more than a later try. For
// one thread at a time.
class ReceiverClient {
 public:
  ReceiverClient(Endpoint receiver, KeyRing keys, std::stop_token stop)
      : receiver_(std::move(receiver)), keys_(std::move(keys)), stop_(std::move(stop)) {}

  Result<Catalog> Describe(const DescribeRequest& request) { return Catalog::Parse(TRY(Ask(request))); }
  Result<std::vector<Frame>> Fetch(const FetchRequest& request) { return ParseFrames(TRY(Ask(request))); }
  Result<Bytes> Digest(const DigestRequest& request) { return Ask(request); }
  // Sends a request whose reply NextDigest() will give. No other may be made while one is unanswered.
  Result<> AskAhead(const DigestRequest& request) { return Send(request); }
  // An error ends all that are unanswered.
  Result<Bytes> NextDigest() { return Receive(); }
  // Likewise for NextWatchPart(), until that has given the last.
  Result<> Watch(const WatchRequest& request) { return Send(request); }
  Result<WatchPart> NextWatchPart() { return WatchPart::Parse(TRY(Receive())); }
  void HangUp() { channel_.reset(); }
  Result<Bytes> History() { return Ask(HistoryRequest{}); }
  Result<Bytes> Outlines() { return Ask(OutlinesRequest{}); }
  Result<ExpressReply> Express(const ExpressRequest& request) {
    return ExpressReply::Parse(TRY(Ask(request)));
  }

 private:
  Result<Bytes> Ask(const Request& request) {
    // The end of a channel under an outgoing key is no failure.
    if (channel_ && !channel_->UnderPreferredKey()) {
      if (auto reply = AskOnce(request)) return reply;
    }
    return AskOnce(request);
  }

  Result<Bytes> AskOnce(const Request& request) {
    TRY(Send(request));
    return Receive();
  }

  Result<> Send(const Request& request) {
    auto channel = channel_ ? std::move(channel_) : TRY(Channel::Connect(receiver_, keys_, stop_));
    TRY(channel->Send(EncodeRequest(request)));
    channel_ = std::move(channel);
    return {};
  }

  Result<Bytes> Receive() {
    auto channel = std::move(channel_);
    Bytes reply = TRY(channel->Receive());
    channel_ = std::move(channel);
    return reply;
  }

  Endpoint receiver_;
  KeyRing keys_;
  std::stop_token stop_;
  std::unique_ptr<Channel> channel_;
};

}  // namespace pgdiode
