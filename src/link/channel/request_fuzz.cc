#include "link/channel/messages.h"
#include "tests/fixtures/wire_fixture.h"

using namespace pgdiode;

namespace {

void Examine(ByteView bytes) {
  const auto request = ParseRequest(bytes);
  if (!request) return;
  const Bytes encoded = EncodeRequest(*request);
  CHECK(EncodeRequest(ParseRequest(encoded).value()) == encoded);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  Examine({data, size});
  if (const auto runs = ParseRunIds({data, size})) CHECK(EncodeRunIds(*runs) == Copy({data, size}));
  if (const auto reply = ExpressReply::Parse({data, size})) CHECK(reply->Encode() == Copy({data, size}));
  if (const auto part = ReplyPart::Parse({data, size}))
    CHECK(ReplyPart::Parse(part->first.Encode(part->second)));
  // Frames have checksums, so a reply with them is made by editing a sound one.
  static const Frame sound = TestRun().Next(1);
  Bytes frame = Copy(sound.bytes());
  ApplyEdits({data, size}, frame);
  FixChecksum(frame);
  Bytes reply = EncodeFrames({sound});
  ByteWriter(reply).Raw(frame);
  if (const auto frames = ParseFrames(reply)) CHECK(ParseFrames(EncodeFrames(*frames)));
  return 0;
}
