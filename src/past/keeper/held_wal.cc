#include "past/keeper/held_wal.h"

#include "base/crypto/secret.h"
#include "past/vault/sealed_file.h"

namespace pgdiode {
namespace {

constexpr uint32_t kFileBytes = 4 << 20;

}  // namespace

// Copies of the vault leave out names with that ending.
HeldWal::HeldWal(const vault::Store& vault)
    : store_{vault.disk, vault.directory / (std::string("held-wal") + vault::kUnfinished), vault.keys} {}

void HeldWal::Index::Add(vault::DataId id, Lsn start, const FrameHeader& last, uint64_t file_bytes) {
  RunSummary run{.run = last.place.segment.run, .facts = RunFacts::Of(last)};
  run.held.add(Interval(start, last.end));
  AddRun(run, runs);
  by_end[{run.run, last.end}] = id;
  bytes += file_bytes;
}

Result<> HeldWal::Open() {
  const std::lock_guard lock(changing_);
  return Load();
}

// A trailer has the position from which the file counts, and its last frame again.
Result<> HeldWal::Load() {
  if (known_) return {};
  Index index;
  if (store_.disk->Exists(store_.directory)) {
    const std::vector<vault::Period> all = TRY(vault::Period::List(store_));
    if (!all.empty()) index.files = all.front();
  }
  for (const vault::DataId id : index.files ? TRY(index.files->DataFiles()) : std::vector<vault::DataId>()) {
    const auto file = vault::SealedReader::Open(*index.files, vault::DataName(id));
    const Result<Bytes> trailer = file ? file->ReadTrailer() : Fail(file.error());
    if (!trailer && IsDamage(trailer.error())) continue;
    const Bytes content = TRY(trailer);
    ByteReader in(content);
    const Lsn start = in.U64();
    const std::optional<Frame> last = Frame::Parse(in.rest());
    if (last && start < last->header().end) index.Add(id, start, last->header(), file->size());
  }
  index_.Set(std::move(index));
  known_ = true;
  return {};
}

Result<bool> HeldWal::Collect(const std::vector<RunSummary>& offered, const FrameReader& fetch) {
  const std::lock_guard lock(changing_);
  TRY(Load());
  const std::vector<RunSummary> here = runs();
  for (const RunSummary& run : offered) {
    const auto own = std::ranges::find(here, run.run, &RunSummary::run);
    // Only the end of the newest run may still grow.
    const bool is_newest = std::ranges::none_of(
        offered, [&](const RunSummary& other) { return other.facts.time > run.facts.time; });
    for (const Interval& range : own != here.end() ? run.held - own->held : run.held) {
      if (is_newest && range.upper() == run.held.rbegin()->upper() && length(range) < kLeastWal) continue;
      known_ = false;
      const bool stored = TRY(Store(run.run, range, fetch));
      known_ = true;
      if (stored) return true;
    }
  }
  return false;
}

Result<bool> HeldWal::Store(RunId run, const Interval& range, const FrameReader& fetch) {
  std::vector<Frame> frames = fetch({run, range.lower(), range.upper()}).value_or(std::vector<Frame>());
  if (frames.empty()) return false;  // It has been evicted meanwhile.
  std::optional<vault::Period> files = index_.With([](const Index& index) { return index.files; });
  if (!files) {
    TRY(store_.disk->MakeDirectories(store_.directory));
    files = TRY(vault::Period::Create(store_));
  }
  TRY(files->RemoveUnfinishedSnapshots());
  const vault::DataId id = RandomNumber();
  vault::SealedWriter file = TRY(vault::SealedWriter::Create(*files, vault::DataName(id)));
  const Frame* last = nullptr;
  for (const Frame& frame : frames) {
    if (file.size() >= kFileBytes || frame.header().start >= range.upper()) break;
    TRY(file.Add(frame.bytes(), vault::Compression::kNone));
    last = &frame;
  }
  if (last == nullptr) return Fail("the WAL that was fetched begins too late");
  Bytes trailer;
  ByteWriter out(trailer);
  out.U64(frames.front().header().start);
  out.Raw(last->bytes());
  if (const Result<> finished = file.Finish(trailer); !finished) {
    // It may have its name, and yet not outlast a power cut.
    std::ignore = store_.disk->Remove(files->PathOf(vault::DataName(id)));
    return Fail(finished.error());
  }
  index_.With([&](Index& index) {
    index.files = files;
    index.Add(id, frames.front().header().start, last->header(), file.size());
  });
  return true;
}

Result<> HeldWal::Clear() {
  const std::lock_guard lock(changing_);
  if (known_ && !index_.With([](const Index& index) { return index.files.has_value(); })) return {};
  known_ = false;
  index_.Set({});
  TRY(store_.disk->Remove(store_.directory));
  known_ = true;
  return {};
}

std::vector<RunSummary> HeldWal::runs() const {
  return index_.With([](const Index& index) { return index.runs; });
}

uint64_t HeldWal::bytes() const {
  return index_.With([](const Index& index) { return index.bytes; });
}

Result<std::vector<Frame>> HeldWal::Read(RunId run, Lsn position) const {
  using Place = std::optional<std::pair<vault::Period, vault::DataId>>;
  const Place place = index_.With([&](const Index& index) -> Place {
    const auto held = std::ranges::find(index.runs, run, &RunSummary::run);
    if (held == index.runs.end() || !Holds(held->held, position)) return std::nullopt;
    return std::pair(*index.files, index.by_end.upper_bound({run, position})->second);
  });
  return place ? ReadFrames(place->first, place->second, position) : std::vector<Frame>();
}

Result<std::vector<Frame>> ReadFrames(const vault::Period& files, vault::DataId id, uint64_t position) {
  std::vector<Frame> frames;
  const auto file = TRY(vault::SealedReader::Open(files, vault::DataName(id)));
  TRY(file.ForEachBlock([&](const vault::SealedReader::Block& block) -> Result<> {
    std::optional<Frame> frame = Frame::Parse(block.content);
    if (!frame) return file.Malformed();
    if (frame->header().end > position) frames.push_back(std::move(*frame));
    return {};
  }));
  return frames;
}

}  // namespace pgdiode
