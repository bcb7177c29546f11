#include <spdlog/spdlog.h>

#include "base/units.h"
#include "cli/history.h"
#include "cli/restore_options.h"
#include "ops/node/child_process.h"
#include "ops/node/config.h"
#include "past/history/keeper.h"
#include "past/history/packing.h"
#include "past/history/start.h"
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

// Each costs a restore. A retention that runs more often and meets new rows each time outruns them.
constexpr int kMostLooksOfAStep = 24;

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

history::WalOfMoment WalOf(const RestorePlan& plan, RestoreSource& source) {
  return {plan.layout, plan.snapshot.start, plan.stop, std::bind_front(&RestoreSource::ReadWal, &source)};
}

class Packer {
 public:
  Packer(const history::Config& config, RestoreSetup setup, history::Keeper::AskSiblings ask_siblings,
         std::stop_token stop)
      : config_(config),
        setup_(std::move(setup)),
        ask_siblings_(std::move(ask_siblings)),
        stop_(std::move(stop)) {}

  // A series that fails holds no other up.
  Result<> Run(bool recounts) {
    for (const history::Series& series : config_.series) {
      auto shelf = history::Shelf::Open(config_, series.name);
      Result<> fits = shelf ? shelf->list().CheckFits(series) : Fail(shelf.error());
      if (fits) fits = UpgradeStart(series, *shelf);
      if (fits) {
        tasks_.push_back({&series, std::move(*shelf)});
      } else {
        NoteFailure(series, fits.error());
      }
    }
    TRY(RecordStarts());
    for (bool has_recounted = false; !stop_.stop_requested();) {
      const auto spans = TRY(TRY(Vault::Open(RealDisk(), setup_.vault_directory, setup_.keys))->Spans());
      const Micros now = history::ToMicros(WallNow());
      std::map<history::Visit, std::vector<Task*>> due;
      for (Task& task : tasks_) {
        const auto visit = task.set_aside ? std::nullopt : NextVisit(task.shelf.list(), spans, now);
        if (visit) due[*visit].push_back(&task);
      }
      if (due.empty() && !spans.empty() && !std::exchange(has_recounted, true)) {
        const VaultSpan& last = spans.back();
        for (Task& task : tasks_) {
          const auto& step = task.shelf.list().step();
          if (!task.set_aside && step && (recounts || IsOfAnEarlierRelease(*step)))
            due[{last.period, std::min(now, history::ToMicros(last.to)), last.to_lsn}].push_back(&task);
        }
      }
      if (due.empty()) return failure_ ? Fail(*failure_) : Result<>();
      const bool is_first =
          std::ranges::any_of(tasks_, [](const Task& task) { return !task.shelf.list().step(); });
      Visit(due.begin()->first, due.begin()->second, spans, now);
      for (Task& task : tasks_) {
        if (!task.look_first) continue;
        Look(task);
        has_recounted = false;
      }
      if (is_first) TRY(RecordStarts());
    }
    return Fail("it was interrupted");
  }

 private:
  struct Task {
    const history::Series* series;
    history::Shelf shelf;
    bool set_aside = false;
    bool reads_the_last = false;  // This run has found that its table can be read at the vault's last moment.
    // See history/last_look.h. These are of the step under way.
    std::optional<Lsn> look_first;
    Lsn last_look = 0;
    int looks = 0;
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

  Result<> RecordStarts() {
    std::optional<history::SiblingsOutlines> siblings;
    for (Task& task : tasks_) {
      const history::List& list = task.shelf.list();
      const history::Start before = list.start().value_or(history::Start{.settled = true});
      if (task.set_aside || !list.step() || before.settled) continue;
      if (!siblings) siblings = ask_siblings_(stop_);
      const history::Start start = Reconsider(before, *task.series, history::Outline::Of(list), *siblings);
      if (start != before) TRY(task.shelf.Put(start));
    }
    return {};
  }

