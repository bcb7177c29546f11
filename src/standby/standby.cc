#include "standby/standby.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <cstring>

#include "base/crypto/secret.h"
#include "instance/supervisor.h"
#include "pagestore/take_in.h"
#include "standby/access/settings_choice.h"
#include "standby/file_verifier.h"
#include "standby/past_standby.h"
#include "standby/process/libraries.h"
#include "standby/process/orphan.h"
#include "standby/process/programs.h"
#include "standby/process/running_standby.h"
#include "standby/process/sandbox.h"
#include "standby/readers/fitness.h"
#include "standby/running_server.h"

namespace pgdiode {
namespace {

constexpr Duration kFirstStateWithin = 1s;

Lsn WaypointDistance(const StandbyConfig& config, int version) {
  // Waypoints cut the time after a crash from minutes to seconds. They are off for a newer PostgreSQL, since
  // one change to its redo functions could make them wrong. Raise this once scripts/soak-restarts has passed
  // with it. See journal/waypoints.md.
  constexpr int kNewestSoakedMajor = 18;
  return version / 10000 <= kNewestSoakedMajor ? config.waypoint_mb << 20 : 0;
}

// The shell of the Supervisor and the AdmissionPolicy: it starts, opens and stops postmasters as they decide.
class SupervisedStandby final : public Standby {
 public:
  SupervisedStandby(StandbyConfig config, DataDirectory directory, int version, const Inventory& inventory,
                    WalFeed& feed)
      : config_(std::move(config)),
        directory_(std::move(directory)),
        own_feed_(feed),
        shared_(Shared(inventory, directory_.ReadNote(kSuperuserNote))),
        verifier_(
            {directory_.path(), config_.layout, version, config_.scrub_within, config_.peers,
             WaypointDistance(config_, version)},
            feed, [this] { EndServer(); }, directory_.past()),
        thread_(StartThread("standby", [this](const std::stop_token& stop) { Run(stop); })) {}

  StandbyStatus Status() const override {
    const Shared shared = shared_.Get();  // First, so that the status is no older.
    StandbyStatus status = status_.Get();
    verifier_.Describe(status);
    status.adopting = shared.adopted != shared.orders.inventory;
    // Our own question to a frozen server takes longer to time out than this may take to show.
    if (!status.stuck && Now() - reported_.load() > RunningServer::kLongRound) {
      if (shared.server && IsStopped(shared.server->pid())) {
        status.stuck = {"the standby has been stopped by a signal", "send its processes SIGCONT"};
        status.open = false;
      }
    }
    return status;
  }

  AdmissionPolicy::Clearance Admit(const AdmissionPolicy::History& history) override {
    return admission_.With([&](AdmissionPolicy& policy) {
      AdmissionPolicy::Clearance clearance = policy.Decide(history);
      if (clearance.new_target) wake_.Notify();
      return clearance;
    });
  }

  void Publish(std::string state, std::string reason, Instant expiry) override {
    directory_.bulletin().RenewReadersLease();
    directory_.bulletin().PostState(state, reason, expiry);
  }

  void PublishHistory(const ServedHistory& history) override { directory_.bulletin().PostHistory(history); }

  void AskForTurn(const std::optional<RestartCause>& cause) override {
    owners_cause_.With([&](std::optional<RestartCause>& held) {
      if (std::exchange(held, cause).has_value() != cause.has_value()) wake_.Notify();
    });
  }

  void Abandon() override { abandoned_ = true; }

  void SetInventory(const Inventory& inventory) override {
    shared_.With([&](Shared& shared) {
      if (inventory == *shared.orders.inventory) return;
      shared.orders.inventory = std::make_shared<Inventory>(inventory);
      wake_.Notify();
    });
  }

  std::string private_conninfo() const override {
    const Shared shared = shared_.Get();
    return directory_.Conninfo(shared.orders.superuser, shared.database);
  }

  Result<ByteSource> ExportManifest(const std::stop_token& stop) override { return verifier_.Export(stop); }
  Result<std::optional<Bytes>> ReadChecked(const std::string& path, uint32_t first_page, Lsn redo,
                                           const std::stop_token& stop) override {
    return verifier_.ReadChecked(path, first_page, redo, stop);
  }
  void Condemn(const std::string& what) override { verifier_.Condemn(what); }
  WithheldPages withheld() const override { return verifier_.withheld(); }
  void Withhold(const WithheldPages& seen, const WithheldPages& pages) override {
    verifier_.Withhold(seen, pages);
  }
  Lsn ImagesFrom(Lsn until) const override { return verifier_.ImagesFrom(until); }

