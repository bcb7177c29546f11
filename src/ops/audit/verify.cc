#include "ops/audit/verify.h"

#include "link/wire/unknown_hash.h"
#include "ops/audit/digests.h"

namespace pgdiode {
namespace {

// Calls `work` for each index below `count`, in roughly that order.
void InParallel(size_t count, size_t threads, const std::function<void(size_t)>& work) {
  std::atomic<size_t> next = 0;
  Threads workers;
  for (size_t i = 0; i < std::min(threads, count); ++i) {
    workers.Start("verify", [&](const std::stop_token&) {
      for (size_t index = 0; (index = next++) < count;) work(index);
    });
  }
}

// A spool, a sender's or receiver's data directory, or a mirror's.
Result<std::vector<Path>> SegmentFilesIn(Disk& disk, const Path& top) {
  std::vector<Path> files;
  std::vector<Path> directories{top};
  while (!directories.empty()) {
    const Path directory = directories.back();
    directories.pop_back();
    for (const std::string& name : TRY(disk.List(directory))) {
      if (ParseSegmentFileName(name)) files.push_back(directory / name);
      if (name == "spool" || name == "waiting-wal" || name.starts_with("db-"))
        directories.push_back(directory / name);
    }
  }
  if (files.empty())
    return Fail(top.string() + " holds no spool", "give a node's data_dir, its spool, or an export");
  return files;
}

Result<std::vector<Path>> FilesOf(Disk& disk, const std::vector<Path>& paths) {
  std::vector<Path> files;
  for (const Path& path : paths) {
    std::error_code unknown;
    const bool directory = disk.List(path) || is_directory(path, unknown);
    if (!directory) TRY(disk.Open(path, Disk::Mode::kRead));
    for (const Path& file : directory ? TRY(SegmentFilesIn(disk, path)) : std::vector{path})
      files.push_back(file);
  }
  return files;
}

// The first passage of a backfill may not name its WAL segment. It joins a passage that shares WAL with it,
// or meets it where no segment can end.
void FindSegment(Hashed& passage, const std::vector<Hashed>& all) {
  constexpr Lsn kSmallestSegment = 1 << 20;
  for (const Hashed& other : all) {
    const Lsn from = std::max(passage.start, other.start);
    const Lsn to = std::min(passage.end, other.end);
    if (other.system_id == passage.system_id && other.digest.previous != kUnknownHash &&
        (from < to ||
         (from == to && from % kSmallestSegment != 0 && other.digest.previous != passage.digest.current)))
      passage.digest.previous = other.digest.previous;
  }
}

// Those of one WAL segment come together, in the order of their starts.
std::vector<Hashed> Joined(std::vector<Passage> passages) {
  std::ranges::sort(passages, {}, [](const Passage& p) { return std::tie(p.system_id, p.run, p.start); });
  std::vector<Hashed> joined;
  for (Passage& passage : passages) {
    if (joined.empty() || !joined.back().Extend(passage)) joined.push_back({std::move(passage)});
  }
  for (Hashed& passage : joined) {
    passage.lacks_previous = passage.digest.previous == kUnknownHash;
    if (passage.lacks_previous) FindSegment(passage, joined);
  }
  std::ranges::sort(joined, {},
                    [](const Hashed& p) { return std::tie(p.system_id, p.digest.previous, p.start); });
  return joined;
}

bool HasGone(Disk& disk, const Path& file) {
  return ParseSegmentFileName(file.filename()) && !disk.Exists(file);
}

// What counts of a file that has gone: its faults alone. A node that evicts leaves the rest of its spool.
Result<Survey> AsEvicted(Disk& disk, const Path& file, const Survey& survey) {
  if (!SegmentFilesIn(disk, file.has_parent_path() ? file.parent_path() : ".")) {
    return Fail(file.string() + " went away with its whole spool before it was read twice",
                "see that its disk is still there, and run this again");
  }
  Survey left;
  left.findings.damage = survey.findings.damage;
  left.findings.refused = survey.findings.refused;
  left.findings.evicted = {file.string()};
  return left;
}

bool HasLostAFile(Disk& disk, WalSegment segment) {
  return std::ranges::any_of(segment, [&](const Passage& passage) {
    return std::ranges::any_of(passage.spans, [&](const Span& span) { return HasGone(disk, *span.path); });
  });
}

// Nothing if a running node has evicted a file before its second reading. What the first found there can then
// be compared with nothing, and must not count.
std::optional<Findings> ReadAgain(Disk& disk, std::vector<Survey> surveys, uint64_t size, size_t threads,
                                  const Advance& advance) {
  Findings findings;
  std::vector<Passage> found;
  for (Survey& survey : surveys) {
    findings.Merge(survey.findings);
    std::ranges::move(survey.passages, std::back_inserter(found));
  }

  std::vector<Hashed> passages = Joined(std::move(found));
  WalSegments all;
  uint64_t left = 0;
  for (Hashed& passage : passages) {
    WalSegment& segment = all[{passage.system_id, passage.digest.previous}];
    segment = {segment.empty() ? &passage : segment.data(), segment.size() + 1};
    for (const Span& span : passage.spans) left += span.to - span.from;
  }
  advance(size - std::min(size, left));  // Base copies and holes need no second reading.
  std::vector<WalSegment> segments;
  for (const auto& [name, segment] : all) segments.push_back(segment);
  // In the order of the log, which is how the files lie, and how a running node would evict them.
  std::ranges::sort(segments, {}, [](WalSegment s) { return std::pair(s[0].system_id, s[0].start); });
  std::vector<std::vector<std::string>> damage(segments.size());
  std::atomic<bool> overtaken = false;
  InParallel(segments.size(), threads, [&](size_t i) {
    if (!overtaken) damage[i] = HashSegment(disk, segments[i], all, advance);
    if (!damage[i].empty() && HasLostAFile(disk, segments[i])) overtaken = true;
  });
  if (overtaken) return std::nullopt;
  std::set<std::string> told;  // The start of a segment is read with the one before, too.
  for (const auto& some : damage) {
    std::ranges::copy_if(some, std::back_inserter(findings.damage),
                         [&](const std::string& text) { return told.insert(text).second; });
  }
  CompareRuns(std::move(passages), findings);
  return findings;
}

}  // namespace

Result<Findings> Verify(Disk& disk, const std::vector<Path>& paths, const Verifier& verifier,
                        const KeyRing& export_keys, size_t threads, const OnProgress& on_progress) {
  const std::vector<Path> files = TRY(FilesOf(disk, paths));
  uint64_t size = 0;
  for (const Path& path : files) {
    if (const auto file = disk.Open(path, Disk::Mode::kRead)) size += (*file)->Size().value_or(0);
  }
  Guarded<uint64_t> done;
  const Advance advance = [&](uint64_t bytes) {
    done.With([&](uint64_t& sum) { on_progress(sum += bytes, 2 * size); });
  };

  std::vector<Result<Survey>> surveys(files.size());
  InParallel(files.size(), threads, [&](size_t i) {
    surveys[i] = ParseSegmentFileName(files[i].filename())
                     ? SurveySegmentFile(disk, files[i], verifier, advance)
                     : SurveyExport(disk, files[i], verifier, export_keys, advance);
  });
  for (;;) {
    std::vector<Survey> present;
    for (size_t i = 0; i < files.size(); ++i) {
      Survey survey = TRY(Result<Survey>(surveys[i]));
      if (HasGone(disk, files[i])) survey = TRY(AsEvicted(disk, files[i], survey));
      present.push_back(std::move(survey));
    }
    if (auto findings = ReadAgain(disk, std::move(present), size, threads, advance)) return *findings;
    done.Set(size);
  }
}

}  // namespace pgdiode