  Result<Server> Restore(const history::Visit& visit, Micros shift) const {
    RestoreTarget target{history::ToTime(visit.time + shift), visit.period};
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

  Result<> Pack(Task& task, const history::Visit& visit, const Server& restored, bool shifted,
                bool is_look = false) const {
    const RestorePlan& plan = restored.pinned.plan;
    history::Moment moment{
        plan.periods.empty() ? visit.period : std::max(visit.period, plan.periods.rbegin()->second),
        plan.stop, history::ToMicros(plan.time)};
    // The time of the last commit may be earlier, and would leave this moment due.
    if (visit.last_position && !shifted) moment = {visit.period, *visit.last_position, visit.time};
    const Instant began = Now();
    Connection session =
        TRY(history::OpenPackingSession(restored.server->private_conninfo(), config_.database, stop_));
    moment.run = plan.run;
    moment.period_name = plan.period_name;
    const Row facts = TRY(session.Query(kLastTransactions)).at(0);
    moment.xid = TRY(ParseInteger(facts[0]));
    moment.last_commit = TRY(ParseInteger(facts[1]));
    using Kind = history::Occasion::Kind;
    history::Occasion occasion{is_look ? Kind::kLook : visit.last_position ? Kind::kBreak : Kind::kMidnight};
    const std::optional<history::Step>& last = task.shelf.list().step();
    if (!is_look && !(shifted && visit.last_position) && task.looks < kMostLooksOfAStep && last &&
        moment.Continues(last->moment))
      occasion.last_look = task.last_look;
    const Result<history::Packed> packed =
        PackStep(session, *task.series, task.shelf, moment, WalOf(plan, *restored.pinned.source), occasion,
                 ShowRows(task.series->name), stop_);
    if (!packed) return Fail(restored.server->vault_failure().value_or(packed.error()));
    if ((task.look_first = packed->look_first)) return {};
    if (!is_look) task.last_look = task.looks = 0;
    const history::Step step = task.shelf.list().step().value_or(history::Step());
    const std::string what =
        fmt::format("read {} rows of the moment {} in {}, and is drafted until {} and closed until {}",
                    packed->rows, FormatExactTime(plan.time), FormatSeconds(Seconds(Now() - began)),
                    history::NameOfTime(step.drafted_until), history::NameOfTime(step.closed_until));
    fmt::print(stderr, "{} {}\n", task.series->name, what);
    return NoteInLogbook(*setup_.logbook, task.series->name, task.shelf.list(), what);
  }

  // The step goes on without a look whose moment cannot be read. A fault of this machine stops the step too.
  void Look(Task& task) {
    const history::Moment last = task.shelf.list().step().value_or(history::Step()).moment;
    task.last_look = std::exchange(task.look_first, std::nullopt).value_or(0);
    ++task.looks;
    const Result<Server> restored = Restore({last.period, last.time, task.last_look}, 0);
    const auto pack = [&](const RestorePlan& plan) {
      return Pack(task, {last.period, std::max(last.time, history::ToMicros(plan.time)), plan.stop},
                  *restored, /*shifted=*/false, /*is_look=*/true);
    };
    const Result<> packed = restored ? pack(restored->pinned.plan) : Fail(restored.error());
    if (packed) return;
    if (restored && !history::IsOfTheMoment(packed.error())) return SetAside(task, packed.error());
    fmt::print(stderr, "{} may lack rows that the plant wrote just before its retention at {}: {}\n",
               task.series->name, FormatLsn(task.last_look), packed.error().message);
  }

  // A fault of this machine or of the settings must not make it pass over a moment, since an operator can
  // mend those and lose nothing. Both would fail the vault's last moment too.
  bool MayPassOver(Task& task, const history::Visit& last) const {
    if (task.reads_the_last || task.shelf.list().size() == 0) return task.reads_the_last;
    const Result<Server> restored = Restore(last, 0);
    if (!restored) return false;
    auto session = history::OpenPackingSession(restored->server->private_conninfo(), config_.database, stop_);
    const auto table = session ? FindTable(*session, *task.series, task.shelf.list(), {.time = last.time})
                               : Fail(session.error());
    return task.reads_the_last = table.has_value();
  }

  Result<> PassOver(Task& task, const history::Visit& visit, const Error& why) const {
    const auto vault = TRY(Vault::Open(RealDisk(), setup_.vault_directory, setup_.keys));
    const Result<RestoreAnswer> answer = vault->Find({visit.last_position.value_or(0), visit.period});
    const RestorePlan* const plan = answer ? std::get_if<RestorePlan>(&*answer) : nullptr;
    const auto source = plan != nullptr ? vault->Pin(*plan) : Fail(why);
    TRY(history::PassOver(*task.series, task.shelf, visit,
                          source ? std::optional(WalOf(*plan, **source)) : std::nullopt, why, stop_));
    const std::string what = "passed over the last moment before a gap or a fork, since " + why.message;
    fmt::print(stderr, "{} {}\n", task.series->name, what);
    return NoteInLogbook(*setup_.logbook, task.series->name, task.shelf.list(), what);
  }

  struct Outcome {
    Error first_error;
    bool packed = false;  // At another moment.
  };
  // Tries moments ever further from the visit's, up to `reach`, which is negative for earlier ones. The
  // result lacks the tasks that were packed at the first, and those that it has set aside.
  std::map<Task*, Outcome> TryNear(const history::Visit& visit, std::vector<Task*> tasks, Micros reach,
                                   const history::Visit& last) {
    const Micros day = tasks[0]->series->day;
    std::map<Task*, Outcome> outcomes;
    for (Micros away = 0; !tasks.empty() && !stop_.stop_requested();) {
      const Micros shift = reach < 0 ? -away : away;
      const Result<Server> restored = Restore(visit, shift);
      std::erase_if(tasks, [&](Task* task) {
        const auto& step = task->shelf.list().step();
        if (shift < 0 && step && visit.time + shift <= step->moment.time) return true;
        const Result<> packed = restored ? Pack(*task, visit, *restored, away > 0) : Fail(restored.error());
        if (packed && away > 0) outcomes[task].packed = true;
        if (packed) return true;
        outcomes.try_emplace(task, Outcome{packed.error()});
        const bool is_brief = restored ? packed.error().code == history::kLocked : away * kShiftGrowth < day;
        if (is_brief || ((!restored || history::IsOfTheMoment(packed.error())) && MayPassOver(*task, last)))
          return false;
        outcomes.erase(task);
        return SetAside(*task, packed.error()), true;
      });
      if (away == std::abs(reach)) break;
      away = std::min(std::clamp(away * kShiftGrowth, day / kFirstShiftsInADay, away + day), std::abs(reach));
    }
    return outcomes;
  }

  // NOLINTNEXTLINE(misc-no-recursion): once at most
  void Visit(const history::Visit& visit, const std::vector<Task*>& tasks,
             const std::vector<VaultSpan>& spans, Micros now) {
    const auto end_of = [&](const VaultSpan& span) {
      return history::Visit{span.period, std::min(now, history::ToMicros(span.to)), span.to_lsn};
    };
    const history::Visit last = end_of(spans.back());
    const auto span = std::find_if(spans.begin(), spans.end() - 1, [&](const VaultSpan& any) {
      return visit.last_position ? end_of(any) == visit
                                 : any.period == visit.period && history::ToMicros(any.from) <= visit.time &&
                                       visit.time <= end_of(any).time;
    });
    const bool breaks_off = span != spans.end() - 1;
    const Micros reach =
        visit.last_position ? -tasks[0]->series->day : std::max<Micros>(end_of(*span).time - visit.time, 0);
    std::vector<Task*> unpacked;
    for (auto& [task, outcome] : TryNear(visit, tasks, reach, last)) {
      const Error& error = outcome.first_error;
      if (stop_.stop_requested() || (outcome.packed && !(visit.last_position && breaks_off))) continue;
      if (!breaks_off) {
        task->set_aside = true;
        // It will be tried again when the vault has a later moment.
        if (error.code != history::kLocked || visit.last_position) NoteFailure(*task->series, error);
      } else if (!task->shelf.list().step()) {
        Visit({last.period, last.time}, {task}, spans, now);
      } else if (!visit.last_position) {
        unpacked.push_back(task);
      } else if (const Result<> passed =
                     MayPassOver(*task, last) ? PassOver(*task, visit, error) : Fail(error);
                 !passed) {
        SetAside(*task, passed.error());
      }
    }
    if (!unpacked.empty()) Visit(end_of(*span), unpacked, spans, now);
  }

  void SetAside(Task& task, const Error& error) {
    task.set_aside = true;
    NoteFailure(*task.series, error);
  }

  const history::Config& config_;
  const RestoreSetup setup_;
  const history::Keeper::AskSiblings ask_siblings_;
  const std::stop_token stop_;
  std::vector<Task> tasks_;
  std::optional<Error> failure_;
};

}  // namespace

Result<> PackHistory(const Path& config_file, bool now) {
  YieldToTheMirror();
  const std::stop_token stop = StopOnSignal();
  TRY(ChildProcess::AttendNode(config_file));
  const history::Config config = TRY(LoadHistory(config_file));
  const MirrorConfig mirror = TRY(LoadMirrorConfig(config_file));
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
    return Packer(config, std::move(setup),
                  std::bind_front(history::AskSiblings, mirror.siblings, mirror.keys.channel), either)
        .Run(now);
  });
}

}  // namespace pgdiode
