#include "sender/node/sender_node.h"

#include <sstream>

#include "base/reserved_core.h"
#include "base/thread_priority.h"
#include "base/units.h"
#include "primary/failover/find_primary.h"
#include "primary/plant_checks.h"
#include "sender/node/copy_runner.h"
#include "sender/node/cpu_watch.h"
#include "sender/node/escort.h"
#include "sender/node/outflow.h"
#include "sender/node/urgent_threads.h"
#include "sender/overload.h"

namespace pgdiode {
namespace {

constexpr Duration kRetry = 500ms;
constexpr Duration kLookInterval = 100ms;
constexpr Duration kIntervalForCpu = 120ms;  // With a burst of the standard link, lag stays under 500 ms.
// At peak it frees tens of megabytes that it soon needs again, and each return of them costs page faults.
constexpr Duration kSpareMemoryKept = 3s;
// From this many on, their threads can crowd out the link's, and the busiest log's.
constexpr size_t kManyHistorians = 16;

// Null in a sender of few historians. The first call must come from a thread that is not an ordinary one.
UrgentThreads* SharedUrgentThreads() {
  constexpr size_t kThreads = 3;  // With the packers they could starve repair, if they were many.
  if (ordinary_niceness == 0) return nullptr;
  SharedPackers();
  static UrgentThreads threads(kThreads);
  return &threads;
}

class PrimarySource final : public LogSource {
 public:
  explicit PrimarySource(Primary primary) : primary_(std::move(primary)) {}

  const WalLayout& layout() const override { return primary_.layout(); }
  Timeline timeline() const override { return primary_.timeline(); }
  Lsn flushed() const override { return primary_.flushed(); }
  uint64_t life() const override { return primary_.life(); }
  WallTime clock_origin() const override { return primary_.clock_origin(); }
  Result<Slot> EnsureSlot() override { return primary_.EnsureSlot(); }
  Result<std::string> History(Timeline timeline) override { return primary_.History(timeline); }
  Result<bool> HasWal(Timeline timeline, Lsn start) override { return primary_.HasWal(timeline, start); }
  Result<> ProveInService() override { return primary_.ProveInService(); }
  Result<> StartStreaming(Timeline timeline, Lsn start) override {
    return primary_.StartStreaming(timeline, start);
  }
  Result<StreamEvent> Read(Instant deadline) override { return primary_.Read(deadline); }
  std::function<void()> Interrupter() const override { return primary_.Interrupter(); }
  Result<StreamEvent> Pause(Instant deadline) override { return primary_.Pause(deadline); }
  void Keep(Lsn lsn) override { primary_.Keep(lsn); }
  void KeepForRepair(std::optional<Lsn> lsn) override { primary_.KeepForRepair(lsn); }
  RepairSlot::State repair_slot() const override { return primary_.repair_slot(); }
  Result<> NoteMover(uint64_t run) override { return primary_.NoteMover(run); }
  Instant heard() const override { return primary_.heard(); }

 private:
  Primary primary_;
};

class SenderNode final : public Node {
 public:
  SenderNode(SenderConfig config, ConnectLog connect, Outflow& outflow, CpuWatch& cpu,
             std::unique_ptr<Sender> sender)
      : config_(std::move(config)),
        connect_(std::move(connect)),
        outflow_(outflow),
        cpu_(cpu),
        sender_(std::move(sender)) {
    if (!config_.primary.partner_slot.empty()) duty_.emplace(*sender_, outflow_.link(), Now());
    outflow_.link().Attach(sender_->transmitter());
    announcing_.emplace(Sender::kTick, [this] { Announce(); });
    log_thread_ = StartThread("log", [this](const std::stop_token& stop) { ShipLog(stop); });
    // All of these look for work beside each beacon, which costs no wake-up of its own.
    copying_.emplace(TakeCopies(*sender_, config_.primary.conninfo, server_, config_.backup,
                                config_.settings.budget, desk_));
    backfilling_.emplace(std::bind_front(&SenderNode::ShipBackfill, this));
    static_assert(Sender::kTick <= Transmitter::kLongestRest);
    repairing_.emplace([this](const std::stop_token&) {
      const Instant now = Now();
      const Cpu cpu = cpu_.is_short(now) ? Cpu::kShort : cpu_.is_scarce(now) ? Cpu::kScarce : Cpu::kAmple;
      const Instant next = sender_->transmitter().Prepare(now, cpu);
      return std::min(next, Task::NextPeriod(Sender::kTick));
    });
    maintaining_.emplace(Sender::kTick, [this] { Maintain(); });
  }

