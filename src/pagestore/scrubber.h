#pragma once

#include "pagestore/checker.h"
#include "pagestore/scrub_plan.h"

namespace pgdiode {

// Has a running standby's files checked, a slice at a time and at a pace that the disk can bear: soon if they
// are queued, and all of them in each pass of the scrub. For one thread at a time.
class Scrubber {
 public:
  struct Job {
    std::string path;
    uint32_t first_page = 0;
    // The stamp that the file earns if the rest of it passes. Without one, only this slice is checked.
    std::optional<FileStamp> stamp;
    bool touched = false;  // The WAL does not explain why the file has changed.
  };
  using Check = std::function<Result<FileChecker::Checked>(const Job&, FileChecker::Mode)>;

  // `period` and `notes` are as in ScrubPlan.
  Scrubber(Path pgdata, Duration period, CheckNotes& notes)
      : pgdata_(std::move(pgdata)), plan_(period, notes) {}

  const std::deque<Job>& queue() const { return queue_; }
  void Enqueue(Job job) { queue_.push_back(std::move(job)); }
  void DropNextJob() { queue_.pop_front(); }
  void DropJobs() { queue_.clear(); }
  // The jobs for those files begin again at their first page.
  void RewindJobs(const std::set<std::string>& paths);
  bool IsJobDue(Instant now) const { return !queue_.empty() && now >= next_job_; }
  // Checks one slice for the first job. Returns the job if that was its last.
  Result<std::optional<Job>> DoJob(const Check& check);

  // Begins a pass over those files if one is due.
  void Tend(const FileStamps& files) { plan_.Tend(WallNow(), files); }
  void Hurry() { plan_.Hurry(); }
  // The scrub gives way while replay has a backlog.
  void NoteBacklog(bool backlog) { backlog_ = backlog; }
  // Checks the pass's next slice, if that is due.
  Result<> Scrub(const Check& check);
  bool late() const { return plan_.late(); }

  // When a job or the scrub is next due.
  Instant ready_at() const { return std::min(plan_.ready_at(), queue_.empty() ? Instant::max() : next_job_); }

  // Files that this user may not read. Only an operator can end that, so they hold up no other check.
  const std::set<std::string>& forbidden() const { return forbidden_; }
  // If one can be read again, the scrub hurries.
  void RetryForbidden();

 private:
  bool SetAsideIfForbidden(const std::string& path);

  const Path pgdata_;
  std::deque<Job> queue_;
  Instant next_job_;
  ScrubPlan plan_;
  uint32_t scrub_page_ = 0;
  bool backlog_ = false;
  std::set<std::string> forbidden_;
};

}  // namespace pgdiode
