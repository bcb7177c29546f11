#include "ops/audit/digests.h"

#include <list>

#include "link/spool/export_file.h"
#include "link/wire/unknown_hash.h"
#include "pgformat/wal_prover.h"

namespace pgdiode {
namespace {

constexpr Timeline kAnyTimeline = 1;  // The digests cover each page's.

// How far the WAL of one history has been read, with the means by which a mirror reads it.
struct Reading {
  // `wal` is the first of a segment, if the digests say so.
  Reading(const FrameHeader& header, ByteView wal, WalProver before = {})
      : hasher(HasherFor(header, wal)), prover(std::move(before)) {}

  // Bytes that are not WAL hold no commit, wherever they are taken to lie.
  static LogHasher HasherFor(const FrameHeader& header, ByteView wal) {
    const auto layout = LayoutOfSegment(header.start, wal);
    if (layout && layout->segment_bytes > 0 && layout->SegmentStart(header.start) == header.start)
      return {*layout, header.start, header.digest.previous};
    return {{.segment_bytes = 1 << 30}, 0, header.digest.previous};
  }

  LogPoint PointAt(Lsn lsn) const {
    return {kAnyTimeline, lsn, hasher.digest(), {hasher.point(kAnyTimeline).anchor.here}};
  }
  bool LeadsTo(const FrameHeader& header, ByteView wal) const {
    LogHasher after = hasher;
    after.Add(wal);
    return after.digest().current == header.digest.current;
  }

  LogHasher hasher;
  WalProver prover;
};

// Gives `take` each frame that ends after `from`, while it returns true.
using TakeFrame = std::function<Result<bool>(const FrameHeader&, const Frame::Opened&, const Path&)>;
Result<> ReadPassage(Disk& disk, const Passage& passage, Lsn from, const Advance& advance,
                     const TakeFrame& take) {
  Lsn at = passage.start;
  Bytes bytes;
  for (const Span& span : passage.spans) {
    bytes.resize(span.to - span.from);
    TRY(TRY(disk.Open(*span.path, Disk::Mode::kRead))->Read(span.from, bytes));
    ExportEntries entries(span.key);
    for (size_t offset = 0; offset < bytes.size();) {
      const auto [size, frame] =
          entries.Parse(ByteView(bytes).subspan(offset)).value_or(ExportEntries::Entry{});
      if (!frame || frame->header().start != at)
        return Fail(span.path->string() + " changed while it was being read");
      const FrameHeader& header = frame->header();
      at = header.end;
      offset += span.padded ? header.place.bytes() : size;
      if (at <= from) continue;
      const auto opened = frame->Open();
      if (!opened) {
        return Fail(fmt::format("{}: the frame at {} is signed, but cannot be unpacked", span.path->string(),
                                FormatLsn(header.start)));
      }
      if (!TRY(take(header, *opened, *span.path))) return {};
    }
    advance(bytes.size());
  }
  return {};
}

// Reads the passages of one WAL segment. Each goes on from the segment's start, or from where an earlier one
// had got to at its first position.
class SegmentReader {
 public:
  SegmentReader(Disk& disk, WalSegment segment, const WalSegments& all) : disk_(disk), all_(all) {
    for (const Passage& passage : segment) marks_.insert({passage.start, passage.end});
  }

  void Read(Hashed& passage, const Advance& advance) {
    std::optional<Reading> reading;
    Result<> sound;
    passage.points[passage.end] = {kAnyTimeline, passage.end, passage.digest};
    const auto take = [&](const FrameHeader& header, const Frame::Opened& opened,
                          const Path& path) -> Result<bool> {
      if (opened.notes.earlier) passage.earlier = opened.notes.earlier;
      if (header.start == passage.start) reading = Begin(passage, header, opened.content);
      if (!reading) return true;
      for (Lsn at = header.start; at < header.end;) {
        const Lsn mark = *marks_.upper_bound(at);
        const ByteView wal =
            ByteView(opened.content).subspan(at - header.start, std::min(mark, header.end) - at);
        reading->hasher.Add(wal);
        if (sound) sound = reading->prover.Add(header.timeline, at, wal);
        if ((at += wal.size()) < mark) break;
        passage.points[mark] = reading->PointAt(mark);
        left_.emplace(mark, *reading);
      }
      if (reading->hasher.digest().current == header.digest.current) return true;
      return Fail(
          fmt::format("{}: the frame at {} is signed, but its digest is not that of the WAL up to there",
                      path.string(), FormatLsn(header.start)));
    };
    if (const auto read = ReadPassage(disk_, passage, 0, advance, take); !read)
      return damage.push_back(read.error().message);
    if (!sound) return NoteRot(passage, sound.error());
    if (reading) FinishRecord(passage, reading->prover);
  }

  std::vector<std::string> damage;

 private:
  std::optional<Reading> Begin(Hashed& passage, const FrameHeader& header, ByteView wal) {
    auto [left, end] = left_.equal_range(passage.start);
    while (left != end && !left->second.LeadsTo(header, wal)) ++left;
    Reading reading = left != end ? left->second : Reading(header, wal);
    if ((passage.adrift = left == end && !reading.LeadsTo(header, wal))) return std::nullopt;
    passage.points[passage.start] = reading.PointAt(passage.start);
    return reading;
  }