  ~SenderNode() override { outflow_.link().Detach(sender_->transmitter()); }

  Json Status() override {
    const Beacon beacon = sender_->Describe(Now(), WallNow());
    const Transmitter::Counters counters = sender_->transmitter().counters();
    const uint64_t backlog = sender_->transmitter().progress(Lane::kLog).queued;
    Health health{State::kLive, "", beacon.trouble};
    const Duty::Role role = duty_ ? duty_->role(Now()) : Duty::Role::kWorking;
    if (!beacon.plant || role == Duty::Role::kCutOff) {
      health = beacon.trouble.empty() ? Health{State::kStarting, "start", "connecting to the primary"}
                                      : Health{State::kStale, "plant_down", beacon.trouble};
    } else if (!HearsPrimary(beacon)) {
      health = {State::kStale, "plant_down",
                beacon.trouble.empty() ? "the primary is silent" : beacon.trouble};
    } else if (beacon.doubt.id != 0 && two_writable_) {
      health = {State::kStale, kTwoPlantsCause, ""};
    } else if (role == Duty::Role::kSpare) {
      health = duty_->unfitness().value_or(Health{State::kSpare, "", beacon.trouble});
    } else if (const auto way = outflow_.WayOut(); !way) {
      health = {State::kStale, "silence", way.error().Text()};
    } else if (sender_->log().waiting()) {
      health = {State::kCatchingUp, "backlog", "WAL waits for the link, in the spool and in the slot"};
    } else if (static_cast<double>(backlog) > config_.settings.budget.bytes_per_second) {
      health = {State::kCatchingUp, "backlog", "more than a second of WAL waits for the link"};
    }
    if (beacon.plant && beacon.doubt.id != 0)
      health.reason =
          DoubtTrouble(beacon.doubt.text).Text() + (health.reason.empty() ? "" : "; ") + health.reason;
    Json status = StatusOf(config_.keys, health);
    status["plant"] = ToJson(beacon);
    const Ledger ledger = sender_->ledger();
    if (role != Duty::Role::kSpare) {
      if (beacon.copy.owed) status["owed"].push_back("base_copy");
      if (ledger.backfill) status["owed"].push_back("backfill");
    }
    if (!ledger.last_break.empty()) {
      status["last_break"] = {{"time", FormatTime(ledger.last_break_time)}, {"reason", ledger.last_break}};
    }
    const size_t copies = config_.to.size();
    status["link"] = {{"packets", counters.packets * copies},
                      {"wire_bytes", counters.wire_bytes * copies},
                      {"live_bytes", counters.live_bytes * copies},
                      {"repair_bytes", counters.repair_bytes * copies},
                      {"copy_bytes", counters.copy_bytes * copies},
                      {"backlog_bytes", backlog},
                      {"copy_repair_bytes", counters.copy_repair_bytes * copies},
                      {"send_errors", outflow_.send_errors()}};
    status["load"] = {{"overloaded", overloaded_.load()},
                      {"stolen_cpu_ratio", cpu_.stolen()},
                      {"uncut_seconds", Seconds(sender_->log().uncut(Now()))},
                      {"unsent_seconds", Seconds(sender_->transmitter().waited(Now()))},
                      {"slowest_pass_seconds", Seconds(outflow_.slowest_pass())}};
    status["spool"] = {{"bytes", beacon.spool_bytes},
                       {"quota_bytes", config_.settings.quota},
                       {"damage", sender_->yard().spool.damage()}};
    return status;
  }

  Result<> Act(const std::string& command) override {
    std::istringstream words(command);
    std::string verb;
    Lsn from = 0;
    Lsn to = 0;
    words >> verb >> from >> to;
    if (verb == kCopyCommand) {
      if (from == 0) finder_.AllowGoingBack();
      duty_ ? duty_->RequestCopy(from) : sender_->RequestCopy(from);
      return StoreCommand([this] { return sender_->Save(); });
    }
    if (duty_ && duty_->role(Now()) == Duty::Role::kSpare)
      return Fail("this sender is the spare, and sends nothing", "run this on the sender that works");
    if (verb == kResendCommand) sender_->Resend(Interval(from, to));
    return {};
  }