  Result<Lsn> DatabaseMadeAt(std::string_view path, Lsn redo) const override {
    const Lsn last_copy = file_copies_.latest();
    const DirectoryGuard::Databases known = verifier_.databases();
    const auto found = known.made_at.find(DatabaseOf(path));
    const Lsn made_at = found != known.made_at.end() ? found->second : 0;
    if (last_copy >= known.as_of || (made_at > redo && last_copy >= redo))
      return Fail("replay is making a database by copying files");
    return made_at <= redo ? made_at : 0;
  }

 private:
  struct Shared {
    Shared(const Inventory& inventory, const std::string& superuser) {
      orders.inventory = std::make_shared<Inventory>(inventory);
      orders.superuser = superuser.empty() ? inventory.superuser : superuser;
    }

    RunningServer::Orders orders;
    std::shared_ptr<const Inventory> adopted;
    std::shared_ptr<Postmaster> server;
    std::string database = "postgres";
  };

  // No reader may get another answer.
  void EndServer() {
    if (const auto server = shared_.Get().server) server->Send(SIGQUIT);
    wake_.Notify();
  }

  Supervisor::Actions Decide(const Supervisor::Observed& observed) {
    Supervisor::Actions actions = supervisor_.Decide(observed, Now());
    if (config_.peers != nullptr) config_.peers->Announce(actions.announcement);
    return actions;
  }

  void Run(const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      if (*config_.retire) {
        Sleep(100ms, stop);
        continue;
      }
      if (const Supervisor::Actions actions = Decide(Supervisor::Down{}); !actions.start) {
        Sleep(actions.sleep, stop);
        continue;
      }
      const Result<> ran = RunOnce(stop);
      const auto failure = ran || stop.stop_requested() ? std::nullopt : std::optional(ran.error());
      if (Decide(Supervisor::Exited{failure, verifier_.damaged()}).log_failure && failure)
        spdlog::warn("{}", failure->Text());
      Report({});
    }
  }

  // Succeeds if it was we who ended the server, or if the next start leaves out the library that did.
  Result<> RunOnce(const std::stop_token& stop) {
    const Shared shared = shared_.Get();
    const Inventory& inventory = *shared.orders.inventory;
    if (const auto objection =
            ObjectionOfSystem(inventory, directory_.major_version(), CLibrary(config_.root)))
      return Fail(*objection);
    const std::string_view extension = TRY(ExtensionLibrary(directory_.major_version()));
    for (const auto& [name, value] : inventory.limits) limits_[name] = std::max(limits_[name], value);
    AwaitOrphanedStandby(directory_.path(), stop);
    TRY(KillServerProcesses(directory_.path()));
    TRY(directory_.KeepPrivate());
    TRY(verifier_.Clear(stop));
    InventoryCheck::Libraries preload{inventory.LibrariesToPreload(), unloadable_};
    std::erase_if(preload.loaded, [&](const std::string& name) { return unloadable_.contains(name); });
    limits_ = TRY(directory_.Prepare(limits_, preload.loaded));
    TRY(directory_.WritePlantSettings({{kClusterName, ClusterName(inventory)}}));
    TRY(file_copies_.Begin());
    const std::unique_ptr<Storage> storage =
        TRY(Storage::Open(directory_.path(), config_.layout, own_feed_, stop));
    const CLibrary libc(config_.root);
    TRY(libc.Version());  // An update during a long recovery must not pass for the server's version.
    directory_.bulletin().ExpectServer();

    const std::shared_ptr<Postmaster> server = TRY(Postmaster::Start(
        config_.root, directory_.bin_dir(), directory_.path(), extension, verifier_.page_map(),
        directory_.bulletin(), storage->descriptors(), config_.log_backlog, config_.history));
    shared_.With([&](Shared& now) { now.server = server; });
    starts_ = admission_.With(std::mem_fn(&AdmissionPolicy::NoteStart));
    verifier_.Guard(config_.disk_reserve_bytes);
    RunningServer running({config_, directory_, *server, feed_, *storage, file_copies_, wake_}, limits_, libc,
                          preload, stop);
    const Result<int> signal = Follow(*server, running, *storage, stop);
    const std::optional<std::string> ended = server->Ended();
    Decide(Supervisor::Closing{});
    Report({});
    server->Stop(abandoned_ ? SIGQUIT : signal.value_or(SIGQUIT));
    if (abandoned_ && stop.stop_requested()) return {};
    verifier_.Release();
    if (signal) unloadable_.clear();
    if (signal) return {};
    if (!ended) return Fail(signal.error());

    const std::string complaint = server->last_complaint();
    const std::string ending =
        fmt::format("the standby {}{}", *ended, complaint.empty() ? "" : " after " + complaint);
    if (complaint.ends_with("Bad system call")) {
      spdlog::warn(
          "a session tried to write a file, so the standby starts again. Hint: on the plant, revoke EXECUTE "
          "on the SECURITY DEFINER function that allows this");
    }
    // A library that does not load says nothing about the database, though its error can be that of a lost
    // file. Only the databases that have its extension need it. No library is to blame for a SIGKILL.
    const uint32_t loading = directory_.bulletin().page().loading_library;
    if (loading > 0 && loading <= preload.loaded.size() && !ended->ends_with("signal 9")) {
      spdlog::warn("{}, so it starts without the library {}", ending, preload.loaded[loading - 1]);
      unloadable_.insert(preload.loaded[loading - 1]);
      return {};
    }
    if (complaint.find(kExtensionPath) != std::string::npos ||
        complaint.find("pgdiode's extension") != std::string::npos) {
      return Fail(ending,
                  "build pgdiode with this PostgreSQL's headers. Also mount /proc, and let programs map "
                  "files in memory: see vm.memfd_noexec and SELinux");
    }
    const std::optional<Shortage> shortage = ShortageIn(complaint, directory_.major_version());
    if (!shortage) verifier_.JudgeFailure();
    if (supervisor_.lasting_failure() && !verifier_.damaged()) verifier_.NoteRepeatedFailure(complaint);
    // The first time it may have been a reader, whom more room would not stop.
    if (shortage && !shortage->limit.empty() && supervisor_.failures() > 0) limits_[shortage->limit] *= 2;
    return Fail(ending,
                shortage
                    ? shortage->hint
                    : "it is started again by itself; free or repair its disk, or else reseed this mirror");
  }

