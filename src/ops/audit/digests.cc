#include "ops/audit/digests.h"

#include <list>

#include "link/spool/export_file.h"
#include "postgres/wal/wal_prover.h"

namespace pgdiode {
namespace {

// Hashes the passages of one WAL segment. Each goes on from the segment's start, or from a hash that an
// earlier one left at its first position.
class SegmentHasher {
 public:
  explicit SegmentHasher(std::span<const Hashed> segment) {
    for (const Passage& passage : segment) marks_.insert({passage.start, passage.end});
  }

  // False if the frame is not what its digest says.
  bool Add(Hashed& passage, const FrameHeader& header, ByteView wal) {
    if (header.start == passage.start) Begin(passage, header, wal);
    if (!hash_) return true;
    Lsn at = header.start;
    for (auto mark = marks_.upper_bound(at); mark != marks_.end() && *mark <= header.end; at = *mark++) {
      hash_->Add(wal.subspan(at - header.start, *mark - at));
      passage.hashes[*mark] = LogDigest::HashOf(*hash_);
      left_.emplace(*mark, *hash_);
    }
    hash_->Add(wal.subspan(at - header.start));
    if (LogDigest::HashOf(*hash_) == header.digest.current) return true;
    hash_.reset();
    return false;
  }

 private:
  void Begin(Hashed& passage, const FrameHeader& header, ByteView wal) {
    const auto leads_here = [&](const Sha256& before) {
      Sha256 after = before;
      after.Add(wal);
      if (LogDigest::HashOf(after) != header.digest.current) return false;
      hash_.emplace(before);
      passage.hashes[passage.start] = LogDigest::HashOf(before);
      return true;
    };
    hash_.reset();
    auto [left, end] = left_.equal_range(passage.start);
    while (left != end && !leads_here(left->second)) ++left;
    passage.adrift = left == end && !leads_here(Sha256());
  }

  std::set<Lsn> marks_;
  std::multimap<Lsn, Sha256> left_;
  std::optional<Sha256> hash_;
};

Result<> ReadPassage(Disk& disk, Hashed& passage, SegmentHasher& hasher, const Advance& advance) {
  Lsn at = passage.start;
  Bytes bytes;
  WalProver prover;
  Result<> sound;
  for (const Span& span : passage.spans) {
    bytes.resize(span.to - span.from);
    auto file = disk.Open(*span.path, Disk::Mode::kRead);
    if (!file && span.padded && !disk.Exists(*span.path)) break;  // A running node has evicted it.
    TRY(TRY(std::move(file))->Read(span.from, bytes));
    ExportEntries entries(span.key);
    for (size_t offset = 0; offset < bytes.size();) {
      const auto [size, frame] =
          entries.Parse(ByteView(bytes).subspan(offset)).value_or(ExportEntries::Entry{});
      if (!frame || frame->header().start != at)
        return Fail(span.path->string() + " changed while it was being read");
      const FrameHeader& header = frame->header();
      const auto opened = frame->Open();
      if (!opened || !hasher.Add(passage, header, opened->content)) {
        return Fail(
            fmt::format("{}: the frame at {} is signed, but {}", span.path->string(), FormatLsn(at),
                        opened ? "its digest is not that of the WAL up to there" : "cannot be unpacked"));
      }
      if (sound) sound = prover.Add(header.timeline, at, opened->content);
      at = header.end;
      if (opened->notes.earlier)
        std::tie(passage.earlier, passage.earlier_until) = std::pair(opened->notes.earlier, at);
      offset += span.padded ? header.place.bytes() : size;
    }
    advance(bytes.size());
  }
  if (sound) return {};
  return Fail(fmt::format("run {} is signed, but holds {}", FormatRun(passage.run), sound.error().message));
}

enum class Meeting { kAgree, kDiffer, kUnknown };

// `later` begins within `earlier`, or at its end.
Meeting CompareDigests(const Hashed& earlier, const Hashed& later, Lsn at) {
  const auto verdict = [](bool same) { return same ? Meeting::kAgree : Meeting::kDiffer; };
  if (earlier.digest.previous != later.digest.previous)
    return verdict(earlier.end == later.start && earlier.digest.current == later.digest.previous);
  if (earlier.end == later.end) return verdict(earlier.digest == later.digest);
  if (earlier.hashes.contains(at) && later.hashes.contains(at))
    return verdict(earlier.hashes.at(at) == later.hashes.at(at));
  if (earlier.hashes.contains(later.start) && later.adrift) return Meeting::kDiffer;
  return earlier.run == later.run ? Meeting::kAgree : Meeting::kUnknown;
}

// Equal digests prove one history only if they reach back to a commit.
Meeting Compare(const Hashed& first, const Hashed& second, Lsn at) {
  const Meeting digests = CompareDigests(first, second, at);
  if (digests != Meeting::kAgree || first.run == second.run) return digests;
  const auto beyond_digest = [&](const Hashed& passage) {
    return passage.earlier && *passage.earlier != LogDigest::Hash{} && passage.earlier_until >= at;
  };
  const bool same_segment = first.digest.previous == second.digest.previous;
  if (!first.earlier || !second.earlier)
    return beyond_digest(second) || (same_segment && beyond_digest(first)) ? Meeting::kUnknown : digests;
  const bool same = same_segment
                        ? first.earlier == second.earlier
                        : !beyond_digest(second) ||
                              second.earlier == Anchor::Chained(*first.earlier, first.digest.previous);
  return same ? Meeting::kAgree : Meeting::kDiffer;
}

}  // namespace

std::vector<std::string> HashSegment(Disk& disk, std::span<Hashed> segment, const Advance& advance) {
  SegmentHasher hasher(segment);
  std::vector<std::string> damage;
  for (Hashed& passage : segment) {
    if (const auto read = ReadPassage(disk, passage, hasher, advance); !read)
      damage.push_back(read.error().message);
  }
  return damage;
}

void CompareRuns(std::vector<Hashed> passages, Findings& findings) {
  std::ranges::sort(passages, {},
                    [](const Hashed& p) { return std::tie(p.system_id, p.start, p.end, p.run); });
  std::map<std::pair<RunId, RunId>, std::pair<Meeting, Join>> meetings;  // The first that settles it.
  std::list<const Hashed*> open;
  for (const Hashed& later : passages) {
    open.remove_if([&](const Hashed* p) { return p->system_id != later.system_id || p->end < later.start; });
    for (const Hashed* earlier : open) {
      const Lsn at = std::min(earlier->end, later.end);
      const Meeting meeting = Compare(*earlier, later, at);
      const Join join{later.system_id, at, earlier->run, later.run};
      auto& [known, where] =
          meetings.try_emplace(std::minmax(join.one, join.other), meeting, join).first->second;
      // Agreement at one position covers this WAL segment and the one before, so it settles an earlier doubt.
      if (known != Meeting::kDiffer && meeting != known) std::tie(known, where) = std::pair(meeting, join);
    }
    open.push_back(&later);
  }
  for (const auto& [runs, found] : meetings) {
    if (found.first == Meeting::kDiffer) findings.forks.push_back(found.second);
    if (found.first == Meeting::kUnknown) findings.unproven.push_back(found.second);
  }
  for (auto* joins : {&findings.forks, &findings.unproven})
    std::ranges::sort(*joins, {}, [](const Join& join) { return std::tie(join.system_id, join.lsn); });
}

}  // namespace pgdiode