  void Export(GivenCommand command) override { desk_.Admit(*sender_, std::move(command)); }

  std::optional<Error> Fatal() override { return fatal_.Get(); }

 private:
  void Announce() {
    // In this order, so that a pause in between cannot date a beacon after its lease.
    const WallTime wall = WallNow();
    const BootInfo boot = BootOfSender(config_.to);
    duty_ ? duty_->Announce(Now(), wall, boot) : sender_->Announce(Now(), wall, boot);
    const Result<> way = outflow_.WayOut();
    sender_->troubles().Note("link", way ? outflow_.Outcome() : way);
    if (duty_) duty_->NoteWayOut(way);
    JudgeLoad(Now());
  }

  // A partner goes by what this sender has synced.
  void Maintain() {
    if (duty_ || !sender_->IsQuiet(Now())) sender_->Maintain(Now());
    const RunId run = sender_->yard().board.With([](const Board& board) { return board.log_run; });
    if (sender_->transmitter().Broken(run)) InterruptLog();
  }

  void JudgeLoad(Instant now) {
    cpu_.Tend(now);
    config_.settings.pool->Shrink(now);
    const Duration for_core = core_wait_.lately(now) ? sender_->log().uncut(now) : 0s;
    const Duration for_link_thread = outflow_.link().starved() ? sender_->transmitter().waited(now) : 0s;
    overloaded_ = overload_.Note(for_core + for_link_thread, now);
    const Error overload{"the sender is short of CPU, and WAL waits for it for over a second",
                         "give it more cores or fewer historians, and see whether a host steals its CPU"};
    sender_->troubles().Set("overload", overloaded_ ? overload.Text() : "");
  }

  uint64_t Term() const { return duty_ ? duty_->terms().count() : 0; }

  void ShipLog(const std::stop_token& stop) {
    BecomeOrdinaryThread();
    LogShipper& log = sender_->log();
    while (!stop.stop_requested()) {
      const uint64_t term = Term();
      const WallTime last_break = sender_->ledger().last_break_time;
      const Error cause = Stream(stop).error();
      const Error error = log.Detach(cause, Now(), WallNow());
      if (const Ledger ledger = sender_->ledger(); ledger.last_break_time != last_break)
        config_.logbook->Note("break", ledger.last_break);
      if (!stop.stop_requested() && term == Term()) sender_->NoteError("primary", error);
      sender_->troubles().Set("failover", "");
      if (error.code == kUnconfirmed) escort_->Doubt();
      // A sender that has shipped before must stay up to repair that, and to say what is wrong.
      if (error.code == kUnsafe && sender_->yard().spool.bytes() == 0) fatal_.Set(error);
      if (error.code == LogShipper::kRetry) continue;
      duty_ ? duty_->terms().Wait(term, Now() + kRetry, stop) : void(Sleep(kRetry, stop));
    }
  }

  Instant ShipBackfill(const std::stop_token& stop) {
    const auto connect = [&] { return ConnectForOldWal(config_.primary.conninfo, server_.Get(), stop); };
    const Result<Instant> next = sender_->backfill().Step(connect, Now(), WallNow());
    if (next) {
      if (!sender_->backfill().failing()) sender_->troubles().Set("backfill", "");
      return *next == Instant::max() ? Task::NextPeriod(Sender::kTick) : *next;
    }
    // The two share a WAL sender if the plant has no other.
    const bool waits_for_copy =
        next.error().code == kNoWalSender &&
        sender_->yard().board.With([](const Board& board) { return board.copy.run != 0; });
    if (!stop.stop_requested() && !waits_for_copy) sender_->NoteError("backfill", next.error());
    return Now() + 2 * kRetry;
  }

