#include "pagestore/manifest.h"

#include "pagestore/page.h"
#include "pgformat/native.h"

namespace pgdiode {
namespace {

constexpr uint8_t kUnproven = 1, kNoFullPageWrites = 2, kKeepsCommitTimes = 4, kMapOnly = 8;  // Of a head.
// 48 MB, for about 400 MB of a historian's WAL. The standby is sent up to 290 MB ahead of replay.
constexpr size_t kMostUndoChanges = 3'000'000;

}  // namespace

void Manifest::Rewind(Lsn redo) {
  cuts_.clear();
  for (auto& [path, file] : files_) {
    file.unsettled_pages = {};
    file.unsettled_spans.clear();
    // The skipped WAL may follow a restart of the plant with full_page_writes off, which no record tells.
    restarted_ |= stand_in_ > redo && !file.steps.empty();
  }
  prepared_.NoteCheckpoint(std::max(redo, stand_in_));
  settled_ = last_redo_ = setting_at_ = traced_to_ = 0;
  images_from_ = head_.position;
  Settle(redo, /*within_copy=*/true);  // For all we know.
}

void Manifest::Apply(const Effect& effect, Lsn end) {
  if (IsNew(end) || end > flushed()) std::visit([&](const auto& one) { Do(one, end); }, effect);
}

void Manifest::Settle(Lsn redo, bool within_copy) {
  if (redo <= settled_) return;
  settled_ = redo;
  for (auto& [path, cuts] : cuts_) std::erase_if(cuts, [&](const Cut& cut) { return cut.lsn <= redo; });
  std::erase_if(cuts_, [](const auto& entry) { return entry.second.empty(); });
  file_copies_.erase(file_copies_.begin(), file_copies_.upper_bound(redo));
  prepared_.Settle(redo);
  SettleCommitTimes(within_copy);
  for (auto& [path, file] : files_) {
    file.unsettled_pages.Settle(redo);
    std::erase_if(file.unsettled_spans, [&](const Expectation::Span& span) { return span.lsn <= redo; });
    file.unsettled_spans.shrink_to_fit();
    if (std::erase_if(file.marked, [&](const auto& mark) { return mark.second.last <= redo; }) > 0)
      changed_.insert(path);
    if (!file.steps.empty()) changed_.insert(path);
    for (auto& [index, steps] : file.steps)
      std::erase_if(steps, [&](const Expectation::Step& step) { return step.lsn <= redo; });
    std::erase_if(file.steps, [](const auto& entry) { return entry.second.empty(); });
    // Unless the WAL is about to be traced again.
    for (const auto& [index, steps] : file.steps) {
      if (steps.front().lsn <= traced_to_)
        file.unsettled_pages.NoteUse(index, steps.front().lsn, /*whole=*/false);
    }
  }
}

void Manifest::SettleCommitTimes(bool within_copy) {
  for (const std::string& path : PathsIn(kCommitTimes)) {
    const Expectation& file = *Find(path);
    if (file.written_at > settled_) continue;
    if (file.form == Expectation::kUnlearned && file.image.empty()) {
      // A commit names such a file whether or not the plant keeps commit times. One that exists is learned
      // anyway.
      Erase(path);
    } else if (file.form == Expectation::kImage && !within_copy &&
               Find(SegmentOfLog(kCommitTimes, FileName::Of(path).segment + 2)) != nullptr) {
      const uint32_t digest = DigestOfLog(file.image.ToVector());
      if (blocks_->failed()) return;
      // Even one that no record has written is now at rest, so a later commit can be told from the rest.
      Edit(path) = {
          .form = Expectation::kDigest, .written_at = std::max<Lsn>(file.written_at, 1), .digest = digest};
    }
  }
}

// Whether a start might replay this record with no image of the page before it. The setting alone does not
// tell: a promoted server logs images by its own redo point, which may be older than the log's.
bool Manifest::MayLackImage(const Expectation& file, const effect::Page& page) const {
  if (!head_.full_page_writes) return true;
  if (page.how == effect::Page::kMadeVisible) return false;
  if (restarted_) return true;
  // The image is in the WAL that a start from a stand-in has skipped, which holds no promotion.
  const Lsn redo = std::max(last_redo_, settled_);
  if (redo < stand_in_ && file.steps.empty()) return false;
  return file.unsettled_pages.WrittenAt(page.index) <= redo;
}

void Manifest::NoteUndo(std::string_view path, Expectation& file, const TagUndo::Change& change) {
  if (undo_size_ >= kMostUndoChanges) ForgetUndo(head_.position);
  if (file.undo.changes.empty()) undo_paths_.emplace(path);
  file.undo.changes.push_back(change);
  ++undo_size_;
}

void Manifest::ForgetUndo(Lsn replayed) {
  replayed = std::min(replayed, head_.position);
  if (replayed <= undo_from_) return;
  undo_from_ = replayed;
  prepared_.ForgetUpTo(replayed);
  undo_size_ = 0;
  std::erase_if(undo_paths_, [&](const std::string& path) {
    Expectation* file = FindMutable(path);
    if (file == nullptr) return true;
    file->undo.ForgetUpTo(replayed);
    undo_size_ += file->undo.changes.size();
    return file->undo.changes.empty();
  });
}

Bytes Manifest::EncodeUndo() const {
  Bytes bytes;
  ByteWriter out(bytes);
  out.U64(head_.position);
  out.U64(undo_from_);
  for (const std::string& path : undo_paths_) {
    const Expectation* file = Find(path);
    if (file == nullptr) continue;
    out.Text(path);
    out.U32(file->undo.changes.size());
    for (const TagUndo::Change& change : file->undo.changes) {
      out.U64(change.lsn);
      out.U32(change.page);
      out.U16(change.before);
    }
  }
  return bytes;
}

void Manifest::RestoreUndo(ByteView encoded) {
  ByteReader in(encoded);
  if (in.U64() != head_.position || undo_size_ > 0) return;
  const Lsn from = in.U64();
  while (in.ok() && !in.rest().empty()) {
    const std::string path = in.Text();
    Expectation* file = FindMutable(path);
    if (file == nullptr) return;
    for (uint32_t left = in.U32(); left > 0; --left) {
      const TagUndo::Change change{in.U64(), in.U32(), in.U16()};
      const bool in_order = file->undo.changes.empty() || file->undo.changes.back().lsn <= change.lsn;
      if (!in.ok() || !in_order || change.lsn > head_.position) return;
      NoteUndo(path, *file, change);
    }
  }
  if (in.ok()) undo_from_ = std::min(undo_from_, from);
}

// What the file may hold of a page that replay reads, until this record is settled.
void Manifest::NoteHistory(Expectation& file, const effect::Page& page, Lsn end) {
  const bool bare = !page.whole && MayLackImage(file, page);
  if (bare) images_from_ = end;
  if (!bare && page.how != effect::Page::kMadeVisible && file.rotten.empty() && file.steps.empty() &&
      file.marked.empty())
    return;
  const PageTag before = file.tags[page.index] & ~kNotAllVisible;
  if (page.how != effect::Page::kMadeVisible) file.rotten.erase(page.index);
  if (page.whole) {
    file.steps.erase(page.index);
  } else if (bare || file.steps.contains(page.index)) {
    std::vector<Expectation::Step>& steps = file.steps[page.index];
    if (const auto mark = file.marked.find(page.index); mark != file.marked.end()) {
      steps.push_back({mark->second.first, mark->second.before});
      steps.push_back({mark->second.last, TagOfLsn(mark->second.first)});
    }
    steps.push_back({end, before});
  } else if (page.how == effect::Page::kMadeVisible) {
    file.marked.try_emplace(page.index, Expectation::Marked{end, end, before}).first->second.last = end;
    return;
  }
  file.marked.erase(page.index);
}

void Manifest::Do(const effect::Page& page, Lsn end) {
  restarted_ &= !page.backed_up;
  Expectation* file = IsNew(end) ? &Edit(page) : FindMutable(page.path);
  if (file == nullptr) return;
  if (page.clears_bit && end > flushed()) file->unsettled_pages.NoteHidden(page.index, end);
  if (IsNew(end)) {
    // Replay fills a relation with zeros up to the page that it writes.
    if (file->tags.empty()) {
      const FileName name = FileName::Of(page.path);
      for (uint32_t segment = name.segment; segment-- > 0 && !Find(SegmentOfFork(name.fork, segment));)
        Edit(SegmentOfFork(name.fork, segment)).written_at = end;
    }
    if (page.index >= file->tags.size()) file->tags.Resize(page.index + 1);
    PageTag tag = file->tags[page.index];
    if (blocks_->failed()) return;
    NoteHistory(*file, page, end);
    NoteUndo(page.path, *file, {end, page.index, static_cast<PageTag>(tag & ~kNotAllVisible)});
    const bool all_visible = page.all_visible.value_or(!(tag & kNotAllVisible));
    tag = page.how == effect::Page::kZeroed       ? kZeroTag
          : page.how == effect::Page::kUnforeseen ? kUnlearnedTag
                                                  : TagOfLsn(end);
    if (!all_visible) tag |= kNotAllVisible;
    file->tags.Set(*blocks_, page.index, tag);
    file->written_at = end;
  }
  if (end <= flushed()) return;
  // Replay can set the flag on a blank page too.
  if (page.how != effect::Page::kMadeVisible || page.whole)
    file->unsettled_pages.NoteUse(page.index, end, page.whole);
  if (page.how == effect::Page::kMadeVisible) {
    const auto mark = file->marked.find(page.index);
    if (mark != file->marked.end() && mark->second.first <= end) return;
  }
  if (!page.whole && file->steps.contains(page.index)) return;
  file->unsettled_pages.NoteWrite(page.index, end);
}

void Manifest::Do(const effect::MapBit& bit, Lsn end) {
  const Expectation* file = Find(bit.path);
  // A base copy lacks the page only if a later record cuts it off.
  if (!IsNew(end) || file == nullptr || bit.index >= file->tags.size()) return;
  const PageTag tag = file->tags[bit.index];
  if (!blocks_->failed()) Edit(bit.path).tags.Set(*blocks_, bit.index, tag & ~kNotAllVisible);
}

void Manifest::Do(const effect::Fork& fork, Lsn end) {
  NoteCut(fork.path, 0, end);
  if (IsNew(end)) Edit(fork.path).written_at = end;
}

void Manifest::Do(const effect::Truncation& truncation, Lsn end) {
  NoteCut(truncation.relation, truncation.blocks, end);
  if (!IsNew(end)) return;
  const uint32_t segment = truncation.blocks / kPagesPerSegment;
  const uint32_t pages = truncation.blocks % kPagesPerSegment;
  EraseSegments(truncation.relation, segment + 1);
  const std::string path = SegmentOfFork(truncation.relation, segment);
  if (Find(path) == nullptr) return;
  Expectation& file = Edit(path);
  file.tags.Resize(std::min<size_t>(file.tags.size(), pages));
  file.marked.erase(file.marked.lower_bound(pages), file.marked.end());
  file.steps.erase(file.steps.lower_bound(pages), file.steps.end());
  file.rotten.erase(file.rotten.lower_bound(pages), file.rotten.end());
  file.written_at = end;
}

void Manifest::Do(const effect::Drop& drop, Lsn end) {
  for (const std::string& fork : {drop.relation, drop.relation + "_init"}) {
    NoteCut(fork, 0, end);
    if (IsNew(end)) EraseSegments(fork, 0);
  }
}

void Manifest::Do(const effect::Directory& directory, Lsn end) {
  NoteCut(directory.path, 0, end);
  if (!directory.source.empty() && end > settled_) file_copies_[end] = directory;
  if (!IsNew(end)) return;
  for (const std::string& path : PathsIn(directory.path)) Erase(path);
  if (directory.source.empty()) return;
  for (const std::string& path : PathsIn(directory.source)) {
    const Expectation& from = *Find(path);
    Edit(directory.path + path.substr(directory.source.size())) = {.form = from.form,
                                                                   .written_at = end,
                                                                   .tags = from.tags,
                                                                   .rotten = from.rotten,
                                                                   .image = from.image,
                                                                   .digest = from.digest};
  }
}

void Manifest::Do(const effect::Cells& cells, Lsn end) {
  if (IsNew(end)) {
    const Expectation* known = Find(cells.path);
    const bool blank = known == nullptr || (known->form == Expectation::kDigest &&
                                            known->digest == Crc32c({}) && known->image.empty());
    Expectation& file = Edit(cells.path);
    // Only while commit times are kept is a page of them begun. A manifest of 0.2.0 did not note that.
    if (cells.path.starts_with(kCommitTimes) && cells.value.empty() && !head_.commit_times_from)
      head_.commit_times_from = 0;
    if (blank && (!cells.path.starts_with(kCommitTimes) || (cells.offset == 0 && cells.value.empty())))
      file.form = Expectation::kImage;
    const bool was_seen_at_rest = file.form == Expectation::kDigest && file.written_at > 0;
    file.written_at = end;
    if (file.form != Expectation::kImage) {
      // The commits since then are known, and so are those since the plant began to keep times. But a base
      // copy's file may have had this one already, or be from before that.
      const bool known_commit = cells.path.starts_with(kCommitTimes) && !cells.value.empty() &&
                                head_.commit_times_from && (was_seen_at_rest || *head_.commit_times_from > 0);
      if (!known_commit || !was_seen_at_rest) file.form = Expectation::kUnlearned;
      if (!known_commit) return;
    }
    const size_t pages = (cells.offset + cells.size + kPageBytes - 1) / kPageBytes;
    if (file.image.size() < pages * kPageBytes) file.image.Resize(pages * kPageBytes);
    cells_.resize(cells.size);
    file.image.bytes().Read(cells.offset, cells_);
    if (blocks_->failed()) return;
    if (!cells.early) file.early.erase(cells.offset);
    if (cells.early && std::ranges::none_of(cells_, std::identity())) file.early.insert(cells.offset);
    for (size_t i = 0; i < cells.size; ++i)
      cells_[i] = (cells_[i] & ~cells.mask) | (cells.value.empty() ? 0 : cells.value[i] & cells.mask);
    file.image.Write(*blocks_, cells.offset, cells_);
  }
  if (Expectation* file = FindMutable(cells.path); file && !file->image.empty() && end > flushed())
    file->unsettled_spans.push_back({end, cells.offset, static_cast<uint16_t>(cells.size), cells.mask});
}

void Manifest::Do(const effect::Expiry& expiry, Lsn end) {
  // Or a segment that replay has yet to remove would be learned again.
  if (expiry.directory == kCommitTimes) NoteCut(kCommitTimes, 0, end);
  if (!IsNew(end)) return;
  for (const std::string& path : PathsIn(expiry.directory)) {
    if (FileName::Of(path).segment - expiry.from < expiry.to - expiry.from) Erase(path);
  }
}

void Manifest::Do(const effect::Whole& whole, Lsn end) {
  NoteCut(whole.path, 0, end);
  if (IsNew(end))
    Edit(whole.path) = {.form = Expectation::kImage, .written_at = end, .image = {*blocks_, whole.content}};
}

void Manifest::Do(const effect::Prepared& prepared, Lsn end) {
  if (IsNew(end)) prepared_.Prepare(prepared.state, end);
}

void Manifest::Do(const effect::Finished& finished, Lsn end) {
  if (IsNew(end)) prepared_.Finish(finished.xid, end);
}

void Manifest::Do(const effect::Checkpoint& checkpoint, Lsn end) {
  prepared_.NoteCheckpoint(end);
  last_redo_ = checkpoint.redo;
  restarted_ = false;
  if (IsNew(end) && setting_at_ <= checkpoint.redo) head_.full_page_writes = checkpoint.full_page_writes;
}

void Manifest::Do(const effect::Restart& /*restart*/, Lsn /*end*/) { restarted_ = true; }

void Manifest::Do(const effect::FullPageWrites& setting, Lsn end) {
  setting_at_ = end;
  restarted_ = false;
  if (IsNew(end)) head_.full_page_writes = setting.on;
}

void Manifest::Do(const effect::CommitTimes& setting, Lsn end) {
  if (IsNew(end) && setting.on != head_.commit_times_from.has_value())
    head_.commit_times_from = setting.on ? std::optional(end) : std::nullopt;
  // A start may replay the commits before it with either setting.
  if (setting.on) return NoteCut(kCommitTimes, 0, end);
  Do(effect::Directory{std::string(kCommitTimes)}, end);
}

const Expectation* Manifest::Find(std::string_view path) const {
  const auto found = files_.find(path);
  return found == files_.end() ? nullptr : &found->second;
}

Expectation* Manifest::FindMutable(std::string_view path) { return const_cast<Expectation*>(Find(path)); }

Expectation& Manifest::Edit(std::string_view path) {
  if (!changed_.contains(path)) changed_.emplace(path);
  Expectation* file = FindMutable(path);
  return file != nullptr ? *file : files_[std::string(path)];
}

Expectation& Manifest::Edit(const effect::Page& page) {
  if (page.memo == nullptr) return Edit(page.path);
  if (page.memo->epoch != epoch_) *page.memo = {&Edit(page.path), epoch_};
  return *page.memo->file;
}

void Manifest::Unlearn(const std::string& path, uint32_t file_pages) {
  ForgetUndo(head_.position);
  const FileName::Kind kind = FileName::Of(path).kind;
  if (kind == FileName::kLog) {
    Edit(path) = {.form = Expectation::kUnlearned, .written_at = head_.position};
  } else if (kind != FileName::kPages || (file_pages == 0 && !IsBusy(path))) {
    Erase(path);
  } else if (PagedArray<PageTag>& tags = Edit(path).tags; tags.size() < file_pages) {
    while (tags.size() < std::min(file_pages, kPagesPerSegment))
      tags.Set(*blocks_, tags.size(), kNotAllVisible);
  }
  for (auto& [name, file] : files_) {
    std::vector<PageTag> tags = file.tags.ToVector();
    if (blocks_->failed()) return;
    for (PageTag& tag : tags) tag = (tag & kNotAllVisible) | kUnlearnedTag;
    file.tags = {*blocks_, tags};
    if (file.form == Expectation::kTags) file.image = {};
    changed_.insert(name);
  }
}

void Manifest::NoteIfUnproven() {
  for (const auto& [path, file] : files_)
    head_.unproven |= file.form == Expectation::kDigest && FileName::Of(path).kind == FileName::kWhole;
}

std::vector<std::string> Manifest::Paths() const {
  std::vector<std::string> paths;
  paths.reserve(files_.size());
  for (const auto& [path, file] : files_) paths.push_back(path);
  return paths;
}

std::map<std::string, Lsn, std::less<>> Manifest::DatabasesMade() const {
  std::map<std::string, Lsn, std::less<>> made;
  for (const auto& [path, file] : files_) {
    if (file.written_at == 0 || !path.ends_with("/PG_VERSION")) continue;
    Lsn& at = made[std::string(DatabaseOf(path))];
    at = std::max(at, file.written_at);
  }
  return made;
}

std::vector<std::string> Manifest::UnverifiedCopies(Lsn until) const {
  const auto changes_after = [&](const std::string& directory, Lsn lsn) {
    const auto is_written = [&](const std::string& path) { return Find(path)->written_at > lsn; };
    const auto is_cut = [&](const auto& cuts) {
      return (cuts.first + '/').starts_with(directory + '/') &&
             std::ranges::max(cuts.second, {}, &Cut::lsn).lsn > lsn;
    };
    return std::ranges::any_of(PathsIn(directory), is_written) || std::ranges::any_of(cuts_, is_cut);
  };
  std::vector<std::string> paths;
  bool unverified = false;
  for (const auto& [end, copy] : file_copies_) {
    if (end > until) break;
    unverified = unverified || changes_after(copy.source, end);
    if (unverified) std::ranges::move(PathsIn(copy.path), std::back_inserter(paths));
  }
  return paths;
}

std::vector<std::string> Manifest::PathsIn(std::string_view directory) const {
  std::vector<std::string> paths;
  for (const auto& [path, file] : files_) {
    if (path.starts_with(directory) && path[directory.size()] == '/') paths.push_back(path);
  }
  return paths;
}

void Manifest::NoteCut(std::string_view path, uint32_t block, Lsn end) {
  if (end > flushed()) cuts_[std::string(path)].push_back({end, block});
}

void Manifest::Erase(const std::string& path) {
  files_.erase(path);
  ++epoch_;
  changed_.insert(path);
}

void Manifest::EraseSegments(const std::string& fork, uint32_t from) {
  for (; Find(SegmentOfFork(fork, from)) != nullptr; ++from) Erase(SegmentOfFork(fork, from));
}

std::optional<uint32_t> Manifest::UnsettledFrom(std::string_view path) const {
  const FileName name = FileName::Of(path);
  if (cuts_.contains(name.directory)) return 0;
  const auto cuts = cuts_.find(name.has_pages() ? name.fork : path);
  if (cuts == cuts_.end()) return std::nullopt;
  const uint64_t block = std::ranges::min(cuts->second, {}, &Cut::block).block;
  const uint64_t first = name.has_pages() ? uint64_t{name.segment} * kPagesPerSegment : 0;
  if (block >= first + kPagesPerSegment) return std::nullopt;
  return block - std::min(block, first);
}

// The WAL that a start has skipped holds no promotion, and no backup begins while full_page_writes is off.
bool Manifest::CanRebuild(std::string_view path, uint32_t page, Lsn from) const {
  const Expectation* file = Find(path);
  return file != nullptr && from >= settled_ && file->unsettled_pages.BeginsWhole(page, from);
}

Lsn Manifest::RemovedAt(std::string_view path, uint32_t page) const {
  const FileName name = FileName::Of(path);
  const uint64_t block = uint64_t{name.segment} * kPagesPerSegment + page;
  Lsn last = 0;
  for (const std::string_view removed : {name.directory, name.fork}) {
    const auto cuts = cuts_.find(removed);
    if (cuts == cuts_.end()) continue;
    for (const Cut& cut : cuts->second) last = cut.block <= block ? std::max(last, cut.lsn) : last;
  }
  return last;
}

bool Manifest::IsBusy(std::string_view path) const {
  const Expectation* file = Find(path);
  return (file != nullptr && file->written_at > flushed()) || UnsettledFrom(path);
}

void Manifest::EncodeHead(ByteWriter& out) const {
  out.U64(head_.system_id);
  out.U64(head_.position);
  out.U8((head_.unproven ? kUnproven : 0) | (head_.full_page_writes ? 0 : kNoFullPageWrites) |
         (head_.commit_times_from ? kKeepsCommitTimes : 0) | (head_.map_only_after != 0 ? kMapOnly : 0));
  if (head_.commit_times_from) out.U64(*head_.commit_times_from);
  if (head_.map_only_after != 0) out.U64(head_.map_only_after);
  if (!prepared_.empty()) {
    out.Text(kPreparedDirectory);
    prepared_.Encode(out);
  }
}

void Manifest::EncodeEntry(ByteWriter& out, const std::string& path, Expectation::Encoding encoding) const {
  const Expectation* file = Find(path);
  out.Text(path);
  out.U8(file != nullptr);
  if (file != nullptr) file->Encode(out, encoding);
}

Bytes Manifest::Encode(const std::vector<std::string>& paths) const {
  Bytes bytes;
  ByteWriter out(bytes);
  EncodeHead(out);
  for (const std::string& path : paths) EncodeEntry(out, path, Expectation::Encoding::kPaged);
  return bytes;
}

Bytes Manifest::EncodeWhole() const { return Encode(Paths()); }
Bytes Manifest::EncodeChanges() const { return Encode({changed_.begin(), changed_.end()}); }

bool Manifest::MergeHead(ByteReader& in) {
  head_ = {in.U64(), in.U64()};
  undo_from_ = head_.position;
  const uint8_t flags = in.U8();
  head_.unproven = flags & kUnproven;
  head_.full_page_writes = !(flags & kNoFullPageWrites);
  if (flags & kKeepsCommitTimes) head_.commit_times_from = in.U64();
  if (flags & kMapOnly) head_.map_only_after = in.U64();
  prepared_ = {};
  return in.ok();
}

bool Manifest::MergeEntry(ByteReader& in, Expectation::Encoding encoding) {
  const std::string path = in.Text();
  if (path == kPreparedDirectory) {
    prepared_ = {};
    prepared_.Parse(in);
    return in.ok();
  }
  files_.erase(path);
  ++epoch_;
  if (in.U8() == 0) return in.ok();
  std::optional<Expectation> file = Expectation::Parse(in, encoding, *blocks_);
  // A sibling may have written it, so no path in it may lead out of the data directory.
  if (!file || path.starts_with('/') || path.find("..") != std::string::npos) return false;
  files_.emplace(path, std::move(*file));
  return true;
}

bool Manifest::Merge(ByteView encoded) {
  ByteReader in(encoded);
  bool sound = MergeHead(in);
  while (sound && !in.rest().empty()) sound = MergeEntry(in, Expectation::Encoding::kPaged);
  return sound;
}

}  // namespace pgdiode
