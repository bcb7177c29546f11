#include <spdlog/spdlog.h>

#include "mirror/follower.h"
#include "pgext/shared/history.h"
#include "tests/fakes/memory_disk.h"
#include "tests/fixtures/mirror_fixture.h"

using namespace pgdiode;

namespace {

std::vector<Frame> TwoRuns() {
  FakePlant plant;
  plant.Fill(2 * kWalSegment);
  const Interval range(kFirstLsn, kFirstLsn + 2000);
  std::vector<Frame> frames = CutLog(plant.wal(), {.run = 1}, range, 700);
  for (const Frame& frame : CutLog(plant.wal(), {.run = 2}, range, 900)) frames.push_back(frame);
  return frames;
}

}  // namespace

// A branch comes unsigned from a sibling. So whatever parses must also be safe to follow.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  const auto any = Branch::Parse({data, size});
  CHECK(!any || Branch::Parse(any->Encode())->Encode() == any->Encode());
  const ServedHistory::Text shown =
      ServedHistory::Parse({reinterpret_cast<const char*>(data), size}).Format();
  CHECK(ServedHistory::Parse(shown.data()).Format() == shown);

  ByteReader in({data, size});
  Branch sound = NewBranch(1, kFirstLsn + 1000);
  sound.legs.push_back({2, kFirstLsn + 700});
  Bytes bytes = sound.Encode();
  ApplyEdits(in.Raw(in.U8()), bytes);
  const auto branch = Branch::Parse(bytes);
  if (!branch) return 0;

  MemoryDisk disk;
  // One that is refused may still be found on a disk. Then it may be reported, but must crash nothing.
  const bool taken =
      Follower::Create(disk, "", *branch, PlantVerifier(), [] { return std::vector<Frame>(); }).has_value();
  if (!taken) CHECK(Follower::Create(disk, "", *branch));
  auto follower = Follower::Open(disk, "", PlantVerifier()).value();
  static const std::vector<Frame> frames = TwoRuns();
  for (const uint8_t choice : in.rest().first(std::min<size_t>(in.rest().size(), 12))) {
    std::ignore = follower->Offer({frames[choice % frames.size()]});
    std::ignore = follower->Read(kFirstLsn + choice * 8, kStart - 1000h, {});
    follower->Next({}, {});
    if (choice >= 192) CHECK(follower->Maintain(UINT64_MAX) || !taken);
    if (choice >= 224) follower = Follower::Open(disk, "", PlantVerifier()).value();
    CHECK(follower);
  }
  return 0;
}