  Result<std::unique_ptr<LogSource>> Connect(const std::stop_token& stop) {
    PrimaryConfig primary = config_.primary;
    if (connect_) return connect_(primary, stop);
    TRY(CheckSlotName(primary.slot));
    const Result<ServerLife> found = finder_.Find(sender_->ledger().shipped(), stop);
    NoteFindings();
    primary.server = TRY(found);
    primary.has_shipped = sender_->yard().spool.bytes() > 0;
    primary.on_reload = [this] {
      NoteReload(*sender_);
      reloaded_ = true;
    };
    Result<Primary> connected = Primary::Connect(primary, stop);
    if (primary.server != server_.Get()) {
      escort_.emplace(*sender_, duty_ ? &*duty_ : nullptr, primary, [this] { InterruptLog(); });
      server_.Set(primary.server);
    }
    if (escort_) escort_->TakeUnsafe();
    Primary source = TRY(std::move(connected));
    const Path& data_dir = config_.settings.data_dir;
    const SlotOwner owner = SlotOwner::Load(RealDisk(), data_dir, sender_->yard().signer.ids());
    std::ignore = owner.Save(RealDisk(),
                             data_dir);  // The next connection tries again, and Maintain() reports the disk.
    source.SetSlotOwner(owner);
    return std::make_unique<PrimarySource>(std::move(source));
  }

  void NoteFindings() {
    two_writable_ = finder_.two_writable();
    sender_->NoteFindings(finder_);
  }

  // Returns when to review again.
  Instant ReviewPrimary(Guarded<Result<>>& verdict, const std::stop_token& stop) {
    const Instant began = Now();
    const Result<> reviewed = finder_.Review(sender_->ledger().shipped(), stop,
                                             std::bind_front(&Sender::NoteSuspicion, sender_.get()));
    verdict.Set(reviewed);
    if (!reviewed) return InterruptLog(), Instant::max();
    NoteFindings();
    if (two_writable_) return Now() + PrimaryFinder::kReviewInterval;
    return std::min(began + PrimaryFinder::kReviewInterval, Task::NextPeriod(PrimaryFinder::kReviewInterval));
  }

  // While any log is short of CPU, all make fewer and larger frames.
  void SpareCpu(const std::stop_token& stop) {
    const Instant now = Now();
    sender_->log().SetLeastInterval(cpu_.was_short(now) ? kIntervalForCpu : 0s);
    if (const auto until = sender_->log().BeginNap(now)) Sleep(*until - now, stop);
  }

  void InterruptLog() { interrupt_log_.Get()(); }

  // A lone log that streams is interrupted for all that it must heed. A change of duty, and room for a log
  // that waits, come with no event.
  Duration LongestRead() const { return duty_ || sender_->log().waiting() ? kLookInterval : 1s; }

  // Returns only with an error.
  Result<> Stream(const std::stop_token& stop) {
    LogShipper& log = sender_->log();
    const std::unique_ptr<LogSource> source = TRY(Connect(stop));
    if (duty_ && duty_->role(Now()) == Duty::Role::kCutOff) {
      TRY(source->EnsureSlot());  // A standby that was promoted must keep its WAL meanwhile.
      return Fail(Error{});
    }
    interrupt_log_.Set(source->Interrupter());
    Guarded<Result<>> verdict;
    const Task reviewing([&](const std::stop_token& ended) { return ReviewPrimary(verdict, ended); });
    TRY(log.Attach(*source, WallNow(), &SharedPackers()));
    bool reported = false;
    const auto uncut = [&] { return log.waiting() ? 0s : log.uncut(Now()); };
    const auto step = [&]() -> Result<> {
      if (sender_->transmitter().historians() >= kManyHistorians) SpareCpu(stop);
      const StreamEvent event = TRY(log.Read(*source, std::min(log.deadline(), Now() + LongestRead())));
      TRY(verdict.Get());
      const uint64_t news = log.news().count();
      TRY(log.Take(*source, event, Now(), WallNow()));
      if (log.news().count() != news) announcing_->Wake();
      if (const Instant now = Now(); core_wait_.Note(uncut(), now)) cpu_.NoteShortage(now);
      if (escort_) escort_->NoteLog();
      if (reloaded_.exchange(false) && escort_) escort_->PollNow();
      if (event.shutting_down && escort_) escort_->NoteShutdown();
      if (const auto unsafe = escort_ ? escort_->TakeUnsafe() : std::nullopt) return Fail(*unsafe);
      if (stop.stop_requested()) return Fail("stopping");
      if (!reported && log.streaming()) {
        sender_->troubles().Set("primary", "");
        reported = true;
      }
      return {};
    };
    if (urgent_threads_) return urgent_threads_->Repeat(step, uncut);
    while (true) TRY(step());
  }

