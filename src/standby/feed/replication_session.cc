#include "standby/feed/replication_session.h"

#include <openssl/err.h>
#include <poll.h>
#include <sys/socket.h>

#include <array>

namespace pgdiode {
namespace {

constexpr const char* kHadEnough = "had enough";  // The client has ended the stream, but not the session.

tl::unexpected<Error> HungUp() { return Fail(Error{.code = kHungUp}); }

}  // namespace

bool Await(const Fd& fd, int16_t events, Duration timeout) {
  pollfd waiting{.fd = fd.get(), .events = events};
  return poll(&waiting, 1, static_cast<int>(timeout / 1ms)) > 0;
}

ReplicationSession::ReplicationSession(Fd socket, const WalLayout& layout, int major_version,
                                       std::stop_token stop)
    : stop_(std::move(stop)), socket_(std::move(socket)), layout_(layout), major_version_(major_version) {}

Error ReplicationSession::Serve() {
  while (true) {
    const Result<ClientMessage> request = NextRequest();
    if (const Result<> answered = request ? Answer(*request) : Fail(request.error()); !answered)
      return answered.error();
  }
}

Result<SSL*> ReplicationSession::Secure(SSL_CTX& context, Instant deadline) {
  ClientMessage request = TRY(NextRequest(deadline));
  if (request.kind == ClientMessage::kWantsKerberos) {
    TRY(Send(AsBytes("N")));
    request = TRY(NextRequest(deadline));
  }
  if (request.kind != ClientMessage::kWantsTls) return Fail("this port needs TLS", "set sslmode=require");
  // Bytes that came in the clear must not pass for ones that came through TLS.
  if (!input_.empty() || !requests_.empty()) return HungUp();
  TRY(Send(AsBytes("S")));

  tls_.reset(SSL_new(&context));
  CHECK(tls_ && SSL_set_fd(tls_.get(), socket_.get()) == 1);
  while (TRY(Moved([&] { return SSL_accept(tls_.get()); })) == 0) {
    if (stop_.stop_requested() || Now() > deadline) return HungUp();
    Await(socket_, SSL_want_write(tls_.get()) ? POLLOUT : POLLIN, kSlice);
  }
  // Only after this does a client read an error.
  while (requests_.empty()) {
    if (Now() > deadline) return HungUp();
    TRY(Receive(POLLIN, kSlice));
  }
  return tls_.get();
}

Result<> ReplicationSession::Answer(const ClientMessage& request) {
  TRY(Vet(request));
  switch (request.kind) {
    case ClientMessage::kStartup:
      return Send(EncodeGreeting(request, major_version_));
    case ClientMessage::kIdentifySystem: {
      const WalFeed::End end = Identify();
      return Send(EncodeAnswer({{"systemid", std::to_string(layout_.system_id)},
                                {"timeline", std::to_string(end.timeline)},
                                {"xlogpos", FormatLsn(end.lsn)},
                                {"dbname", std::nullopt}}));
    }
    case ClientMessage::kShowSegmentSize:
      return Send(EncodeAnswer({{"wal_segment_size", fmt::format("{}MB", layout_.segment_bytes >> 20)}}));
    case ClientMessage::kShowDirectoryMode:
      return Send(EncodeAnswer({{"data_directory_mode", "0700"}}));
    case ClientMessage::kTimelineHistory: {
      // A standby wants a file for every number, even of a timeline that the plant abandoned.
      const std::string history = feed().History(request.timeline);
      if (history.empty() && request.timeline >= feed().end().timeline) {
        return Fail(fmt::format("the history of timeline {} has not arrived", request.timeline));
      }
      return Send(EncodeAnswer(
          {{"filename", fmt::format("{:08X}.history", request.timeline)}, {"content", history}}));
    }
    case ClientMessage::kStartReplication:
      return AnswerStart(request);
    default:
      return HungUp();
  }
}

Result<> ReplicationSession::AnswerStart(const ClientMessage& request) {
  if (request.start != layout_.SegmentStart(request.start))
    return Fail(fmt::format("the client asked for WAL from {}, inside a segment", FormatLsn(request.start)));
  TRY(Send(EncodeCopyStart()));
  sent_ = request.start;
  Result<> streamed = Stream(request.timeline, request.start);
  if (streamed || streamed.error().code != kHadEnough) return streamed;
  TRY(Send(EncodeCopyDone()));
  return Send(EncodeStreamEnd());
}

Result<> ReplicationSession::SendWal(Lsn start, ByteView bytes) {
  CHECK(start == sent_);  // A walreceiver would write a gap without a word.
  TRY(SendTogether(EncodeWalHeader(start, bytes.size(), WallNow()), bytes));
  sent_ += bytes.size();
  return {};
}

Result<> ReplicationSession::EndTimeline(Timeline next, Lsn switch_point) {
  TRY(Send(EncodeCopyDone()));
  if (TRY(NextRequest()).kind != ClientMessage::kCopyDone) return HungUp();
  return Send(EncodeTimelineEnd(next, switch_point));
}

void ReplicationSession::Refuse(const Error& error) {
  // Were we to close while it still writes, it might see a reset first.
  if (Send(EncodeError(error))) std::ignore = NextRequest(Now() + 5s);
}

Result<> ReplicationSession::Attend(Duration wait) {
  if (Now() >= next_keepalive_) {
    next_keepalive_ = Now() + kKeepaliveInterval;
    TRY(Send(EncodeKeepalive(sent_, WallNow())));
  }
  TRY(Receive(POLLIN, wait));
  if (requests_.empty()) return {};
  return Fail(Error{.code = TRY(NextRequest()).kind == ClientMessage::kCopyDone ? kHadEnough : kHungUp});
}

Result<ClientMessage> ReplicationSession::NextRequest(Instant deadline) {
  while (requests_.empty()) {
    if (Now() > deadline) return HungUp();
    TRY(Receive(POLLIN, kSlice));
  }
  const ClientMessage request = requests_.front();
  requests_.pop_front();
  return request;
}

template <typename Call>
Result<size_t> ReplicationSession::Moved(Call call) const {
  // SSL_get_error() would blame this call for what another left there, as X509_cmp() does when it succeeds.
  if (tls_) ERR_clear_error();
  const ssize_t result = call();
  if (result > 0) return result;
  if (!tls_) return result < 0 && (errno == EAGAIN || errno == EINTR) ? Result<size_t>(0) : HungUp();
  const int kind = SSL_get_error(tls_.get(), static_cast<int>(result));
  return kind == SSL_ERROR_WANT_READ || kind == SSL_ERROR_WANT_WRITE ? Result<size_t>(0) : HungUp();
}

Result<> ReplicationSession::Send(ByteView bytes) {
  while (!bytes.empty()) {
    const size_t sent = TRY(Moved([&] {
      return tls_ ? SSL_write(tls_.get(), bytes.data(), static_cast<int>(bytes.size()))
                  : send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    }));
    bytes = bytes.subspan(sent);
    if (sent == 0) TRY(Receive(POLLIN | POLLOUT, kSlice));  // It may be waiting for us to read, too.
  }
  return {};
}

// The head alone would wake the client for nothing.
Result<> ReplicationSession::SendTogether(ByteView head, ByteView body) {
  std::array parts{iovec{const_cast<uint8_t*>(head.data()), head.size()},
                   iovec{const_cast<uint8_t*>(body.data()), body.size()}};
  const msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  const size_t sent = tls_ ? 0 : TRY(Moved([&] { return sendmsg(socket_.get(), &message, MSG_NOSIGNAL); }));
  const size_t of_head = std::min(sent, head.size());
  TRY(Send(head.subspan(of_head)));
  return Send(body.subspan(sent - of_head));
}

Result<> ReplicationSession::Receive(int16_t events, Duration wait) {
  if (stop_.stop_requested() || requests_.size() > 1) return HungUp();
  if (!Await(socket_, events, wait)) return {};
  std::array<uint8_t, 16384> buffer;  // A whole TLS record, so none of one stays where poll() cannot see it.
  const size_t size = TRY(Moved([&] {
    return tls_ ? SSL_read(tls_.get(), buffer.data(), buffer.size())
                : recv(socket_.get(), buffer.data(), buffer.size(), 0);
  }));
  input_.insert(input_.end(), buffer.begin(), buffer.begin() + static_cast<ptrdiff_t>(size));
  while (const auto message = TRY(ParseClientMessage(input_, !greeted_))) {
    greeted_ |= message->kind == ClientMessage::kStartup;
    input_.erase(input_.begin(), input_.begin() + static_cast<ptrdiff_t>(message->size));
    if (message->kind == ClientMessage::kProgress) {
      NoteProgress(*message);
    } else if (message->kind != ClientMessage::kIgnored) {
      requests_.push_back(*message);
    }
  }
  return {};
}

}  // namespace pgdiode