  // Anew for each start, since PostgreSQL may have been updated meanwhile.
  void NoteFastReplay(const BulletinPage& page) {
    if (!page.ready) return;
    const std::string_view why(page.slow_replay.data(),
                               strnlen(page.slow_replay.data(), page.slow_replay.size()));
    slow_because_ =
        why.empty()
            ? ""
            : fmt::format("fast replay is off, so replay is two to three times slower, because {}", why);
  }

  Supervisor::Running Observe(const RunningServer& server, const StandbyStatus& status,
                              bool caught_up) const {
    Supervisor::Running running{.replayed = status.replayed,
                                .consistent = status.consistent,
                                .admitting = status.admitting && config_.port != 0,
                                .answering = status.open,
                                .faulty = status.stuck || status.unanswerable,
                                .drained = server.drained(),
                                .causes = server.RestartCauses()};
    if (auto cause = verifier_.restart_cause(caught_up)) running.causes.push_back(std::move(*cause));
    if (auto cause = owners_cause_.Get()) running.causes.push_back(std::move(*cause));
    if (*config_.retire)
      running.causes.push_back({RestartCause::kPlanned, "pgdiode has been told to restart"});
    running.alone = config_.peers == nullptr;
    if (!running.alone) running.poll = config_.peers->last_poll();
    return running;
  }

  // Returns the signal to end the server with, or fails if it has ended.
  Result<int> Follow(Postmaster& server, RunningServer& running, const Storage& storage,
                     const std::stop_token& stop) {
    TRY(running.StartFeeding());
    Supervisor::Actions actions;
    while (!stop.stop_requested()) {
      NoteFastReplay(directory_.bulletin().page());
      TRY(storage.Check());
      const uint64_t seen = wake_.count();
      RunningServer::Orders orders = shared_.Get().orders;
      orders.drain = actions.drain;
      AdmissionPolicy::Server observed = running.Observe(orders);
      observed.verified_from = verifier_.verified_from();
      const AdmissionPolicy::Actions admission =
          admission_.With([&](AdmissionPolicy& policy) { return policy.Decide(observed); });
      StandbyStatus status = running.Act(admission);
      if (verifier_.damaged()) return SIGQUIT;  // EndServer() has sent it already.
      if (const auto ended = server.Ended()) return Fail(*ended);

      const Supervisor::Running state = Observe(running, status, admission.caught_up);
      if (!actions.stop) actions = Decide(state);
      status.owners_turn = actions.owners_turn;
      verifier_.NoteStatus(status);
      if (!actions.waits_for.empty()) {
        status.warnings.push_back(fmt::format("a restart of the standby waits for the sibling {}: {}",
                                              actions.waits_for, actions.reason));
      } else if (actions.drain) {
        status.warnings.push_back("the standby restarts once no transaction is open: " + actions.reason);
      }
      Report(status);
      const AdminSession& admin = running.admin();
      if (status.consistent && noted_superuser_ != admin.superuser() &&
          directory_.WriteNote(kSuperuserNote, admin.superuser()))
        noted_superuser_ = admin.superuser();
      shared_.With([&](Shared& shared) {
        shared.database = admin.database();
        if (status.consistent) shared.orders.superuser = admin.superuser();
        if (!actions.stop) shared.adopted = running.inventory().checked();
      });

      if (actions.stop) {
        spdlog::warn("restarting the standby: {}", actions.reason);
        return actions.stop == Supervisor::Shutdown::kImmediate ? SIGQUIT : SIGINT;
      }
      wake_.Wait(seen, Now() + running.interval(), stop);
    }
    return SIGINT;
  }