  const SenderConfig config_;
  const ConnectLog connect_;
  Outflow& outflow_;
  CpuWatch& cpu_;
  const std::unique_ptr<Sender> sender_;
  std::optional<Duty> duty_;    // Only if it has a partner.
  Guarded<ServerLife> server_;  // The one that the log comes from. The board has no other's inventory.
  PrimaryFinder finder_{config_.primary, sender_->ledger().contest};
  std::atomic<bool> two_writable_ = false;
  Guarded<std::function<void()>> interrupt_log_{[] {}};
  std::optional<Escort> escort_;
  std::atomic<bool> reloaded_ = false;  // The mirrors grow older until the escort has read the new settings.
  UrgentThreads* const urgent_threads_ = SharedUrgentThreads();
  CoreWait core_wait_;
  Overload overload_;
  std::atomic<bool> overloaded_ = false;
  Guarded<std::optional<Error>> fatal_;
  CourierDesk desk_;
  std::optional<Task> announcing_;
  std::optional<Task> repairing_;
  std::optional<Task> maintaining_;
  std::jthread log_thread_;
  std::optional<Task> copying_;
  std::optional<Task> backfilling_;
};

// Each plant would choose its sender by itself, and so both machines could use the whole fibre.
Result<> CheckSpare(const Path& file, const SenderConfig& config, size_t historians) {
  if (historians == 1 || config.primary.partner_slot.empty()) return {};
  return Fail(
      fmt::format("{}: a sender for several historians cannot have a spare", file.string()),
      "remove primary.partner_slot, or give this historian a process and a share of the rate of its own");
}

}  // namespace

Result<> CheckAgreement(const std::vector<Path>& files) {
  Outflows trial;
  for (const Path& file : files) {
    const auto config = LoadSenderConfig(file);
    if (!config) continue;
    if (const auto found = trial.For(file, *config); !found && found.error().code == Outflows::kDisagreement)
      return Fail(found.error());
  }
  return {};
}

Result<> CheckSharing(const std::vector<Path>& files) {
  for (const Path& file : files) {
    if (const auto config = LoadSenderConfig(file)) TRY(CheckSpare(file, *config, files.size()));
  }
  return CheckAgreement(files);
}

Result<> RunSenders(const std::vector<Path>& paths, const ConnectLog& connect) {
  const std::vector<Path> first_files = TRY(ListConfigFiles(paths));
  TRY(CheckAgreement(first_files));
  std::atomic<size_t> historians = first_files.size();
  if (historians >= kManyHistorians) {
    ReserveCore();
    LowerOrdinaryThreads();
  }
  Outflows outflows;
  CpuWatch cpu;
  const auto pool = std::make_shared<SymbolPool>();
  const Loader load = [&](const Path& file) -> Result<Launch> {
    SenderConfig config = TRY(LoadSenderConfig(file));
    config.settings.budget.historians = historians;
    config.settings.pool = pool;
    TRY(CheckSpare(file, config, historians));
    return Launch{config, [&, file, config]() -> Result<std::unique_ptr<Node>> {
                    Outflow& outflow = *TRY(outflows.For(file, config));
                    auto sender = TRY(Sender::Open(RealDisk(), config.settings, *config.keys.link,
                                                   *config.keys.signer, RandomNumber, Now()));
                    // Mirrors depend on a sender that has shipped before.
                    const Result<> named = CheckMachine(ThisBoot().machine, config.to);
                    if (!named && sender->yard().spool.bytes() == 0) return Fail(named.error());
                    sender->troubles().Note("machine", named);
                    TRY(sender->yard().spool.KeepDigests(config.settings.data_dir));
                    return std::make_unique<SenderNode>(config, connect, outflow, cpu, std::move(sender));
                  }};
  };
  const auto admit = [&](const std::vector<Path>& files) -> Result<> {
    TRY(CheckSharing(files));
    historians = files.size();
    return {};
  };
  return RunNodes(paths, load, {kSpareMemoryKept, admit, std::bind_front(&Outflows::Release, &outflows)});
}

}  // namespace pgdiode
