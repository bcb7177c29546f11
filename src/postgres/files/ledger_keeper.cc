#include "postgres/files/ledger_keeper.h"

#include <regex>

#include "postgres/files/comparison.h"

namespace pgdiode {
namespace {

// For a settled page. It passes all that Compare() would.
PageTag TagToVouch(const Expectation& file, uint32_t index, Lsn settled) {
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

using Withheld = PageLedger::Withheld;

Withheld* AddWithheld(PageLedger& ledger, const std::string& path, uint32_t first_page) {
  constexpr uint32_t kDefaultTablespace = 1663;
  constexpr uint32_t kGlobalTablespace = 1664;
  static const std::regex pattern(R"((?:global|(?:base|pg_tblspc/(\d{1,10})/\w+)/(\d{1,10}))/(\d{1,10}).*)");
  std::smatch parts;
  const bool fits = path.size() < PageLedger::Name().size() && std::regex_match(path, parts, pattern);
  Withheld* piece = fits ? ledger.AddWithheld() : nullptr;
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

static_assert(PageLedger::kPageBytes == kPageBytes);

Result<LedgerKeeper> LedgerKeeper::Make(const FileStamps& files) {
  constexpr const char* kHint =
      "lift the limits on the mirror's address space and on the size of its files: ulimit -v and ulimit -f";
  // The kernel would answer with a signal.
  if (rlimit size{}; getrlimit(RLIMIT_FSIZE, &size) == 0 && size.rlim_cur < sizeof(PageLedger))
    return Fail("cannot make the file in memory against which pages are checked", kHint);
  LedgerKeeper made;
  made.memory_ = Fd(memfd_create(PageLedger::kName, MFD_CLOEXEC));
  if (!made.memory_ || ftruncate(made.memory_.get(), sizeof(PageLedger)) != 0)
    return FailErrno("cannot make a file in memory");
  void* memory = mmap(nullptr, sizeof(PageLedger), PROT_READ | PROT_WRITE, MAP_SHARED, made.memory_.get(), 0);
  if (memory == MAP_FAILED) return FailErrno("cannot map the memory against which pages are checked", kHint);
  madvise(memory, sizeof(PageLedger), MADV_DONTDUMP);
  made.ledger_.reset(static_cast<PageLedger*>(memory));
  for (const auto& [path, stamp] : files) {
    if (stamp == FileStamp{}) continue;
    if (FileName::Of(path).kind == FileName::kLog) made.logs_.push_back(path);
    const auto pages = static_cast<uint32_t>(std::min<uint64_t>(stamp.bytes / kPageBytes, kPagesPerSegment));
    const PageLedger::File file = made.ledger_->Add(path, pages);
    if (made.ledger_->IsMap(file)) {
      made.maps_.emplace(path, made.ledger_->TagsOf(file));
    } else if (file) {
      made.files_.emplace_back(path, made.ledger_->TagsOf(file));
    }
  }
  return made;
}

void LedgerKeeper::Vouch(const Manifest& manifest) {
  if (!has_vouched_) ledger_->NoteSettled(manifest.settled());
  for (const auto& [path, place] : files_) {
    const FileName name = FileName::Of(path);
    const Expectation* file = manifest.Find(path);
    size_t known = 0;
    if (name.kind == FileName::kPages && file != nullptr && !IsUnlogged(manifest, name))
      known = std::min<size_t>(file->tags.size(), manifest.UnsettledFrom(path).value_or(kPagesPerSegment));
    for (uint32_t page = 0; page < place.pages; ++page) {
      const bool settled = page < known && manifest.IsSettled(*file, page);
      ledger_->Vouch(place, page, settled ? TagToVouch(*file, page, manifest.settled()) : kUnlearnedTag);
    }
  }
  for (const std::string& path : logs_) {
    const Expectation* file = manifest.Find(path);
    const bool old = file != nullptr && file->form == Expectation::kDigest && file->image.empty() &&
                     !manifest.IsBusy(path);
    ledger_->ExpectDigest(ledger_->Find(path), old ? std::optional(file->digest) : std::nullopt);
    if (!old && !has_vouched_) unread_logs_.push_back(path);
  }
  has_vouched_ = true;
}

void LedgerKeeper::VouchForLog(std::string_view path, ByteView bytes) {
  const PageLedger::File file = ledger_->Find(path);
  for (uint32_t page = 0; page < bytes.size() / kPageBytes; ++page)
    ledger_->VouchForLog(file, page, AsText(bytes.subspan(page * kPageBytes, kPageBytes)).data());
}

// A tag does not count once the server has begun to write or cut its page.
void LedgerKeeper::VouchForMap(const std::string& path, uint32_t first_page, ByteView bytes) {
  const auto map = maps_.find(path);
  if (map == maps_.end()) return;
  for (uint32_t page = first_page; bytes.size() >= kPageBytes; ++page, bytes = bytes.subspan(kPageBytes)) {
    if (!ledger_->Vouches(path, page))
      ledger_->Vouch(map->second, page, PageLedger::TagOfMap(AsText(bytes).data()));
  }
}

std::vector<std::string> LedgerKeeper::Withhold(const WithheldPages& pages) {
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
    if (added && !(known->second = AddWithheld(*ledger_, place.first, place.second)))
      failed.push_back(place.first);
    Withheld* const piece = known->second;
    if (piece == nullptr) continue;
    bool more = false;
    for (size_t word = 0; word < words.size(); ++word)
      more |= (words[word] & ~piece->pages[word].exchange(words[word])) != 0;
    if (more) ledger_->Expose(*piece);
    if (!piece->HasAny() && piece->evicted_at != piece->evict_at)
      ledger_->NoteEvicted(*piece, piece->evict_at);
  }
  return failed;
}

}  // namespace pgdiode
