// Both ends of a connection on which a node follows a run. docs/internals/fetching.md describes it.
#pragma once

#include <deque>

#include "base/thread.h"
#include "link/channel/channel.h"
#include "link/channel/lead.h"

namespace pgdiode {

// Gets frames from one receiver, as far as a Lead leaves that to it. For one thread.
class FrameStream {
 public:
  // For FetchRequest::linger: a little more than lies between a quiet plant's heartbeats.
  static constexpr Duration kLongestLinger = 1200ms;

  // What is wanted now.
  using Next = std::function<std::optional<FetchRequest>()>;
  // Takes a part of the reply to a request, which may be empty. False if it could not store the frames.
  using Take = std::function<bool(const FetchRequest&, const Result<std::vector<Frame>>&)>;

  // `index` tells this receiver from the others that share `lead`.
  FrameStream(Endpoint receiver, KeyRing keys, Lead& lead, size_t index, std::stop_token stop);
  ~FrameStream() { Resign(); }

  // Sends the requests that are due, and waits for one part of a reply, unless nothing is wanted.
  void Step(const Next& next, const Take& take);
  // Only then may its caller pause.
  bool idle() const { return asked_.empty(); }

 private:
  struct Asked {
    FetchRequest request;
    Instant at;
    bool trial = false;
  };
  // What the receiver has said that it holds.
  struct Claim {
    RunId run = 0;
    uint64_t until = 0;
    Instant at;
  };
  // All that lasts as long as a connection.
  struct Line {
    std::unique_ptr<Channel> channel;
    std::optional<Duration> round_trip;  // The least so far.
    std::optional<Duration> offset;      // Our clock less the receiver's, as the quickest part shows it.
    Instant offset_at;
    bool backlog = false;
    uint64_t reached = 0;  // The end of the last frames, since it was last idle.
  };

  Result<> Begin(FetchRequest request);
  Result<> AskAhead(const Next& next);
  Result<> Send(FetchRequest request, bool trial = false);
  Result<> Receive(const Take& take);
  Duration Queued(const ReplyPart::Timing& timing, Instant now);
  Duration round_trip() const { return line_.round_trip.value_or(0s); }
  size_t Depth() const;
  void Resign();
  void HangUp();

  const Endpoint receiver_;
  const KeyRing keys_;
  Lead& lead_;
  const size_t index_;
  const std::stop_token stop_;
  Line line_;
  std::deque<Asked> asked_;
  std::optional<Claim> claim_;
  RunId run_ = 0;  // In which it has last had a role.
};

// What a receiver answers from.
struct FrameStore {
  FrameReader read;
  // Where the frames end that follow a position without a hole.
  std::function<uint64_t(RunId, uint64_t)> reach;
  const Signal& stored;
  // Whether the plant is on that run, and nothing is held from that position on. `stored` tells of its end.
  std::function<bool(RunId, uint64_t)> at_end = [](RunId, uint64_t) { return false; };
};

// Answers `first`. If a FrameStream sent it, this answers all that follow too, until the connection ends.
Result<> ServeFetch(FetchRequest first, Channel& channel, const FrameStore& store,
                    const std::stop_token& stop);

}  // namespace pgdiode
