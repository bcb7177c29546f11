#pragma once

#include "base/fd.h"
#include "link/channel/messages.h"
#include "link/spool/disk_label.h"
#include "link/spool/export_file.h"

namespace pgdiode {

// The parts of one base copy that lie on the disks at hand. Every failure names a disk or a file.
class DiskSet {
 public:
  // Whether `pgdiode import` is to take the path for a disk or a part, and not for an export of WAL.
  static bool Has(const Path& path);
  // It reads only the parts' starts, and those parts whose end no other part tells.
  static Result<DiskSet> Open(const std::vector<Path>& paths, const Verifier& verifier, KeyRing keys);

  // The passes, oldest first, each with what these disks have of it and the next one builds on.
  const ImportRequest& offer() const { return offer_; }
  const DiskLabel& last() const { return parts_.back().label; }
  uint32_t first_disk() const { return parts_.front().label.disk; }
  const std::set<RunId>& log_runs() const { return log_runs_; }  // Whose WAL the passes need.

  // A batch of frames. It fails if they are on another disk.
  Result<std::vector<Frame>> Read(const FetchRequest& request);

 private:
  struct Part {
    Path path;
    DiskLabel label;
    FrameHeader first;
    uint64_t end = 0;                      // In its run.
    std::map<uint64_t, uint64_t> offsets;  // Of some of its frames, by position.
    uint64_t read_ahead_to = 0;

    RunId run() const { return first.place.segment.run; }
  };

  DiskSet(Verifier verifier, KeyRing keys) : verifier_(std::move(verifier)), keys_(std::move(keys)) {}

  Result<std::vector<Path>> List(const Path& path) const;
  Result<std::optional<Part>> Load(const Path& path);
  Result<> Gather(const std::vector<Path>& paths);
  Result<> FindEnd(Part& part, RunSummary& pass);
  Result<> Chain();
  Result<> Seek(Part& part, uint64_t position);
  static void ReadAhead(Part& part, uint64_t until);
  Error Damaged(const Part& part) const;
  Error Missing(RunId run, uint64_t position) const;

  Verifier verifier_;
  KeyRing keys_;
  std::vector<Part> parts_;  // In order.
  ImportRequest offer_;
  std::set<RunId> log_runs_;
  Path open_;
  std::optional<ExportReader> reader_;  // Of that part.
};

}  // namespace pgdiode
