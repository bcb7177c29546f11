#pragma once

#include <deque>

#include "base/fd.h"
#include "standby/feed/protocol.h"
#include "standby/feed/wal_feed.h"
#include "standby/process/tls.h"

namespace pgdiode {

// The Error::code of a session that its client, or a stop request, has ended.
inline constexpr const char* kHungUp = "hung up";

// Plays the primary on one connection. A subclass decides who is let in, and what WAL they are sent.
class ReplicationSession {
 public:
  // The longest that any wait ignores the feed or a stop request.
  static constexpr Duration kSlice = 25ms;
  // The same for the socket.
  static constexpr Duration kKeepaliveInterval = 100ms;

  virtual ~ReplicationSession() = default;

  // Answers requests for as long as it can, and returns why it cannot.
  Error Serve();

 protected:
  ReplicationSession(Fd socket, const WalLayout& layout, int major_version, std::stop_token stop);

  virtual WalFeed& feed() = 0;
  // May refuse a request before it is answered.
  virtual Result<> Vet(const ClientMessage& /*request*/) { return {}; }
  // What IDENTIFY_SYSTEM says.
  virtual WalFeed::End Identify() { return feed().end(); }
  // Sends WAL from a segment's first byte, until it calls EndTimeline() or fails. Bytes of the timeline's
  // ancestors count as its own, as in its first file.
  virtual Result<> Stream(Timeline timeline, Lsn start) = 0;
  virtual void NoteProgress(const ClientMessage& /*progress*/) {}

  // Call before Serve(), which then speaks TLS. Fails unless the client has begun TLS by the deadline.
  Result<SSL*> Secure(SSL_CTX& context, Instant deadline);

  // Goes on where the last call ended.
  Result<> SendWal(Lsn start, ByteView bytes);
  // Call between sends. It waits for the client at most so long, and keeps its reports coming.
  Result<> Attend(Duration wait);
  Result<> EndTimeline(Timeline next, Lsn switch_point);
  // Tells the client why the session ends.
  void Refuse(const Error& error);

  const std::stop_token stop_;

 private:
  Result<> Send(ByteView bytes);
  Result<> SendTogether(ByteView head, ByteView body);
  Result<> Answer(const ClientMessage& request);
  Result<> AnswerStart(const ClientMessage& request);
  Result<ClientMessage> NextRequest(Instant deadline = Instant::max());
  // Waits for `events`, and takes in whatever has arrived.
  Result<> Receive(int16_t events, Duration wait);
  // Makes a call of the socket or of TLS. Returns the bytes that it has moved, which is 0 if it must wait.
  template <typename Call>
  Result<size_t> Moved(Call call) const;

  const Fd socket_;
  const WalLayout layout_;
  const int major_version_;
  Owned<SSL, SSL_free> tls_;
  Bytes input_;
  bool greeted_ = false;
  std::deque<ClientMessage> requests_;
  Lsn sent_ = 0;
  Instant next_keepalive_;
};

// Whether one of the poll() `events` came in time.
bool Await(const Fd& fd, int16_t events, Duration timeout);

}  // namespace pgdiode
