#include "standby/readers/last_commit.h"

#include <sstream>

namespace pgdiode {
namespace {

constexpr const char* kFile = "last-commit";
// Longer than between two heartbeats, so nothing is written while the plant is heard.
constexpr Duration kQuiet = 1500ms;

std::string Line(Lsn replayed, int64_t microseconds) {
  const std::string text = fmt::format("{} {}", replayed, microseconds);
  return fmt::format("{} {}\n", text, Crc32c(AsBytes(text)));
}

}  // namespace

LastCommit::LastCommit(const DataDirectory& directory) : directory_(directory) {
  directory_.bulletin().PostEarlierCommit({});
  const std::string line = directory_.ReadNote(kFile);
  Lsn replayed = 0;
  int64_t microseconds = 0;
  if (std::istringstream(line) >> replayed >> microseconds && line == Line(replayed, microseconds))
    mark_ = {replayed, WallTime(microseconds * 1us)};
}

LastCommit::~LastCommit() { Save(); }

Result<std::optional<WallTime>> LastCommit::Note(std::optional<WallTime> time, Lsn replayed,
                                                 Connection& session) {
  if (time == checkpoint_) time.reset();
  if (!time && mark_ && replayed >= mark_->replayed) {
    // Otherwise commits may lie between the mark and where this server began.
    if (TRY(ParseLsn(TRY(session.QueryValue("SELECT redo_lsn FROM pg_control_checkpoint()")))) <=
        mark_->replayed)
      time = mark_->time;
    if (time) directory_.bulletin().PostEarlierCommit(*time);
    if (!time) mark_.reset();
  }
  if (!time && !checkpoint_) {
    // That time is taken before the redo point is, so each commit that had returned lies before that point.
    const Row row = TRY(OnlyRow(
        TRY(session.Query(
            "SELECT redo_lsn, extract(epoch FROM checkpoint_time)::int8 FROM pg_control_checkpoint()")),
        2));
    if (replayed >= TRY(ParseLsn(row[0]))) {
      checkpoint_ = WallTime(TRY(ParseInteger(row[1])) * 1s);
      directory_.bulletin().PostEarlierCommit(*checkpoint_);
    }
  }
  if (time && (!mark_ || mark_->time != *time || mark_->replayed != replayed)) {
    if (mark_ && mark_->time != *time && !unsaved_since_) std::ignore = directory_.WriteNote(kFile, "");
    mark_ = {replayed, *time};
    unsaved_since_ = Now();
  }
  if (unsaved_since_ && Now() - *unsaved_since_ > kQuiet) Save();
  return time;
}

// If it fails, the next server gives the checkpoint's time.
void LastCommit::Save() {
  if (std::exchange(unsaved_since_, std::nullopt) && mark_)
    std::ignore = directory_.WriteNote(kFile, Line(mark_->replayed, mark_->time.time_since_epoch() / 1us));
}

}  // namespace pgdiode
