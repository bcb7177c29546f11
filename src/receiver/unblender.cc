#include "receiver/unblender.h"

#include <spdlog/spdlog.h>

namespace pgdiode {
namespace {

constexpr size_t kMaxBlends = 100'000;  // Two strands make this many in seven hours at peak.
constexpr size_t kMaxOpenFiles = 64;
constexpr size_t kSweptAtOnce = 256;
constexpr uint32_t kMostSolves = 4;  // While some holes clash. Each must give this part of the blend.
constexpr uint32_t kSpareSymbols = 32;
constexpr uint64_t kFileOverhead = 4096;
constexpr Duration kWarningInterval = 1h;
constexpr Duration kPatience = 14 * 24h;  // The sender blends nothing older.

uint64_t RecordSize(const SymbolRange& name) { return BlendJob::kIdSize + name.symbol_size; }

}  // namespace

Result<Unblender> Unblender::Open(Disk& disk, const Path& scratch, uint64_t scratch_limit, Spool& spool) {
  TRY(disk.Remove(scratch));
  std::ignore = disk.MakeDirectories(scratch);  // On a full disk, OpenToWrite() does that later.
  return Unblender(disk, scratch, scratch_limit, spool);
}

Path Unblender::PathOf(const SymbolRange& name) const {
  return directory_ / fmt::format("{}-{}-{}-{}-{}", FormatRun(name.segment.run), name.segment.number,
                                  name.first, name.count, name.symbol_size);
}

Result<std::shared_ptr<File>> Unblender::Scratch(const SymbolRange& name) {
  if (const auto open = open_files_.find(name); open != open_files_.end()) return open->second;
  if (open_files_.size() >= kMaxOpenFiles) open_files_.clear();
  auto file = TRY(OpenToWrite(*disk_, PathOf(name)));
  return open_files_[name] = std::move(file);
}

bool Unblender::Wants(const Packet& packet) const {
  const auto entry = blends_.find(packet.range);
  if (packet.type == PacketType::kRecipe) return entry == blends_.end();
  return entry != blends_.end() && entry->second.symbols < entry->second.holes + kSpareSymbols;
}

void Unblender::SetLimit(uint64_t scratch_limit) {
  scratch_limit_ = scratch_limit;
  ShrinkTo(scratch_limit_);
}

void Unblender::Free(uint64_t bytes) { ShrinkTo(scratch_bytes_ - std::min(scratch_bytes_, bytes)); }

void Unblender::ShrinkTo(uint64_t bytes) {
  while (scratch_bytes_ > bytes || blends_.size() > kMaxBlends) Close(blends_.find(order_.front()));
}

Result<bool> Unblender::Add(const Packet& packet, const Retention& retention, Instant now) {
  ShrinkTo(scratch_limit_);
  if (!Wants(packet)) return false;
  if (packet.type == PacketType::kRecipe) return AddRecipe(packet, retention, now);

  const auto entry = blends_.find(packet.range);
  Blend& blend = entry->second;
  Bytes record;
  ByteWriter(record).U32(packet.id);
  ByteWriter(record).Raw(packet.payload);
  const auto file = TRY(Scratch(packet.range));
  TRY(file->Write(blend.symbols * record.size(), record));
  scratch_bytes_ += record.size();
  if (++blend.symbols == blend.holes + blend.surplus) Examine(entry);
  return true;
}

bool Unblender::HoldsAll(const Recipe& recipe) const {
  return std::ranges::all_of(recipe.parts,
                             [&](const Recipe::Part& part) { return spool_->Holds(part.range); });
}

// Whether a part was evicted, so that it will never be held again.
bool Unblender::Spoiled(const Recipe& recipe, const Retention& retention) const {
  return std::ranges::any_of(recipe.parts, [&](const Recipe::Part& part) {
    return retention.Refuses(part.range) && !spool_->Holds(part.range);
  });
}

bool Unblender::AddRecipe(const Packet& packet, const Retention& retention, Instant now) {
  auto recipe = Recipe::Parse(packet.payload, packet.range);
  if (!recipe || HoldsAll(*recipe)) return false;
  if (Spoiled(*recipe, retention)) {
    if (!warned_at_ || now - *warned_at_ > kWarningInterval) {
      warned_at_ = now;
      spdlog::warn(
          "some repair is of no use here, because it is blended with WAL that the quota has evicted. A long "
          "outage would heal slowly. Hint: raise spool.quota_mb to the sender's, plus two base copies");
    }
    return false;
  }
  scratch_bytes_ += kFileOverhead;
  const auto in_order = order_.insert(order_.end(), packet.range);
  Examine(blends_.emplace(packet.range, Blend{std::move(*recipe), now, in_order}).first);
  return true;
}

void Unblender::Examine(Blends::iterator entry) {
  Blend& blend = entry->second;
  if (blend.solving) return;
  StopWaiting(entry);
  BlendHoles holes;
  for (const Recipe::Part& part : blend.recipe.parts) {
    if (!spool_->Holds(part.range)) holes.Add(part, spool_->Index(part.range.segment).Symbols());
  }
  blend.holes = holes.places.size();
  if (blend.holes == 0) return Close(entry);

  const size_t step = (entry->first.count + kMostSolves - 1) / kMostSolves;
  const Intervals gain = holes.places - holes.clashes - blend.tried;
  if (blend.symbols >= blend.holes + blend.surplus && (holes.clashes.empty() || gain.size() >= step)) {
    blend.trying = holes.clashes.empty() ? Intervals() : gain;
    blend.solving = true;
    return ready_.push_back(entry->first);
  }
  // One place in each step of the clashes, and two parts at each.
  for (uint64_t place = 0; place < entry->first.count; place += step) {
    const Intervals clashes = holes.clashes & Interval(place, place + step);
    if (clashes.empty()) continue;
    const Interval at(clashes.begin()->lower(), clashes.begin()->lower() + 1);
    int wanted = 2;
    for (const Recipe::Part& lost : holes.lost) {
      if (boost::icl::contains(lost.places(), at) && wanted-- > 0)
        awaited_.emplace(blend.awaited.emplace_back(lost.range.segment, lost.At(at).first), entry->first);
    }
  }
}

std::optional<BlendJob> Unblender::NextJob() {
  while (!ready_.empty()) {
    const auto entry = blends_.find(ready_.front());
    ready_.pop_front();
    if (entry == blends_.end()) continue;
    Blend& blend = entry->second;
    // While it waited its turn, another blend may have brought the same frames.
    if (HoldsAll(blend.recipe)) {
      Close(entry);
    } else if (const auto file = Scratch(entry->first)) {
      return BlendJob{entry->first, blend.recipe, *file, blend.symbols};
    } else {
      blend.solving = false;  // A sweep tries again.
    }
  }
  return std::nullopt;
}

void Unblender::Finish(const BlendJob& job, const Result<SolveJob::Outcome>& outcome) {
  if (const auto entry = blends_.find(job.name); entry != blends_.end()) {
    Blend& blend = entry->second;
    blend.solving = false;
    if (!outcome) return;  // The disk failed. A sweep tries again.
    if (*outcome == SolveJob::Outcome::kNeedsMore && blend.surplus < kSpareSymbols) {
      ++blend.surplus;
      return Examine(entry);
    }
    if (*outcome == SolveJob::Outcome::kRebuilt && !blend.trying.empty()) {
      blend.tried += blend.trying;
      Examine(entry);
    } else {
      Close(entry);
    }
  }
  for (const Recipe::Part& part : job.recipe.parts) Wake(part.range);
}

void Unblender::Wake(const SymbolRange& filled) {
  std::set<SymbolRange> names;
  for (auto awaited = awaited_.lower_bound({{filled.segment, filled.first}, {}});
       awaited != awaited_.end() && awaited->first < Symbol(filled.segment, filled.end()); ++awaited) {
    names.insert(awaited->second);
  }
  for (const SymbolRange& name : names) Examine(blends_.find(name));
}

void Unblender::Sweep(const Retention& retention, Instant now) {
  open_files_.clear();
  for (size_t left = std::min(kSweptAtOnce, blends_.size()); left > 0; --left) {
    auto entry = blends_.upper_bound(swept_);
    if (entry == blends_.end()) entry = blends_.begin();
    swept_ = entry->first;
    if (now - entry->second.opened_at > kPatience || Spoiled(entry->second.recipe, retention)) {
      Close(entry);
    } else {
      Examine(entry);
    }
  }
}

void Unblender::StopWaiting(Blends::iterator entry) {
  for (const Symbol& symbol : std::exchange(entry->second.awaited, {}))
    awaited_.erase({symbol, entry->first});
}

void Unblender::Close(Blends::iterator entry) {
  const SymbolRange& name = entry->first;
  StopWaiting(entry);
  scratch_bytes_ -= kFileOverhead + entry->second.symbols * RecordSize(name);
  open_files_.erase(name);
  std::ignore = disk_->Remove(PathOf(name));  // At worst it stays until the next start.
  order_.erase(entry->second.in_order);
  blends_.erase(entry);
}

}  // namespace pgdiode
