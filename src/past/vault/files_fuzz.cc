// Whatever is done to one file of a vault, a restore gives the right bytes or fails.
#include "past/vault/scrub.h"
#include "tests/fakes/memory_disk.h"
#include "tests/fixtures/vault_fixture.h"

using namespace pgdiode;
using namespace pgdiode::vault;

namespace {

struct Sample {
  Sample() {
    const auto writer = plant.Begin(store, plant.wal.begin());
    const Period& period = writer->period();
    plant.Work(2);
    CHECK(plant.Record(*writer) && plant.SendCopy(period) && writer->Close(plant.keeper));
    plant.Work(2);
    CHECK(plant.Record(*writer) && plant.TakeSnapshot(period));
    files = FilesUnder(disk, store.directory);
    image = disk.Snapshot();
  }

  MemoryDisk disk;
  Store store = TestStore(disk);
  TestPlant plant;
  std::vector<Path> files;
  MemoryDisk::Image image;
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static Sample sample;
  sample.disk.Restore(sample.image);
  ByteReader in({data, size});
  const Path& path = sample.files[in.U8() % sample.files.size()];
  Bytes content = Copy(AsBytes(sample.disk.ReadFile(path).value()));
  content.resize(content.size() - in.U16() % std::max<size_t>(content.size(), 1));
  ApplyEdits(in.rest(), content);
  CHECK(sample.disk.ReplaceFile(path, AsText(content)));

  CHECK(Scrub(sample.store, {.found = [](const Error&, DataId) {}}));
  const auto vault = Vault::Open(sample.disk, sample.store.directory, sample.store.keys);
  if (!vault) return 0;
  const auto answer = (*vault)->Find({sample.plant.clock});
  if (const auto* plan = answer ? std::get_if<RestorePlan>(&*answer) : nullptr) {
    const Result<> same = sample.plant.Check(**vault, *plan);
    CHECK(plan->stop == sample.plant.wal.end() && (same || !same.error().hint.empty()));
  }
  return 0;
}