  // If `last` ends its segment, follows the record that is open there through every passage that goes on.
  void FinishRecord(const Passage& last, const WalProver& prover) {
    struct Step {
      LogDigest::Hash previous;
      Lsn at = 0;
      WalProver prover;
      std::optional<Reading> within;  // Unless `at` is the segment's start.
    };
    std::vector<Step> steps{{last.digest.current, last.end, prover}};
    while (!steps.empty()) {
      const Step step = std::move(steps.back());
      steps.pop_back();
      const auto segment = all_.find({last.system_id, step.previous});
      if (segment == all_.end() || !step.prover.Awaits(last.end)) continue;
      for (const Passage& next : segment->second) {
        if (next.start > step.at || next.end <= step.at || !followed_.emplace(&next, step.at).second)
          continue;
        std::optional<Reading> reading = step.within;
        Lsn at = step.at;
        const auto take = [&](const FrameHeader& header, const Frame::Opened& opened,
                              const Path&) -> Result<bool> {
          const ByteView wal = ByteView(opened.content).subspan(at - header.start);
          if (!reading) reading.emplace(header, wal, step.prover);
          reading->hasher.Add(wal);
          if (reading->hasher.digest().current != header.digest.current) return false;
          if (const auto sound = reading->prover.Add(header.timeline, at, wal); !sound)
            NoteRot(next, sound.error());
          at = header.end;
          return reading->prover.Awaits(last.end);
        };
        // Whatever else is wrong with it is found with its own segment.
        std::ignore = ReadPassage(
            disk_, next, at, [](uint64_t) {}, take);
        if (at < next.end) continue;
        steps.push_back({next.digest.previous, at, reading->prover, reading});
        steps.push_back({next.digest.current, at, reading->prover});
      }
    }
  }

  void NoteRot(const Passage& passage, const Error& rot) {
    damage.push_back(fmt::format("run {} is signed, but holds {}", FormatRun(passage.run), rot.message));
  }

  Disk& disk_;
  const WalSegments& all_;
  std::set<Lsn> marks_;
  std::multimap<Lsn, Reading> left_;
  std::set<std::pair<const Passage*, Lsn>> followed_;
};

std::optional<LogPoint> PointOf(const Hashed& passage, Lsn at) {
  const auto found = passage.points.find(at);
  if (found == passage.points.end()) return std::nullopt;
  LogPoint point = found->second;
  point.anchor.earlier = passage.earlier;
  point.digest.previous = passage.lacks_previous ? kUnknownHash : passage.digest.previous;
  return point;
}

// `later` begins within `earlier`, or at its end.
Kinship Meet(const Hashed& earlier, const Hashed& later, Lsn at) {
  auto one = PointOf(earlier, at);
  const auto other = PointOf(later, at);
  Kinship kinship = Kinship::kUnproven;
  if (earlier.digest.previous != later.digest.previous) {
    if (earlier.end != later.start) return Kinship::kDiffers;
    // No commit is found in a segment whose start is missing, but the next one's frames tell of it.
    one->anchor.here |= later.earlier == LogDigest::Hash{};
    kinship = CompareAcross(*one, *PointOf(later, later.end));
  } else if (one && other) {
    kinship = Compare(*one, *other);
  } else if (!earlier.adrift && later.adrift && earlier.points.contains(later.start)) {
    kinship = Kinship::kDiffers;
  }
  // One run is one history.
  return kinship == Kinship::kUnproven && earlier.run == later.run ? Kinship::kSame : kinship;
}

// Frames that do not give their anchor may have it from the segment before: from a commit there, or else
// from their own run, since another's word for it is what has to be proven.
void Inherit(const Hashed& before, Hashed& passage) {
  if (passage.earlier || before.adrift) return;
  const LogPoint end = *PointOf(before, before.end);
  if (end.anchor.here || before.run == passage.run) passage.earlier = AnchorAfter(end).earlier;
}

}  // namespace

std::vector<std::string> HashSegment(Disk& disk, WalSegment segment, const WalSegments& all,
                                     const Advance& advance) {
  SegmentReader reader(disk, segment, all);
  for (Hashed& passage : segment) reader.Read(passage, advance);
  return std::move(reader.damage);
}

void CompareRuns(std::vector<Hashed> passages, Findings& findings) {
  std::ranges::sort(passages, {},
                    [](const Hashed& p) { return std::tie(p.system_id, p.start, p.end, p.run); });
  std::map<std::pair<RunId, RunId>, std::pair<Kinship, Join>> meetings;  // The first that settles it.
  std::map<std::pair<RunId, RunId>, Join> agreements;
  std::list<const Hashed*> open;
  std::multimap<LogDigest::Hash, const Hashed*> by_end;
  for (Hashed& later : passages) {
    for (auto [before, end] = by_end.equal_range(later.digest.previous); before != end; ++before)
      Inherit(*before->second, later);
    by_end.emplace(later.digest.current, &later);
    open.remove_if([&](const Hashed* p) { return p->system_id != later.system_id || p->end < later.start; });
    for (const Hashed* earlier : open) {
      const Lsn at = std::min(earlier->end, later.end);
      const Kinship meeting = Meet(*earlier, later, at);
      const Join join{later.system_id, at, earlier->run, later.run};
      if (meeting == Kinship::kSame) {
        Join& furthest = agreements[std::minmax(join.one, join.other)];
        if (at > furthest.lsn) furthest = join;
      }
      auto& [known, where] =
          meetings.try_emplace(std::minmax(join.one, join.other), meeting, join).first->second;
      // Agreement at one position covers this WAL segment and the one before, so it settles an earlier doubt.
      if (known != Kinship::kDiffers && meeting != known) std::tie(known, where) = std::pair(meeting, join);
    }
    open.push_back(&later);
  }
  for (const auto& [runs, found] : meetings) {
    if (found.first == Kinship::kDiffers) findings.forks.push_back(found.second);
    if (found.first == Kinship::kUnproven) findings.unproven.push_back(found.second);
  }
  for (const auto& [runs, join] : agreements) findings.agreements.push_back(join);
  for (auto* joins : {&findings.forks, &findings.unproven})
    std::ranges::sort(*joins, {}, [](const Join& join) { return std::tie(join.system_id, join.lsn); });
}

}  // namespace pgdiode
