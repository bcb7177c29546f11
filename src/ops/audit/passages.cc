#include "ops/audit/passages.h"

#include "link/spool/export_file.h"
#include "link/spool/state_file.h"

namespace pgdiode {
namespace {

constexpr uint64_t kMaxSpanBytes = 16 << 20;  // One is read at a time.

// A new file has only zeros there, or a sound record that lists nothing. This second look is also for a node
// that was writing it just then.
Result<bool> HasDamagedIndex(File& file, const Path& path) {
  Bytes header(std::min(kSegmentHeaderSize, TRY(file.Size())));
  TRY(file.Read(0, header));
  return std::ranges::any_of(header, std::identity()) && !TRY(UnwrapRecord(header, path));
}

void Take(const Frame& frame, Span span, bool kept, const Verifier& verifier, Survey& survey) {
  const FrameHeader& header = frame.header();
  const RunId run = header.place.segment.run;
  Findings& findings = survey.findings;
  if (const auto verdict = frame.Judge(verifier); verdict != Verifier::Verdict::kGood)
    return findings.refused[{verdict, frame.key(), kept}].Add(header);

  findings.keys[frame.key()].Add(header);
  const Interval positions(header.start, header.end);
  if (header.kind != FrameKind::kLog) {
    findings.copies[run].facts.Merge(RunFacts::Of(header));
    findings.copies[run].held.add(positions);
    return;
  }
  Findings::Cluster& cluster = findings.clusters[header.system_id];
  cluster.wal.add(positions);
  cluster.timelines[header.timeline].add(positions);
  cluster.runs[run].Add(header);
  Passage passage{header.system_id, run, header.start, header.end, header.digest, {std::move(span)}};
  if (survey.passages.empty() || !survey.passages.back().Extend(passage))
    survey.passages.push_back(std::move(passage));
}

}  // namespace

bool Passage::Extend(const Passage& next) {
  if (std::tie(next.system_id, next.run, next.start, next.digest.previous) !=
      std::tie(system_id, run, end, digest.previous)) {
    return false;
  }
  end = next.end;
  digest = next.digest;
  for (const Span& span : next.spans) {
    Span& last = spans.back();
    if (last.path == span.path && last.to == span.from && span.to - last.from <= kMaxSpanBytes) {
      last.to = span.to;
    } else {
      spans.push_back(span);
    }
  }
  return true;
}

Result<Survey> SurveySegmentFile(Disk& disk, const Path& path, const Verifier& verifier,
                                 const Advance& advance) {
  Survey survey;
  auto opened = disk.Open(path, Disk::Mode::kRead);
  if (!opened && !disk.Exists(path)) return survey;
  const auto file = TRY(std::move(opened));
  // Nothing is taken on the index's word. It only tells what the node stored from what it never did.
  const std::optional<SegmentIndex> index = TRY(ReadSegmentIndex(*file, path));
  if (!index && TRY(HasDamagedIndex(*file, path)))
    survey.findings.damage.push_back(path.string() + ": its index is damaged, so any frames may be lost");
  Intervals listed = index.value_or(SegmentIndex{}).Symbols();
  survey.findings.bytes = TRY(file->Size());
  const auto shared_path = std::make_shared<const Path>(path);
  TRY(FindFrames(*file, *ParseSegmentFileName(path.filename()), {}, [&](const Frame& frame) {
    const SymbolRange& place = frame.header().place;
    const bool kept = Holds(listed, place.first);
    listed.subtract(Interval(place.first, place.end()));
    const uint64_t offset = SymbolOffset(place.first, place.symbol_size);
    Take(frame, {shared_path, true, offset, offset + place.bytes()}, kept, verifier, survey);
    return true;
  }));
  for (const Interval& lost : listed) {
    survey.findings.damage.push_back(fmt::format("{}: symbols {} to {} were stored, and are no longer sound",
                                                 path.string(), lost.lower(), lost.upper()));
  }
  advance(survey.findings.bytes);
  return survey;
}

Result<Survey> SurveyExport(Disk& disk, const Path& path, const Verifier& verifier, const KeyRing& keys,
                            const Advance& advance) {
  ExportReader reader = TRY(ExportReader::Open(disk, path, verifier.historian(), keys));
  Survey survey;
  const auto shared_path = std::make_shared<const Path>(path);
  std::optional<uint64_t> damaged;
  for (bool more = true; more;) {
    const uint64_t offset = reader.offset();
    if (const auto frame = TRY(reader.Next())) {
      if (damaged) {
        survey.findings.damage.push_back(
            fmt::format("{}: bytes {} to {} are no frame", path.string(), *damaged, offset));
        damaged.reset();
      }
      Take(*frame, {shared_path, false, offset, reader.offset(), reader.key()}, true, verifier, survey);
      advance(reader.offset() - offset);
    } else if (!damaged && reader.AtEnd()) {
      more = false;
    } else {
      damaged = damaged.value_or(offset);
      more = reader.Skip();
    }
  }
  if (damaged)
    survey.findings.damage.push_back(
        fmt::format("{}: damaged or cut short from byte {} on", path.string(), *damaged));
  survey.findings.bytes = reader.size();
  return survey;
}

}  // namespace pgdiode
