#include "postgres/files/ledger_keeper.h"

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

}  // namespace

static_assert(PageLedger::kPageBytes == kPageBytes);

Result<LedgerKeeper> LedgerKeeper::Make(const FileStamps& files) {
  constexpr const char* kHint = "lift the limits on the mirror's address space and on the size of its files";
  // The kernel would answer with a signal.
  if (rlimit size{}; getrlimit(RLIMIT_FSIZE, &size) == 0 && size.rlim_cur < sizeof(PageLedger))
    return Fail("cannot make a large file in memory", kHint);
  LedgerKeeper made;
  made.memory_ = Fd(memfd_create(PageLedger::kName, MFD_CLOEXEC));
  if (!made.memory_ || ftruncate(made.memory_.get(), sizeof(PageLedger)) != 0)
    return FailErrno("cannot make a file in memory");
  void* memory = mmap(nullptr, sizeof(PageLedger), PROT_READ | PROT_WRITE, MAP_SHARED, made.memory_.get(), 0);
  if (memory == MAP_FAILED) return FailErrno("cannot share memory with the standby", kHint);
  madvise(memory, sizeof(PageLedger), MADV_DONTDUMP);
  made.ledger_.reset(static_cast<PageLedger*>(memory));
  for (const auto& [path, stamp] : files) {
    if (stamp == FileStamp{}) continue;
    const auto pages = static_cast<uint32_t>(std::min<uint64_t>(stamp.bytes / kPageBytes, kPagesPerSegment));
    if (const PageLedger::File file = made.ledger_->Add(path, pages))
      made.files_.emplace_back(path, made.ledger_->TagsOf(file));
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
  has_vouched_ = true;
}

}  // namespace pgdiode
