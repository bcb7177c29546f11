#include "tests/fixtures/receiver_fixture.h"

using namespace pgdiode;

// The fuzzer has the link key, and mixes any packets with the plant's own. Only the plant's frames may be
// served, and the plant's repair must then fill every hole.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  static const std::vector<Frame> frames = TestRun().Several(3, 3);
  static const TestBlock all(frames);
  ReceiverRig rig;
  ByteReader in({data, size});
  for (int step = 0; step < 100 && !in.rest().empty(); ++step) {
    const uint8_t action = in.U8() % 9;
    if (action == 0) {
      rig.Pass(in.U8() * 1s);
    } else if (action == 1) {
      rig.Restart();
    } else if (action == 2) {
      const uint32_t id = in.U8();
      if (id < kMaxReedSolomonSymbols)
        rig.Send(PacketType::kFragment, TestBlock(frames[in.U8() % 3]), id, id + 1);
    } else if (action == 3) {
      const uint32_t id = all.range.count + in.U8();
      rig.Send(PacketType::kFountain, all, id, id + 1);
    } else if (action == 4) {
      // Each far-flung symbol takes a segment's worth of the quota, so there are few places to choose from.
      const SymbolRange range{{1 + in.U8() % 2U, in.U8() % 4U}, in.U16(), in.U16(), in.U16()};
      rig.Send({static_cast<PacketType>(in.U8()), range, in.U32(), in.Raw(in.U16())});
    } else if (action == 5) {
      TestBlend blend(100 + in.U8() % 4, {{frames[in.U8() % 3]}, {frames[in.U8() % 3]}});
      for (Recipe::Part& part : blend.recipe.parts) {
        part.range.first ^= in.U8() % 16U;
        part.range.count ^= in.U8() % 4U;
        part.offset = in.U8() % 4;
      }
      rig.Send(blend, in.U8() % 8);
    } else {
      const SymbolRange near{all.range.segment, in.U8() % 12U, in.U8() % 12U,
                             kMinSymbolSize + in.U8() / 255U};
      rig.Send({static_cast<PacketType>(in.U8() % 6), near, in.U8(), in.Raw(in.U8())});
    }
  }

  Spool::Cursor cursor;
  for (const RunSummary& run : rig.receiver->spool().Runs()) {
    for (const Interval& held : run.held) {
      const auto served = rig.receiver->Fetch({run.run, held.lower()}, cursor).value();
      for (const Frame& frame : served) CHECK(frame.SignedBy(PlantVerifier()));
    }
  }
  rig.Send(PacketType::kFountain, all, 1000, 1000 + 3 * all.range.count);
  for (const Frame& frame : frames) CHECK(rig.Serves(frame));
  return 0;
}
