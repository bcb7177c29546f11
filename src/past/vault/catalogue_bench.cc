// What a year's catalogue costs a reader.
//
//   catalogue_bench write DIR    makes the catalogues and snapshot names of a year at 50 MB/s of WAL
//   catalogue_bench read DIR     opens that vault, finds times in it, and prints JSON
//
// Only the first, the middle and the last volume have their WAL files, and those are small.
#include <sys/resource.h>

#include "tests/fixtures/vault_fixture.h"

namespace pgdiode::vault {
namespace {

constexpr uint32_t kVolumes = 3400;
constexpr Duration kFileTime = 9300ms;  // 64 MB, packed seven times.
constexpr Lsn kFileWal = 448 << 20;
constexpr uint32_t kFilesPerSnapshot = 43;  // 20 GB.

bool IsReal(uint32_t volume) { return volume == 0 || volume == kVolumes / 2 || volume == kVolumes - 1; }

WallTime TimeOf(uint32_t file) { return kNoon + file * kFileTime; }

class YearWriter {
 public:
  explicit YearWriter(const Path& directory)
      : period_(Period::Create(TestStore(RealDisk(), directory)).value()) {}

  Result<> Run() {
    TRY(TRY(SealedWriter::Create(period_, ContextName(context_)))
            .Finish(WalContext{FakePlant::kSmallLayout, 0, 1}.Encode()));
    for (uint32_t volume = 0; volume < kVolumes; ++volume) {
      WalEntries files;
      for (uint32_t file = volume * kFilesPerVolume; files.size() < kFilesPerVolume; ++file) {
        files.push_back({file, NextSummary(file, IsReal(volume) ? kWalSegment : kFileWal)});
        if (IsReal(volume)) TRY(WriteWal(files.back()));
        if (file % kFilesPerVolume % kFilesPerSnapshot == 0) TRY(WriteSnapshot(files.back(), IsReal(volume)));
      }
      if (volume + 1 < kVolumes) TRY(WriteCatalogue(period_, volume, files));
    }
    return {};
  }

 private:
  WalSummary NextSummary(uint32_t file, Lsn bytes) {
    const Lsn start = std::exchange(end_, end_ + bytes);
    const ClockStretch clock{0, context_.from, TimeOf(1), TimeOf(1), TimeOf(file + 1)};
    return {start, end_, start, end_, TimeOf(file), file * kFileTime, 64 << 20, context_, {clock}};
  }

  // One WAL segment with ten commits, moved to the file's place.
  Result<> WriteWal(const WalEntry& file) const {
    TestPlant plant;
    plant.clock = TimeOf(file.place);
    while (plant.commits.size() < 10) plant.CommitAfter(kFileTime / 10);
    plant.wal.SwitchSegment();
    const ByteView original = plant.wal.Read(plant.wal.begin(), plant.wal.end());
    Bytes wal = Copy(original);
    const auto move = [&](size_t at) {
      StoreNative(wal, at, LoadNative<Lsn>(wal, at) + file.summary.start - plant.wal.begin());
    };
    move(offsetof(PageHeader, address));
    TRY(RecordScanner(plant.wal.layout(), plant.wal.begin()).Feed(original, [&](const WalRecord& record) {
      move(record.start - plant.wal.begin() + offsetof(RecordHeader, previous));
    }));
    const WalBlock block{file.summary, {TestRun{.position = file.summary.start}.Next(wal, {}, {1})}};
    SealedWriter writer = TRY(SealedWriter::Create(period_, WalName(file.place)));
    const uint32_t offset = TRY(writer.Add(block.Encode()));
    return writer.Finish(EncodeEntries({{offset, file.summary}}));
  }

  Result<> WriteSnapshot(const WalEntry& file, bool real) const {
    const SnapshotId id{period_.number(), file.summary.end, file.summary.start};
    if (real) return Snapshot().Publish(period_, id);
    TRY(RealDisk().Open(period_.PathOf(SnapshotName(id)), Disk::Mode::kWrite));
    return {};
  }

  const Period period_;
  const ContextId context_{kWalSegment, 1, IdOf(PlantSigner().public_key())};
  Lsn end_ = context_.from;
};

Result<> Read(const Path& directory) {
  const Instant began = Now();
  const auto vault = TRY(Vault::Open(RealDisk(), directory, TestVaultKeys()));
  const VaultSpan span = TRY(vault->Spans()).at(0);
  const Duration open = Now() - began;
  Duration slowest{};
  for (uint32_t volume = 0; volume < kVolumes; ++volume) {
    for (uint32_t file = 5; IsReal(volume) && file < kFilesPerVolume; file += 199) {
      const Instant asked = Now();
      const WallTime time = TimeOf(volume * kFilesPerVolume + file) + kFileTime / 2;
      const auto plan = std::get<RestorePlan>(TRY(vault->Find({time})));
      slowest = std::max(slowest, Now() - asked);
      CHECK(std::get<RestorePlan>(TRY(vault->Find({plan.stop}))).time == time);
    }
  }
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  fmt::print(R"({{"days": {}, "files": {}, "open_seconds": {}, "find_seconds": {}, "megabytes": {}}})",
             (span.to - span.from) / 24h, kVolumes * kFilesPerVolume, Seconds(open), Seconds(slowest),
             usage.ru_maxrss * 1024 / 1'000'000);
  return {};
}

}  // namespace
}  // namespace pgdiode::vault

int main(int argc, char** argv) {
  using namespace pgdiode;
  const std::string_view verb = argc == 3 ? argv[1] : "";
  const Result<> outcome = verb == "write"  ? vault::YearWriter(argv[2]).Run()
                           : verb == "read" ? vault::Read(argv[2])
                                            : Fail("usage: catalogue_bench write|read DIR");
  if (!outcome) fmt::print(stderr, "{}\n", outcome.error().Text());
  return outcome ? 0 : 1;
}
