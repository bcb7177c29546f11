#include <spdlog/spdlog.h>

#include "base/units.h"
#include "cli/history.h"
#include "cli/restore_options.h"
#include "past/history/packing.h"
#include "past/moments/target.h"
#include "past/restore/server_limits.h"
#include "standby/process/disk_reserve.h"

namespace pgdiode {
namespace {

using history::Micros;

constexpr uint64_t kBuffersMb = 128;  // Each page is read about once.
// A transaction may have had a table or a catalog locked at midnight, as one that drops partitions does. Then
// a moment five minutes away is tried, and next four times as far each time, but no day is passed over.
constexpr Micros kFirstShiftsInADay = 288;
constexpr Micros kShiftGrowth = 4;

constexpr const char* kLastTransactions = R"(
  SELECT pg_snapshot_xmax(pg_current_snapshot()),
    coalesce(extract(epoch FROM pg_last_xact_replay_timestamp()) * 1e6, 0)::int8)";

history::OnPackingProgress ShowRows(const std::string& name) {
  return [name, next = Now() + 10s](uint64_t rows, uint64_t all_rows) mutable {
    if (Now() < next) return;
    next = Now() + 10s;
    fmt::print(stderr, "{}: packed {} of {} rows\n", name, rows, all_rows);
  };
}

// Stops the work before its pages and sorts fill a disk that the mirror shares.
Result<> SparingTheDisk(const Path& directory, const std::stop_token& stop,
                        const std::function<Result<>(const std::stop_token&)>& work) {
  std::stop_source either;
  const std::stop_callback on_stop(stop, [&] { either.request_stop(); });
  Threads watch;
  watch.Every("disk-watch", 100ms, [&] {
    std::error_code unknown;
    const std::filesystem::space_info disk = std::filesystem::space(directory, unknown);
    if (!unknown && disk.available < 2 * DiskReserve(disk.capacity)) either.request_stop();
  });
  Result<> done = work(either.get_token());
  if (done || stop.stop_requested() || !either.stop_requested()) return done;
  return Fail(directory.string() + " is nearly full", "free that disk, or make this a link to a larger one");
}

class Packer {
 public:
  Packer(const history::Config& config, RestoreSetup setup, std::stop_token stop)
      : config_(config), setup_(std::move(setup)), stop_(std::move(stop)) {}

  // A series that fails holds no other up.
  Result<> Run(bool recounts) {
    for (const history::Series& series : config_.series) {
      auto shelf = history::Shelf::Open(config_, series.name);
      if (const Result<> fits = shelf ? shelf->list().CheckFits(series) : Fail(shelf.error()); fits) {
        tasks_.push_back({&series, std::move(*shelf)});
      } else {
        NoteFailure(series, fits.error());
      }
    }
    while (!stop_.stop_requested()) {
      const auto spans = TRY(TRY(Vault::Open(RealDisk(), setup_.vault_directory, setup_.keys))->Spans());
      const Micros now = history::ToMicros(WallNow());
      std::map<history::Visit, std::vector<Task*>> due;
      for (Task& task : tasks_) {
        const auto visit = task.set_aside ? std::nullopt : NextVisit(task.shelf.list(), spans, now);
        if (visit) due[*visit].push_back(&task);
      }
      if (due.empty() && !spans.empty() && std::exchange(recounts, false)) {
        const VaultSpan& last = spans.back();
        for (Task& task : tasks_) {
          if (!task.set_aside && task.shelf.list().step())
            due[{last.period, std::min(now, history::ToMicros(last.to)), last.to_lsn}].push_back(&task);
        }
      }
      if (due.empty()) return failure_ ? Fail(*failure_) : Result<>();
      Visit(due.begin()->first, due.begin()->second, std::min(now, history::ToMicros(spans.back().to)));
    }
    return Fail("it was interrupted");
  }

 private:
  struct Task {
    const history::Series* series;
    history::Shelf shelf;
    bool set_aside = false;
  };
  struct Server {
    PinnedMoment pinned;
    std::unique_ptr<PastServer> server;
  };

  void NoteFailure(const history::Series& series, const Error& error) {
    const Error named{fmt::format("cannot keep {}: {}", series.name, error.message), error.hint};
    if (failure_) fmt::print(stderr, "{}\n", named.Text());
    if (!failure_) failure_ = named;
  }

  Result<Server> Restore(const history::Visit& visit, Micros shift) const {
    RestoreTarget target{history::ToTime(visit.time + shift), shift > 0 ? 0 : visit.period};
    if (visit.last_position && shift == 0) target.at = *visit.last_position;
    // The second around a reload, and a time that the plant's clock showed twice, cannot be restored.
    const RestoreAnswer answer =
        TRY(TRY(Vault::Open(RealDisk(), setup_.vault_directory, setup_.keys))->Find(target));
    if (const auto* refusal = std::get_if<RestoreRefusal>(&answer);
        refusal && refusal->after && !visit.last_position && *refusal->after > history::ToTime(visit.time) &&
        *refusal->after <= WallNow())
      target.at = *refusal->after;
    Server restored{TRY(PinMoment(setup_.vault_directory, setup_.keys, target, Trust::kProven, setup_.server,
                                  ShowProgress("Writing the database before the gap"), stop_))};
    restored.server = TRY(restored.pinned.Serve(setup_.server, ShowProgress("Replaying WAL"), stop_));
    return restored;
  }

