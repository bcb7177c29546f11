// The server's side of PostgreSQL's replication protocol, as far as a walreceiver and pg_receivewal use it.
// No I/O.
#pragma once

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/clock.h"
#include "base/result.h"
#include "pgformat/lsn.h"

namespace pgdiode {

struct ClientMessage {
  enum Kind {
    kWantsTls,
    kWantsKerberos,
    kStartup,
    kIdentifySystem,
    kShowSegmentSize,
    kShowDirectoryMode,
    kTimelineHistory,
    kStartReplication,
    kProgress,
    kCopyDone,
    kIgnored
  };

  Kind kind = kIgnored;
  size_t size = 0;        // Bytes that it took up.
  Timeline timeline = 0;  // Of kTimelineHistory and kStartReplication.
  Lsn start = 0;          // Of kStartReplication.
  Lsn flushed = 0;        // Of kProgress.
  Lsn replayed = 0;       // Of kProgress.

  // Of kStartup: what it asks for beyond version 3.0 of the protocol.
  uint16_t minor_version = 0;
  std::vector<std::string> extensions;
};

// The message that `input` starts with, or nothing if it is not all there. The `first` messages, up to
// kStartup, have a form of their own. Fails on whatever those clients would not send.
Result<std::optional<ClientMessage>> ParseClientMessage(ByteView input, bool first);

using NamedValues = std::vector<std::pair<std::string, std::optional<std::string>>>;

Bytes EncodeGreeting(const ClientMessage& startup, int major_version);
// A result of one row, after which the client may send its next command.
Bytes EncodeAnswer(const NamedValues& row);
Bytes EncodeCopyStart();
// To be followed by `size` bytes of WAL.
Bytes EncodeWalHeader(Lsn start, size_t size, WallTime now);
// Asks for a kProgress message.
Bytes EncodeKeepalive(Lsn end, WallTime now);
Bytes EncodeCopyDone();
// One of these two follows, once both sides have sent that.
Bytes EncodeStreamEnd();
Bytes EncodeTimelineEnd(Timeline next, Lsn switch_point);
// The connection ends after it.
Bytes EncodeError(const Error& error);

}  // namespace pgdiode
