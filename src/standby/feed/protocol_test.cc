#include "standby/feed/protocol.h"

#include <gtest/gtest.h>

namespace pgdiode {
namespace {

Bytes Message(char type, std::string_view body) {
  Bytes out;
  ByteWriter writer(out);
  writer.U8(type);
  writer.U32(4 + body.size());
  writer.Raw(AsBytes(body));
  return out;
}

TEST(ProtocolTest, WaitsForTheWholeMessage) {
  const Bytes start = Message('Q', "START_REPLICATION 2A/7F000000 TIMELINE 3");
  for (size_t size = 0; size < start.size(); ++size) {
    EXPECT_FALSE(ParseClientMessage(ByteView(start).first(size), false).value());
  }
  const ClientMessage message = ParseClientMessage(start, false).value().value();
  EXPECT_EQ(message.kind, ClientMessage::kStartReplication);
  EXPECT_EQ(message.start, 0x2A7F000000);
  EXPECT_EQ(message.timeline, 3);
  EXPECT_EQ(message.size, start.size());
}

TEST(ProtocolTest, DeclinesLaterVersionsAndExtensions) {
  using std::string_view_literals::operator""sv;
  const auto greeting = [](std::string_view body) {
    const Bytes startup = Message(0, body);
    return EncodeGreeting(ParseClientMessage(ByteView(startup).subspan(1), true).value().value(), 18);
  };
  const Bytes plain = greeting("\0\3\0\0user\0_pq_.name\0\0"sv);
  EXPECT_EQ(plain[0], 'R');
  const auto declining = [&](std::string_view body) {
    Bytes expected = Message('v', body);
    ByteWriter(expected).Raw(plain);
    return expected;
  };
  EXPECT_EQ(greeting("\0\3\0\2user\0me\0\0"sv), declining("\0\3\0\0\0\0\0\0"sv));
  EXPECT_EQ(greeting("\0\3\0\0_pq_.x\0on\0\0"sv), declining("\0\3\0\0\0\0\0\1_pq_.x\0"sv));
}

TEST(ProtocolTest, RefusesWhatAWalreceiverWouldNotSend) {
  const auto error = [](const Bytes& bytes) { return ParseClientMessage(bytes, false).error().message; };
  EXPECT_EQ(error(Message('Q', "BASE_BACKUP")), "the client sent an unknown replication command");
  EXPECT_EQ(error(Message('d', "r123")), "the client sent a malformed message of type 100");
  EXPECT_EQ(error(Message('d', std::string(20000, 'x'))), "the client sent a message of 20004 bytes");
}

}  // namespace
}  // namespace pgdiode
