#include "pagestore/scrubber.h"

#include <unistd.h>

namespace pgdiode {
namespace {

constexpr double kJobBytesPerSecond = 128e6;  // They were just written or read, so the cache has most.

bool IsForbidden(const Path& file) { return eaccess(file.c_str(), R_OK) != 0 && errno == EACCES; }

}  // namespace

void Scrubber::RewindJobs(const std::set<std::string>& paths) {
  for (Job& job : queue_) job.first_page = paths.contains(job.path) ? 0 : job.first_page;
}

Result<std::optional<Scrubber::Job>> Scrubber::DoJob(const Check& check) {
  Job job = std::move(queue_.front());
  queue_.pop_front();
  if (SetAsideIfForbidden(job.path)) return std::nullopt;
  const FileChecker::Checked checked = TRY(check(job, FileChecker::Mode::kChanged));
  next_job_ = Now() + FromSeconds(static_cast<double>(checked.bytes) / kJobBytesPerSecond);
  if (!job.stamp || !checked.more) return job;
  job.first_page += Slice::kPages;
  queue_.push_back(std::move(job));
  return std::nullopt;
}

Result<> Scrubber::Scrub(const Check& check) {
  const std::string* path = plan_.Next(Now());
  if (path == nullptr) return {};
  bool more = false;
  if (!SetAsideIfForbidden(*path)) {
    const FileChecker::Checked checked = TRY(check({*path, scrub_page_}, FileChecker::Mode::kScrub));
    plan_.Spend(Now(), checked.bytes, backlog_);
    more = checked.more;
  }
  scrub_page_ = more ? scrub_page_ + Slice::kPages : 0;
  if (!more) plan_.FinishFile(WallNow());
  return {};
}

void Scrubber::RetryForbidden() {
  if (std::erase_if(forbidden_, [&](const std::string& path) { return !IsForbidden(pgdata_ / path); }) > 0)
    plan_.Hurry();
}

bool Scrubber::SetAsideIfForbidden(const std::string& path) {
  if (!IsForbidden(pgdata_ / path)) return false;
  forbidden_.insert(path);
  return true;
}

}  // namespace pgdiode
