#include "pagestore/page_map_publisher.h"

#include <regex>

#include "pagestore/comparison.h"
#include "pgformat/native.h"

namespace pgdiode {
namespace {

// For a settled page. It passes all that Compare() would.
PageTag TagToPublish(const Expectation& file, uint32_t index, Lsn settled) {
  const PageTag last = file.tags[index] & ~kNotAllVisible;
  const auto or_unsettled = [&](PageTag before, Lsn first) -> PageTag {
    return before != kUnlearnedTag && first > settled ? before | PageLedger::kOrUnsettled : kUnlearnedTag;
  };
  const auto mark = file.marked.find(index);
  const auto steps = file.steps.find(index);
  if (file.rotten.contains(index)) return kUnlearnedTag;
  if (mark == file.marked.end() && steps == file.steps.end()) return last;
  // Replay reads these from the file, and would give an older page a new LSN.
  if (steps == file.steps.end()) {
    return last == TagOfLsn(mark->second.last) ? or_unsettled(mark->second.before, mark->second.first)
                                               : kUnlearnedTag;
  }
  const std::vector<Expectation::Step>& row = steps->second;
  if (row.empty() || mark != file.marked.end()) return kUnlearnedTag;
  for (size_t step = 0; step < row.size(); ++step) {
    const PageTag after = step + 1 < row.size() ? row[step + 1].before : last;
    if (after != TagOfLsn(row[step].lsn)) return kUnlearnedTag;
  }
  return or_unsettled(row.front().before, row.front().lsn);
}

// At a stand-in, each page is exactly as the WAL up to there left it, and replay may build on any of them.
PageTag TagAtStandIn(const Expectation& file, uint32_t index, const std::map<uint32_t, PageTag>& earlier) {
  if (const auto changed = earlier.find(index); changed != earlier.end()) return changed->second;
  return file.tags[index] & ~kNotAllVisible;
}

using Withheld = PageLedger::Withheld;

Withheld* AddWithheld(PageLedger& shared, const std::string& path, uint32_t first_page) {
  constexpr uint32_t kDefaultTablespace = 1663;
  constexpr uint32_t kGlobalTablespace = 1664;
  static const std::regex pattern(R"((?:global|(?:base|pg_tblspc/(\d{1,10})/\w+)/(\d{1,10}))/(\d{1,10}).*)");
  std::smatch parts;
  const bool fits = path.size() < PageLedger::Name().size() && std::regex_match(path, parts, pattern);
  Withheld* piece = fits ? shared.AddWithheld() : nullptr;
  if (piece == nullptr) return nullptr;
  const auto number = [&](int part, uint32_t otherwise) -> uint32_t {
    return parts[part].matched ? std::stoull(parts.str(part)) : otherwise;
  };
  const FileName name = FileName::Of(path);
  std::ranges::copy(path, piece->path.begin());
  piece->tablespace = number(1, parts[2].matched ? kDefaultTablespace : kGlobalTablespace);
  piece->database = number(2, 0);
  piece->number = number(3, 0);
  piece->fork = name.kind == FileName::kVisibilityMap ? Withheld::kMapFork : 0;
  piece->first_block = name.segment * kPagesPerSegment + first_page;
  return piece;
}

}  // namespace

Result<std::unique_ptr<PageMapPublisher>> PageMapPublisher::Make(const FileStamps& files,
                                                                 BlockCache& blocks) {
  constexpr const char* kHint =
      "lift the limits on the mirror's address space and on the size of its files: ulimit -v and ulimit -f";
  // The kernel would answer with a signal.
  if (rlimit size{}; getrlimit(RLIMIT_FSIZE, &size) == 0 && size.rlim_cur < sizeof(PageLedger))
    return Fail("cannot make the file in memory against which pages are checked", kHint);
  if (files.size() > PageLedger::kMaxFiles) {
    return Fail(fmt::format("the database has {} files, and pages can be checked in at most {}", files.size(),
                            PageLedger::kMaxFiles));
  }
  Fd descriptor(memfd_create(PageLedger::kName, MFD_CLOEXEC));
  if (!descriptor || ftruncate(descriptor.get(), sizeof(PageLedger)) != 0)
    return FailErrno("cannot make a file in memory");
  void* memory = mmap(nullptr, sizeof(PageLedger), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor.get(), 0);
  if (memory == MAP_FAILED) return FailErrno("cannot map the memory against which pages are checked", kHint);
  madvise(memory, sizeof(PageLedger), MADV_DONTDUMP);
  std::unique_ptr<PageMapPublisher> made(
      new PageMapPublisher(std::move(descriptor), static_cast<PageLedger*>(memory), blocks));
  PageLedger& shared = *made->shared_;
  shared.cache_epoch() = WallNow().time_since_epoch() / 1ns;
  for (const auto& [path, stamp] : files) {
    if (stamp == FileStamp{}) continue;
    if (FileName::Of(path).kind == FileName::kLog) made->slrus_.push_back(path);
    const auto pages = static_cast<uint32_t>(std::min<uint64_t>(stamp.bytes / kPageBytes, kPagesPerSegment));
    const PageLedger::File file = shared.Add(path, path.ends_with(PageLedger::kFilenodeMap) ? 1 : pages);
    if (shared.IsMap(file)) {
      PageLedger::Record& record = shared.records_[file.number - 1];
      record.first = made->AllocateTags(pages);
      std::fill_n(&shared.tags_[record.first], pages, kUnlearnedTag);
      record.published = true;
      made->maps_.emplace(path, StartFile{file.number, pages, record.first});
    } else if (file) {
      made->files_.emplace_back(path, StartFile{file.number, pages});
    }
  }
  return made;
}

PageMapPublisher::~PageMapPublisher() {
  for (const uint32_t block : retained_) blocks_->file()->Release(block);
}

uint32_t PageMapPublisher::AllocateTags(size_t count) {
  CHECK(tags_used_ + count < shared_->tags_.size());
  return std::exchange(tags_used_, tags_used_ + count);
}

Result<> PageMapPublisher::Publish(const Manifest& manifest) {
  // First all that can fail, so that a failure publishes nothing.
  std::vector<std::vector<PageLedger::TagRun>> runs;
  runs.reserve(files_.size());
  std::map<std::string_view, PageLedger::Mark> filenode_maps;  // Those that replay will not write again.
  for (const auto& [path, start] : files_) {
    runs.push_back(FindRuns(manifest, path));
    const Expectation* file = manifest.Find(path);
    if (file != nullptr && file->form == Expectation::kImage && !manifest.IsBusy(path))
      filenode_maps[path] = PageLedger::MarkOfBytes(AsText(file->image.ToVector()));
  }
  TRY(blocks_->Check());
  shared_->settled_ = manifest.settled();
  shared_->stand_in_ = manifest.stand_in();
  for (size_t i = 0; i < files_.size(); ++i) {
    const auto& [path, start] = files_[i];
    if (const auto map = filenode_maps.find(path); map != filenode_maps.end()) {
      PageLedger::Record& record = shared_->records_[start.number - 1];
      record.first = map->second;
      record.published = true;
    } else if (const Expectation* file = manifest.Find(path); file && file->form == Expectation::kTags) {
      PublishFile(start, *file, runs[i]);
    }
  }
  PublishDigests(manifest);
  has_published_ = true;
  return {};
}

std::vector<PageLedger::TagRun> PageMapPublisher::FindRuns(const Manifest& manifest,
                                                           const std::string& path) {
  const FileName name = FileName::Of(path);
  const Expectation* file = manifest.Find(path);
  if (name.kind != FileName::kPages || file == nullptr || IsUnlogged(manifest, name))
    return {{0, kPagesPerSegment, kUnlearnedTag}};
  const uint32_t cut = manifest.UnsettledFrom(path).value_or(kPagesPerSegment);
  const uint32_t known = std::min<size_t>(file->tags.size(), cut);
  std::vector<uint32_t> pages(file->rotten.begin(), file->rotten.end());
  for (const auto& [page, mark] : file->marked) pages.push_back(page);
  for (const auto& [page, steps] : file->steps) pages.push_back(page);
  file->unsettled_pages.ForEachWrittenAfter(manifest.settled(),
                                            [&](uint32_t page) { pages.push_back(page); });
  const Lsn stand_in = manifest.stand_in();
  const std::map<uint32_t, PageTag> earlier =
      file->undo.TagsAt(stand_in != 0 ? manifest.tags_as_of() : manifest.position());
  for (const auto& [page, tag] : earlier) pages.push_back(page);
  std::ranges::sort(pages);

  std::vector<PageLedger::TagRun> runs;
  for (const uint32_t page : pages) {
    if (page >= known) break;
    PageTag tag = kUnlearnedTag;
    if (stand_in != 0 && !file->rotten.contains(page)) {
      // The mirror's own sessions come in at minRecoveryPoint, which may be before the record that gives such
      // a page whole. Readers come in after it.
      const bool on_its_way = manifest.tags_as_of() > stand_in && manifest.CanRebuild(path, page, stand_in);
      if (!on_its_way) tag = TagAtStandIn(*file, page, earlier);
    } else if (manifest.IsSettled(*file, page)) {
      tag = TagToPublish(*file, page, manifest.settled());
    }
    if (runs.empty() || runs.back().end_page < page || runs.back().tag != tag)
      runs.push_back({page, page, tag});
    runs.back().end_page = page + 1;
  }
  // The disk may have lost a truncation.
  if (known < cut) runs.push_back({known, cut, kZeroTag});
  if (cut < kPagesPerSegment) runs.push_back({cut, kPagesPerSegment, kUnlearnedTag});
  return runs;
}

void PageMapPublisher::PublishFile(const StartFile& start, const Expectation& file,
                                   std::span<const PageLedger::TagRun> runs) {
  PageLedger::Record& record = shared_->records_[start.number - 1];
  record.first_run = tag_runs_used_;
  record.runs = runs.size();
  for (const PageLedger::TagRun& run : runs) shared_->tag_runs_.at(tag_runs_used_++) = run;

  record.first = tag_blocks_used_;
  for (size_t page = 0; page < std::min<size_t>(file.tags.size(), start.pages);
       page += PageLedger::kBlockTags) {
    const PagedBytes::Place place = file.tags.bytes().PlaceOf(page / PageLedger::kBlockTags);
    PageLedger::TagBlock& block = shared_->tag_blocks_.at(tag_blocks_used_++) = {place.stored};
    if (place.stored) {
      CHECK(blocks_->file()->Retain(retained_.emplace_back(place.stored.number)));
      continue;
    }
    // It is not written first, since a full disk must not keep readers out.
    const uint32_t count = block.tags = place.bytes.size() / sizeof(PageTag);
    const uint32_t first = block.first_tag = AllocateTags(count);
    for (uint32_t i = 0; i < count; ++i)
      shared_->tags_[first + i].store(LoadNative<PageTag>(place.bytes, i * sizeof(PageTag)),
                                      std::memory_order_relaxed);
  }
  record.published = true;
}

void PageMapPublisher::PublishDigests(const Manifest& manifest) {
  for (const std::string& path : slrus_) {
    const Expectation* file = manifest.Find(path);
    const bool old = file != nullptr && file->form == Expectation::kDigest && file->image.empty() &&
                     !manifest.IsBusy(path);
    shared_->ExpectDigest(shared_->Find(path), old ? std::optional(file->digest) : std::nullopt);
    if (!old && !has_published_) unread_slrus_.push_back(path);
  }
}

void PageMapPublisher::Withdraw(const Manifest& manifest) {
  if (!has_published_) return;
  for (const auto& [path, start] : files_) shared_->records_[start.number - 1].published = false;
  PublishDigests(manifest);
  withdrawn_ = true;
}

Result<> PageMapPublisher::SpillMarks(uint32_t least_buffers) {
  constexpr Duration kRestAfterFailure = 5s;
  Result<> spilled = Now() >= next_spill_ ? spiller_.Spill(least_buffers) : Result<>();
  if (!spilled) next_spill_ = Now() + kRestAfterFailure;
  return spilled;
}

bool PageMapPublisher::StillRefuses(const PageLedger::Refusal& refusal) const {
  return !withdrawn_ || !PageLedger::IsTag(refusal.expected) || maps_.contains(refusal.path.data());
}

std::vector<PageAlarm> PageMapPublisher::TakeAlarms() {
  std::vector<PageAlarm> alarms;
  for (std::atomic<uint64_t>& slot : shared_->bad_pages_) {
    const uint64_t noted = slot.exchange(0);
    const uint64_t number = noted >> 32;
    if (number == 0 || number > PageLedger::kMaxFiles) continue;
    const PageLedger::Name path = shared_->records_[number - 1].path;
    PageAlarm alarm{{path.data(), strnlen(path.data(), path.size())}, static_cast<uint32_t>(noted)};
    if (alarm.IsValid()) alarms.push_back(std::move(alarm));
  }
  return alarms;
}

void PageMapPublisher::PublishSlru(std::string_view path, ByteView bytes) {
  const PageLedger::File file = shared_->Find(path);
  for (uint32_t page = 0; page < bytes.size() / kPageBytes; ++page)
    shared_->PublishSlru(file, page, AsText(bytes.subspan(page * kPageBytes, kPageBytes)).data());
}

// A tag does not count once the server has begun to write or cut its page.
void PageMapPublisher::PublishVisibilityMap(const std::string& path, uint32_t first_page, ByteView bytes) {
  const auto map = maps_.find(path);
  if (map == maps_.end()) return;
  for (uint32_t page = first_page; bytes.size() >= kPageBytes; ++page, bytes = bytes.subspan(kPageBytes)) {
    if (page >= map->second.pages) break;
    std::atomic<PageTag>& tag = shared_->tags_[map->second.first_tag + page];
    if (tag == kUnlearnedTag) tag = PageLedger::TagOfMap(AsText(bytes).data());
  }
}

std::vector<std::string> PageMapPublisher::Withhold(const WithheldPages& pages) {
  std::map<std::pair<std::string, uint32_t>, std::array<uint64_t, Withheld::kPages / 64>> wanted;
  for (const auto& [place, piece] : withheld_) wanted[place];
  for (const auto& [path, set] : pages) {
    for (const Interval& range : set& Interval(0, kPagesPerSegment)) {
      for (uint32_t page = range.lower(); page < range.upper(); ++page)
        wanted[{path, page - page % Withheld::kPages}][page % Withheld::kPages / 64] |= 1ULL << page % 64;
    }
  }
  std::vector<std::string> failed;
  for (const auto& [place, words] : wanted) {
    const auto [known, added] = withheld_.try_emplace(place);
    if (added && !(known->second = AddWithheld(*shared_, place.first, place.second)))
      failed.push_back(place.first);
    Withheld* const piece = known->second;
    if (piece == nullptr) continue;
    bool more = false;
    for (size_t word = 0; word < words.size(); ++word)
      more |= (words[word] & ~piece->pages[word].exchange(words[word])) != 0;
    if (more) shared_->Expose(*piece);
    if (!piece->HasAny() && piece->evicted_at != piece->evict_at)
      shared_->NoteEvicted(*piece, piece->evict_at);
  }
  return failed;
}

}  // namespace pgdiode
