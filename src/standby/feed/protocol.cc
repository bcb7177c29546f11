#include "standby/feed/protocol.h"

#include <sstream>

namespace pgdiode {
namespace {

constexpr size_t kMaxClientMessage = 10'000;  // PostgreSQL's own limit for a startup message.
constexpr uint32_t kNull = ~0U;               // In place of a value's length.
constexpr uint32_t kTlsRequest = 80877103, kKerberosRequest = 80877104;

void Text(ByteWriter& writer, std::string_view text) {
  writer.Raw(AsBytes(text));
  writer.U8(0);
}

// Appends a message whose body `fill` writes. `following` more bytes of it are sent separately.
template <typename Fill>
void Append(Bytes& out, char type, Fill fill, size_t following = 0) {
  Bytes body;
  ByteWriter body_writer(body);
  fill(body_writer);
  ByteWriter writer(out);
  writer.U8(type);
  writer.U32(4 + body.size() + following);
  writer.Raw(body);
}

void AppendReady(Bytes& out) {
  Append(out, 'Z', [](ByteWriter& writer) { writer.U8('I'); });
}

void AppendComplete(Bytes& out) {
  Append(out, 'C', [](ByteWriter& writer) { Text(writer, "SELECT"); });
}

void AppendRow(Bytes& out, const NamedValues& row) {
  Append(out, 'T', [&](ByteWriter& writer) {
    writer.U16(row.size());
    for (const auto& column : row) {
      Text(writer, column.first);
      writer.Number(0, 6);   // Of no table,
      writer.U32(25);        // of type text,
      writer.Number(~0, 6);  // of any length,
      writer.U16(0);         // in text form.
    }
  });
  Append(out, 'D', [&](ByteWriter& writer) {
    writer.U16(row.size());
    for (const auto& [name, value] : row) value ? writer.Sized(AsBytes(*value)) : writer.U32(kNull);
  });
  AppendComplete(out);
}

uint64_t PostgresTime(WallTime time) { return (time.time_since_epoch() - 946'684'800s) / 1us; }

// Names and values take turns in `parameters`, and each ends with a zero.
ClientMessage ParseStartup(uint32_t version, ByteView parameters) {
  ClientMessage startup{.kind = ClientMessage::kStartup, .minor_version = static_cast<uint16_t>(version)};
  std::istringstream texts{std::string(AsText(parameters))};
  for (std::string name, value; std::getline(texts, name, '\0') && std::getline(texts, value, '\0');) {
    if (name.starts_with("_pq_.")) startup.extensions.push_back(name);
  }
  return startup;
}

Result<ClientMessage> ParseCommand(ByteView body) {
  const std::string text(AsText(body).substr(0, AsText(body).find('\0')));
  std::istringstream words(text);
  std::string command;
  std::string lsn;
  std::string keyword;
  Timeline timeline = 0;
  words >> command;
  if (command == "IDENTIFY_SYSTEM") return ClientMessage{.kind = ClientMessage::kIdentifySystem};
  if (text == "SHOW wal_segment_size") return ClientMessage{.kind = ClientMessage::kShowSegmentSize};
  if (text == "SHOW data_directory_mode") return ClientMessage{.kind = ClientMessage::kShowDirectoryMode};
  if (command == "TIMELINE_HISTORY" && words >> timeline) {
    return ClientMessage{.kind = ClientMessage::kTimelineHistory, .timeline = timeline};
  }
  if (command == "START_REPLICATION" && words >> lsn >> keyword >> timeline && keyword == "TIMELINE") {
    return ClientMessage{
        .kind = ClientMessage::kStartReplication, .timeline = timeline, .start = TRY(ParseLsn(lsn))};
  }
  return Fail("the client sent an unknown replication command",
              "this port only streams WAL, as to pg_receivewal without --slot");
}

Result<ClientMessage> ParseBody(uint8_t type, ByteView body) {
  ByteReader reader(body);
  if (type == 0) {
    const uint32_t version = reader.U32();
    if (version >> 16 == 3) return ParseStartup(version, reader.rest());
    if (version == kTlsRequest) return ClientMessage{.kind = ClientMessage::kWantsTls};
    if (version == kKerberosRequest) return ClientMessage{.kind = ClientMessage::kWantsKerberos};
  }
  if (type == 'Q') return ParseCommand(body);
  if (type == 'c') return ClientMessage{.kind = ClientMessage::kCopyDone};
  if (type == 'X') return ClientMessage{};  // The end of the connection follows.
  if (type == 'd') {
    if (reader.U8() != 'r') return ClientMessage{};
    reader.U64();  // Written, but perhaps not durable.
    const ClientMessage progress{
        .kind = ClientMessage::kProgress, .flushed = reader.U64(), .replayed = reader.U64()};
    if (reader.ok()) return progress;
  }
  return Fail(fmt::format("the client sent a malformed message of type {}", type));
}

}  // namespace

Result<std::optional<ClientMessage>> ParseClientMessage(ByteView input, bool first) {
  ByteReader reader(input);
  const uint8_t type = first ? 0 : reader.U8();
  const uint32_t length = reader.U32();
  if (!reader.ok()) return std::nullopt;
  if (length < 4 || length > kMaxClientMessage) {
    return Fail(fmt::format("the client sent a message of {} bytes", length));
  }
  const ByteView body = reader.Raw(length - 4);
  if (!reader.ok()) return std::nullopt;
  ClientMessage message = TRY(ParseBody(type, body));
  message.size = input.size() - reader.rest().size();
  return message;
}

Bytes EncodeGreeting(const ClientMessage& startup, int major_version) {
  Bytes out;
  // Silence would promise the client all that it asked for.
  if (startup.minor_version > 0 || !startup.extensions.empty()) {
    Append(out, 'v', [&](ByteWriter& writer) {
      writer.U32(3 << 16);
      writer.U32(startup.extensions.size());
      for (const std::string& name : startup.extensions) Text(writer, name);
    });
  }
  Append(out, 'R', [](ByteWriter& writer) { writer.U32(0); });
  Append(out, 'S', [&](ByteWriter& writer) {
    Text(writer, "server_version");
    Text(writer, fmt::format("{}.0", major_version));
  });
  Append(out, 'S', [](ByteWriter& writer) {
    Text(writer, "integer_datetimes");
    Text(writer, "on");
  });
  AppendReady(out);
  return out;
}

Bytes EncodeAnswer(const NamedValues& row) {
  Bytes out;
  AppendRow(out, row);
  AppendReady(out);
  return out;
}

Bytes EncodeCopyStart() {
  Bytes out;
  Append(out, 'W', [](ByteWriter& writer) { writer.Number(0, 3); });
  return out;
}

Bytes EncodeWalHeader(Lsn start, size_t size, WallTime now) {
  Bytes out;
  const auto fill = [&](ByteWriter& writer) {
    writer.U8('w');
    writer.U64(start);
    writer.U64(start + size);
    writer.U64(PostgresTime(now));
  };
  Append(out, 'd', fill, size);
  return out;
}

Bytes EncodeKeepalive(Lsn end, WallTime now) {
  Bytes out;
  Append(out, 'd', [&](ByteWriter& writer) {
    writer.U8('k');
    writer.U64(end);
    writer.U64(PostgresTime(now));
    writer.U8(1);
  });
  return out;
}

Bytes EncodeCopyDone() {
  Bytes out;
  Append(out, 'c', [](ByteWriter&) {});
  return out;
}

Bytes EncodeStreamEnd() {
  Bytes out;
  AppendComplete(out);
  AppendReady(out);
  return out;
}

Bytes EncodeError(const Error& error) {
  Bytes out;
  Append(out, 'E', [&](ByteWriter& writer) {
    for (const char* field : {"SFATAL", "VFATAL", "C08004"}) Text(writer, field);
    Text(writer, "M" + error.message);
    if (!error.hint.empty()) Text(writer, "H" + error.hint);
    writer.U8(0);
  });
  AppendReady(out);  // Or libpq would wait for more, and report the end of the connection instead.
  return out;
}

Bytes EncodeTimelineEnd(Timeline next, Lsn switch_point) {
  Bytes out;
  AppendRow(out, {{"next_tli", std::to_string(next)}, {"next_tli_startpos", FormatLsn(switch_point)}});
  AppendComplete(out);  // One for the row, and one for the command.
  AppendReady(out);
  return out;
}

}  // namespace pgdiode
