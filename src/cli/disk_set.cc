#include "cli/disk_set.h"

#include <fcntl.h>

namespace pgdiode {
namespace {

constexpr uint64_t kBatchBytes = 2 << 20;     // The allocator maps larger blocks afresh each time.
constexpr uint64_t kBatchContent = 32 << 20;  // A frame of zeros is tiny, but is still work for a mirror.
constexpr uint64_t kReadAhead = 32 << 20;
constexpr off_t kAdviceBytes = 128 << 10;
constexpr const char* kCopyAgain =
    "if you have copied it, copy it again. Otherwise export the base copy anew";

bool IsUnended(const Path& path) { return path.extension() == DiskLabel::kUnended; }

bool IsNamedAsPart(const Path& path) {
  const Path name = IsUnended(path) ? path.stem() : path.filename();
  const std::string text = name.string();
  const size_t copy = text.find(DiskLabel::kAfterHistorian);
  return name.extension() == DiskLabel::kExtension && text.find("-disk", copy) != std::string::npos;
}

}  // namespace

bool DiskSet::Has(const Path& path) {
  std::error_code unknown;
  return is_directory(path, unknown) || IsNamedAsPart(path);
}

Result<DiskSet> DiskSet::Open(const std::vector<Path>& paths, const Verifier& verifier, KeyRing keys) {
  DiskSet set(verifier, std::move(keys));
  TRY(set.Gather(paths));
  TRY(set.Chain());
  return set;
}

// A disk may carry several historians' copies. If none is this one's, another's gives the error.
Result<std::vector<Path>> DiskSet::List(const Path& path) const {
  if (std::error_code unknown; !is_directory(path, unknown)) return std::vector{path};
  std::vector<Path> own;
  std::vector<Path> all;
  for (const std::string& name : TRY(RealDisk().List(path))) {
    if (!IsNamedAsPart(name) || name.starts_with('.')) continue;
    all.push_back(path / name);
    if (name.starts_with(verifier_.historian() + DiskLabel::kAfterHistorian)) own.push_back(path / name);
  }
  return own.empty() ? all : own;
}

// Nothing for a part that was cut short before its first frame.
Result<std::optional<DiskSet::Part>> DiskSet::Load(const Path& path) {
  if (std::error_code unknown; IsUnended(path) && file_size(path, unknown) == 0) return std::nullopt;
  Result<ExportReader> reader = ExportReader::Open(RealDisk(), path, verifier_.historian(), keys_);
  if (!reader && IsUnended(path) && reader.error().code == ExportReader::kNoHeading) return std::nullopt;
  if (!reader) return Fail(reader.error());
  const uint64_t offset = reader->offset();
  const std::optional<Frame> first = TRY(reader->Next());
  if (!first && IsUnended(path)) return std::nullopt;
  const std::optional<DiskLabel> label = DiskLabel::Parse(reader->label());
  if (!first)
    return Fail(fmt::format("{} is damaged or cut short at byte {}", path.string(), offset), kCopyAgain);
  if (!label || first->header().kind == FrameKind::kLog)
    return Fail(path.string() + " is not part of a base copy", "import it by itself, under another name");
  if (!first->SignedBy(verifier_)) {
    return Fail(fmt::format("{} is not signed by historian \"{}\"", path.string(), verifier_.historian()),
                "check that it comes from this historian's sender, and that its key is not revoked");
  }
  if (const RunId log_run = TRY(first->Notes()).log_run; log_run != 0) log_runs_.insert(log_run);
  return Part{path, *label, first->header(), 0, {{first->header().start, offset}}};
}

// An export that began afresh can leave an earlier copy's files on a disk, so the newest copy counts.
Result<> DiskSet::Gather(const std::vector<Path>& paths) {
  std::map<Path, std::map<RunId, Path>> copies;  // On each, with one of their files.
  for (const Path& path : paths) {
    for (const Path& file : TRY(List(path))) {
      std::optional<Part> part = TRY(Load(file));
      if (!part) continue;
      copies[path][part->label.copy] = file;
      parts_.push_back(std::move(*part));
    }
    if (!copies.contains(path))
      return Fail(path.string() + " holds no part of a base copy",
                  "mount the disk, and give its mount point");
  }
  const RunId copy =
      std::ranges::max(parts_, {}, [](const Part& part) { return part.first.time; }).label.copy;
  for (const auto& [path, found] : copies) {
    if (found.contains(copy)) continue;
    return Fail(fmt::format("{} is of base copy {}, and the other disks are of the later copy {}",
                            found.begin()->second.string(), FormatRun(found.begin()->first), FormatRun(copy)),
                "give only the disks of one copy");
  }
  std::erase_if(parts_, [&](const Part& part) { return part.label.copy != copy; });
  const auto number = [](const Part& part) { return part.label.part; };
  std::ranges::stable_sort(parts_, {}, number);
  const auto alike = [&](const Part& one, const Part& other) { return number(one) == number(other); };
  parts_.erase(std::unique(parts_.begin(), parts_.end(), alike), parts_.end());
  return {};
}

Error DiskSet::Damaged(const Part& part) const {
  return {fmt::format("disk {} of base copy {} is damaged: {} cannot be read at byte {}", part.label.disk,
                      FormatRun(part.label.copy), part.path.string(), reader_->offset()),
          kCopyAgain};
}

Error DiskSet::Missing(RunId run, uint64_t position) const {
  const uint32_t disk = last().DiskOf(run, position);
  const std::string name = fmt::format("disk {} of base copy {}", disk, FormatRun(last().copy));
  const auto part = std::ranges::find(parts_, disk, [](const Part& any) { return any.label.disk; });
  if (part == parts_.end()) {
    // An export goes back to an earlier disk if room has been made on it.
    const Part& first = parts_.front();
    const Path directory = first.path.parent_path();
    if (first.label.disk < disk && directory == parts_.back().path.parent_path()) {
      return {
          name + " is missing",
          fmt::format("{} holds disks {} and {}. Give all the disks at once, or each one's files in their "
                      "order, as in {}",
                      directory.string(), first.label.disk, last().disk,
                      (directory / fmt::format("*-disk{}-*", first.label.disk)).string())};
    }
    return {name + " is missing", "import the disks in order from that one on, or all at once"};
  }
  return {fmt::format("{}, in {}, is damaged: a file is missing or cut short", name,
                      part->path.parent_path().string()),
          kCopyAgain};
}

Result<> DiskSet::Seek(Part& part, uint64_t position) {
  if (open_ != part.path) {
    open_.clear();
    reader_.emplace(TRY(ExportReader::Open(RealDisk(), part.path, verifier_.historian(), keys_)));
    open_ = part.path;
  }
  const uint64_t offset = std::prev(part.offsets.upper_bound(position))->second;
  if (reader_->offset() != offset) reader_->Seek(offset);
  ReadAhead(part, offset + kReadAhead);
  if (offset + kReadAhead > reader_->size() && &part != &parts_.back())
    ReadAhead(*std::next(&part), offset + kReadAhead - reader_->size());
  return {};
}

// So that the disk works while its last frames are being opened and stored.
void DiskSet::ReadAhead(Part& part, uint64_t until) {
  const uint64_t from = std::exchange(part.read_ahead_to, until);
  if (from >= until) return;
  const Fd file(open(part.path.c_str(), O_RDONLY | O_CLOEXEC));
  // The kernel takes only so much advice at once.
  for (uint64_t at = std::max(from, until - std::min(until, kReadAhead)); file && at < until;
       at += kAdviceBytes)
    posix_fadvise(file.get(), static_cast<off_t>(at), kAdviceBytes, POSIX_FADV_WILLNEED);
}

Result<> DiskSet::FindEnd(Part& part, RunSummary& pass) {
  TRY(Seek(part, part.first.start));
  part.end = part.first.start;
  while (const std::optional<Frame> frame = TRY(reader_->Next())) {
    const FrameHeader& header = frame->header();
    if (header.place.segment.run != part.run() || header.start != part.end) return Fail(Damaged(part));
    part.end = header.end;
    pass.facts.Merge(RunFacts::Of(header));
  }
  if (!reader_->AtEnd() && !IsUnended(part.path)) return Fail(Damaged(part));
  return {};
}

// From the last pass back. One that nothing builds on was given up.
Result<> DiskSet::Chain() {
  uint64_t needed = UINT64_MAX;
  for (RunId run = parts_.back().run(); run != 0 && offer_.runs.size() < parts_.size();) {
    RunSummary pass{run};
    for (auto part = parts_.begin(); part != parts_.end(); ++part) {
      if (part->run() != run) continue;
      pass.facts.Merge(RunFacts::Of(part->first));
      const auto next = std::next(part);
      if (next != parts_.end() && next->run() == run && next->label.part == part->label.part + 1) {
        part->end = next->first.start;
      } else {
        TRY(FindEnd(*part, pass));
      }
      if (part->first.start < std::min(part->end, needed))
        pass.held.add(Interval(part->first.start, std::min(part->end, needed)));
    }
    if (pass.held.empty()) break;
    // What comes before the first of these disks may have been imported already.
    if (!offer_.runs.empty() && !Holds(offer_.runs.front().held, 0))
      return Fail(Missing(offer_.runs.front().run, 0));
    const uint64_t reach = pass.held.begin()->upper();
    if (pass.held.iterative_size() > 1 || (needed != UINT64_MAX && reach < needed))
      return Fail(Missing(run, reach));
    run = pass.facts.basis.parent;
    needed = pass.facts.basis.parent_bytes;
    offer_.runs.insert(offer_.runs.begin(), std::move(pass));
  }
  if (offer_.runs.empty()) return Fail(Missing(parts_.back().run(), 0));
  return {};
}

Result<std::vector<Frame>> DiskSet::Read(const FetchRequest& request) {
  const auto part = std::ranges::find_if(parts_, [&](const Part& any) {
    return any.run() == request.run && any.first.start <= request.from && request.from < any.end;
  });
  if (part == parts_.end()) return Fail(Missing(request.run, request.from));
  TRY(Seek(*part, request.from));
  std::vector<Frame> frames;
  uint64_t bytes = 0;
  uint64_t position = std::prev(part->offsets.upper_bound(request.from))->first;
  while (position < std::min(part->end, request.from + kBatchContent) && bytes < kBatchBytes) {
    std::optional<Frame> frame = TRY(reader_->Next());
    if (!frame || frame->header().place.segment.run != request.run || frame->header().start != position)
      return Fail(Damaged(*part));
    position = frame->header().end;
    if (position <= request.from) continue;
    bytes += frame->bytes().size();
    frames.push_back(std::move(*frame));
    if (position >= request.until) break;
  }
  part->offsets[position] = reader_->offset();
  return frames;
}

}  // namespace pgdiode