  void Report(StandbyStatus status) {
    status.starts = starts_;
    status.slow_because = slow_because_;
    // PostgreSQL 14 never has it, so there is nothing for an operator to do.
    if (!slow_because_.empty() && directory_.major_version() >= 15) status.warnings.push_back(slow_because_);
    if (!status.stuck) status.stuck = supervisor_.lasting_failure();
    const StandbyStatus before = status_.Get();
    if (status.open != before.open)
      spdlog::info("the standby is {} readers", status.open ? "open to" : "closed to");
    for (const std::string& warning : status.warnings) {
      if (std::count(before.warnings.begin(), before.warnings.end(), warning) == 0)
        spdlog::warn("{}", warning);
    }
    const auto gist = [](const StandbyStatus& of) {
      return std::tuple(of.open, of.replayed, of.stuck.has_value(), of.unanswerable.has_value());
    };
    const bool changed = gist(status) != gist(before);
    status_.Set(std::move(status));
    reported_ = Now();
    if (changed) config_.on_change();
  }

  const StandbyConfig config_;
  const DataDirectory directory_;
  WalFeed& own_feed_;  // For what is not the standby's stream.
  Guarded<Shared> shared_;
  Guarded<AdmissionPolicy> admission_;
  FileVerifier verifier_;
  WalFeed& feed_ = verifier_.feed();
  Guarded<StandbyStatus> status_;
  Guarded<std::optional<RestartCause>> owners_cause_;
  std::atomic<Instant> reported_{Now()};
  std::atomic<bool> abandoned_ = false;
  Signal wake_;

  // For thread_ alone.
  Limits limits_;
  std::set<std::string> unloadable_;
  FileCopyGuard file_copies_{directory_.path(), std::bind_front(&FileVerifier::WithholdCopy, &verifier_)};
  std::string slow_because_;
  std::string noted_superuser_;
  uint64_t starts_ = 0;
  Supervisor supervisor_{config_.role == StandbyConfig::kAudit ? Presence::kAudit : Presence::kLive,
                         RandomNumber()};

  std::jthread thread_;  // The postmaster's parent.
};

}  // namespace

Result<std::unique_ptr<Standby>> Standby::Start(StandbyConfig config, const Inventory& inventory,
                                                WalFeed& feed) {
  return StartStandby(std::move(config), std::nullopt, inventory, feed);
}

Result<std::unique_ptr<Standby>> StartStandby(StandbyConfig config, std::optional<PastInstance> past,
                                              const Inventory& inventory, WalFeed& feed) {
  if (geteuid() == 0) {
    return Fail("a mirror cannot run as root, because PostgreSQL refuses to",
                "run it as an ordinary user that owns " + config.pgdata.string());
  }
  config.host = Sandbox::ListenAddresses(config.host);
  // Nothing can be checked without this file, and the plant has signed all that it says.
  const std::string major = fmt::format("{}\n", inventory.version / 10000);
  if (WasTakenIn(config.pgdata) && RealDisk().ReadFile(config.pgdata / "PG_VERSION").value_or("") != major)
    TRY(RealDisk().ReplaceFile(config.pgdata / "PG_VERSION", major));
  DataDirectory directory = TRY(DataDirectory::Open(config, std::move(past)));
  const int version = TRY(VersionOfPrograms(directory.bin_dir(), config.root));
  directory.bulletin().PostState("starting", "", Now() + kFirstStateWithin);
  return std::make_unique<SupervisedStandby>(std::move(config), std::move(directory), version, inventory,
                                             feed);
}

}  // namespace pgdiode