  Result<> Pack(Task& task, const history::Visit& visit, const Server& restored) const {
    const RestorePlan& plan = restored.pinned.plan;
    history::Moment moment{
        plan.periods.empty() ? visit.period : std::max(visit.period, plan.periods.rbegin()->second),
        plan.stop, history::ToMicros(plan.time)};
    // One that stands in for the last before a break must not leave that one due.
    if (visit.last_position) moment = {visit.period, *visit.last_position, visit.time};
    const Instant began = Now();
    Connection session =
        TRY(history::OpenPackingSession(restored.server->private_conninfo(), config_.database, stop_));
    moment.run = plan.run;
    moment.period_name = plan.period_name;
    const Row facts = TRY(session.Query(kLastTransactions)).at(0);
    moment.xid = TRY(ParseInteger(facts[0]));
    moment.last_commit = TRY(ParseInteger(facts[1]));
    const Result<uint64_t> rows =
        PackStep(session, *task.series, task.shelf, moment, visit.last_position.has_value(),
                 ShowRows(task.series->name), stop_);
    if (!rows) return Fail(restored.server->vault_failure().value_or(rows.error()));
    const history::Step step = task.shelf.list().step().value_or(history::Step());
    const std::string what =
        fmt::format("read {} rows of the moment {} in {}, and is drafted until {} and closed until {}", *rows,
                    FormatExactTime(plan.time), FormatSeconds(Seconds(Now() - began)),
                    history::NameOfTime(step.drafted_until), history::NameOfTime(step.closed_until));
    fmt::print(stderr, "{} {}\n", task.series->name, what);
    return NoteInLogbook(*setup_.logbook, task.series->name, task.shelf.list(), what);
  }

  // Whether the plant has mended its table by that time.
  bool FitsAt(Micros time, const Task& task) const {
    if (!task.shelf.list().step()) return false;
    const Result<Server> restored = Restore({.time = time}, 0);
    if (!restored) return false;
    auto session = history::OpenPackingSession(restored->server->private_conninfo(), config_.database, stop_);
    return session && FindTable(*session, *task.series, task.shelf.list(), {.time = time});
  }

  // The vault ends at `until`.
  void Visit(const history::Visit& visit, std::vector<Task*> tasks, Micros until) {
    const Micros day = tasks[0]->series->day;
    std::map<Task*, Error> errors;
    for (Micros away = 0; !tasks.empty() && !stop_.stop_requested();
         away = std::clamp(away * kShiftGrowth, day / kFirstShiftsInADay, away + day)) {
      if (visit.last_position ? away > day : away > 0 && visit.time + away > until) break;
      const Result<Server> restored = Restore(visit, visit.last_position ? -away : away);
      std::erase_if(tasks, [&](Task* task) {
        const Result<> packed = restored ? Pack(*task, visit, *restored) : Fail(restored.error());
        if (packed) return errors.erase(task), true;
        errors.insert_or_assign(task, packed.error());
        // A fault of this machine's must not make it pass over a day.
        if (!restored) return away * kShiftGrowth >= day;
        // Nor must wrong settings, which an operator can mend and lose nothing.
        if (packed.error().code == history::kMisfit) return away == 0 && !FitsAt(until, *task);
        return packed.error().code != history::kLocked;
      });
    }
    for (const auto& [task, error] : errors) {
      task->set_aside = true;
      // It will be tried again when the vault has a later moment.
      if (error.code != history::kLocked || visit.last_position) NoteFailure(*task->series, error);
    }
  }

  const history::Config& config_;
  const RestoreSetup setup_;
  const std::stop_token stop_;
  std::vector<Task> tasks_;
  std::optional<Error> failure_;
};

}  // namespace

Result<> PackHistory(const Path& config_file, bool now) {
  YieldToTheMirror();
  const std::stop_token stop = StopOnSignal();
  const history::Config config = TRY(LoadHistory(config_file));
  RestoreSetup setup = TRY(LoadRestoreSetup(config_file));
  if (!setup.logbook)
    return Fail("the mirror's data_dir is not on this machine", "run this beside the mirror");
  const auto lock = TRY(AwaitHistoryLock(config, stop));
  // The server has pages of all tables, and a crash leaves them. So they lie outside the history's directory,
  // into which readers are let. 0.6.0 had them within it.
  TRY(RealDisk().Remove(config.directory / history::kRecords / "_work"));
  setup.server.work_dir /= "history.work";
  TRY(RealDisk().MakeDirectories(setup.server.work_dir));
  // It compares the files with the rows of a table that was rewritten.
  setup.server.standby.settings.merge(config.StandbySettings());
  setup.server.standby.history = absolute(config.directory).lexically_normal();
  setup.server.standby.shared_buffers_mb =
      std::min<uint64_t>(setup.server.standby.shared_buffers_mb, kBuffersMb);
  const Path work_dir = setup.server.work_dir;
  return SparingTheDisk(work_dir, stop, [&](const std::stop_token& either) {
    return Packer(config, std::move(setup), either).Run(now);
  });
}

}  // namespace pgdiode
