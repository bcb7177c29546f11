#include "tests/fixtures/wire_fixture.h"

using namespace pgdiode;

namespace {

void Examine(ByteView bytes) {
  const auto frame = Frame::Parse(bytes);
  if (!frame) return;
  CHECK(Frame::Peek(bytes) && frame->Padded().size() >= frame->bytes().size());
  const auto opened = frame->Open();
  CHECK(!opened || opened->content.size() == frame->header().end - frame->header().start);
}

}  // namespace

// Edits a sound frame, compressed parts and all, and then mends its checksum.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  Examine({data, size});
  ByteReader in({data, size});
  const FrameNotes notes{std::string(AsText(in.Raw(in.U8()))), std::string(AsText(in.Raw(in.U8()))), in.U8()};
  Bytes content = Copy(in.Raw(in.U8()));
  content.resize(content.size() + 1 + in.U16());
  const Frame sound = TestRun().Next(content, notes, {});
  const Frame::Opened opened = sound.Open().value();
  CHECK(opened.notes == notes && opened.content == content);

  Bytes bytes = Copy(sound.bytes());
  ApplyEdits(in.rest(), bytes);
  FixChecksum(bytes);
  Examine(bytes);
  const auto parsed = Frame::Parse(bytes);
  CHECK((parsed && parsed->SignedBy(PlantVerifier())) == (bytes == Copy(sound.bytes())));
  return 0;
}
