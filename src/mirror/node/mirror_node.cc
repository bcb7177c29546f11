#include "mirror/node/mirror_node.h"

#include <unistd.h>

#include <csignal>

#include "base/resident_code.h"
#include "base/units.h"
#include "link/channel/client.h"
#include "link/channel/server.h"
#include "link/plants/primary_clock.h"
#include "mirror/node/real_machine.h"
#include "mirror/node/shared_memory.h"
#include "mirror/node/transfers.h"
#include "ops/status/freshest.h"
#include "past/history/keeper.h"
#include "past/keeper/vault_keeper.h"
#include "past/moments/pool.h"

namespace pgdiode {
namespace {

std::vector<std::string> Names(const std::vector<Endpoint>& endpoints) {
  std::vector<std::string> names(endpoints.size());
  std::transform(endpoints.begin(), endpoints.end(), names.begin(), std::mem_fn(&Endpoint::Text));
  return names;
}

void AddProof(const Prover::Report& report, Json& status) {
  for (const std::string& warning : report.warnings) status["warnings"].push_back(warning);
  Json& files = status["files"];
  if (!report.undisputed) files["checked"] = false;
  const std::optional<ProofNotes::Proof>& proof = report.proof;
  files["proved_at"] = proof ? Json(FormatTime(proof->at)) : Json();
  files["proved_seconds_ago"] = proof ? Json(std::max(0.0, Seconds(WallNow() - proof->at))) : Json();
  files["proved_by"] = proof ? Json(proof->by_plant ? "plant" : "siblings") : Json();
  files["proved_pages"] = proof ? proof->pages : 0;
}

class MirrorNode final : public Node {
 public:
  explicit MirrorNode(MirrorConfig config) : config_(std::move(config)), machine_(config_) {}

  Result<> Start(const MirrorArchives& archives) {
    TRY(machine_.CheckPostgres());
    moments_ =
        TRY(moments::Pool::Open(archives.moments, archives.config_file, config_.data_dir, config_.standby));
    auto memory = OpenBootMemory(config_.name, config_.keys.states.at(0).id, config_.data_dir);
    lifecycle_ = TRY(
        Lifecycle::Open({config_.name, config_.data_dir, Names(config_.receivers), Names(config_.siblings),
                         config_.keys.verifier, config_.max_skew, kQuickReplay, config_.skips_gaps},
                        machine_, memory ? std::move(*memory) : std::make_unique<BootMemory>()));
    lifecycle_->context().troubles.Note("memory of this boot", memory);
    if (archives.past)
      vault_ = std::make_unique<VaultKeeper>(config_, *archives.past, lifecycle_->context().waiting_wal);
    if (archives.history) {
      history_.emplace(*archives.history, archives.config_file,
                       history::Keeper::Vault{std::bind_front(&VaultKeeper::until, vault_.get()),
                                              std::bind_front(&VaultKeeper::KeepSince, vault_.get())});
    }
    machine_.Serve(lifecycle_->context(), vault_.get());
    prover_.emplace(config_, *lifecycle_, machine_.early_digests());
    if (config_.channel) {
      server_ = TRY(ChannelServer::Start(*config_.channel, *config_.keys.channel,
                                         std::bind_front(&MirrorNode::Answer, this)));
    }
    NoteFingerprint();
    Tick();
    for (size_t index = 0; index < config_.receivers.size(); ++index) {
      threads_.Start("describe", [this, index](const std::stop_token& stop) { Watch(index, stop); });
    }
    threads_.Start("manage", [this](const std::stop_token& stop) {
      while (Sleep(lifecycle_->Step(), stop)) {
      }
    });
    threads_.Start("prove-siblings", std::bind_front(&Prover::CompareWithSiblings, &*prover_));
    threads_.Start("prove-copies", std::bind_front(&Prover::CompareWithCopies, &*prover_));
    threads_.Start("prove-staged", std::bind_front(&Prover::CompareStagedDatabases, &*prover_));
    if (vault_) {
      threads_.Start("vault", [this](const std::stop_token& stop) { vault_->Maintain(*lifecycle_, stop); });
      threads_.Start("vault-scrub", std::bind_front(&VaultKeeper::Scrub, vault_.get()));
    }
    threads_.Start("moments", [this](const std::stop_token& stop) {
      const Sources& sources = lifecycle_->context().sources;
      moments_->Run(
          [&] { return ReadPrimaryClock(sources.outlook(Now()).heard, sources.offset(), config_.max_skew); },
          stop);
    });
    if (history_) threads_.Start("history", std::bind_front(&history::Keeper::Run, &*history_));
    threads_.Every("certificate", 1s, [this] { NoteFingerprint(); });
    threads_.Start("notes", std::bind_front(&MirrorNode::SaveNotes, this));
    threads_.Every("state", Lifecycle::kTick, [this] { Tick(); });
    return {};
  }

  Json Status() override {
    auto [status, at] = status_.Get();
    return Aged(std::move(status), Now() - at);
  }

  Result<> Act(const std::string& command) override {
    if (command == kOpenCommand) {
      lifecycle_->Overrule();
      return {};
    }
    if (command == VaultKeeper::kSnapshotCommand)
      return vault_ ? vault_->RequestSnapshot()
                    : Fail("the mirror keeps no vault yet", "run `pgdiode reload`");
    if (command == kReseedCommand) lifecycle_->Reseed();
    if (command == kCancelReseedCommand) lifecycle_->CancelReseed();
    return StoreCommand([this] { return lifecycle_->WriteNotes(); });
  }

  void RestartInTurn(bool wanted) override { *config_.standby.retire = wanted; }

 private:
  void Watch(size_t index, const std::stop_token& stop) {
    ReceiverClient client(config_.receivers[index], *config_.keys.channel, stop);
    do {
      const Instant asked = Now();
      auto catalog = client.Describe(lifecycle_->Question());
      if (stop.stop_requested()) return;
      lifecycle_->Hear(index, asked, std::move(catalog));
    } while (Sleep(Lifecycle::kDescribeInterval, stop));
  }

  Result<> Answer(const Request& request, Channel& channel, Spool::Cursor& cursor,
                  const std::stop_token& stop) {
    // All mirrors may be given one list of siblings, and none may take its own word for another's.
    if (channel.IsFromItself()) return Fail(Siblings::kItself);
    if (std::holds_alternative<SeedRequest>(request))
      return SeedSibling(*lifecycle_, *prover_, channel, stop);
    if (const auto* digest = std::get_if<DigestRequest>(&request))
      return channel.Send(TRY(prover_->Answer(*digest)).Encode());
    if (const auto* fetch = std::get_if<FetchRequest>(&request); fetch && fetch->run == 0) {
      const Replica::Loan database = TRY(lifecycle_->Lend());
      return channel.Send(
          EncodeFrames(TRY(database.replica.follower().Frames(fetch->from, fetch->until, cursor))));
    }
    if (std::holds_alternative<HistoryRequest>(request)) {
      const Replica::Loan database = TRY(lifecycle_->Lend());
      return channel.Send(database.replica.follower().branch().Encode());
    }
    if (std::holds_alternative<UpkeepRequest>(request))
      return channel.Send(machine_.siblings().upkeep().Encode());
    if (std::holds_alternative<PresenceRequest>(request)) return channel.Send(OwnPresence().Encode());
    if (std::holds_alternative<MoveOnRequest>(request))
      return channel.Send(Bytes{static_cast<uint8_t>(TRY(lifecycle_->ReseedIfAtGap()))});
    return Fail("this is a mirror, not a receiver", "list it under channel.siblings");
  }

  Presence OwnPresence() const {
    Presence presence = machine_.siblings().presence();
    presence.name = config_.name;
    if (presence.phase == Presence::kServing) presence.phase = phase_by_status_;
    return presence;
  }

  // Tick() tells of changes. The timer is for a write that has failed.
  void SaveNotes(const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const uint64_t seen = notes_changed_.count();
      lifecycle_->SaveNotes();
      notes_changed_.Wait(seen, Now() + 500ms, stop);
    }
  }

  // Files that are of no use leave the old certificate in service.
  void NoteFingerprint() {
    if (auto fingerprint = Fingerprint(config_.standby.tls)) fingerprint_.Set(std::move(*fingerprint));
  }

  void Tick() {
    const Instant now = Now();
    const Lifecycle::Report told = lifecycle_->Tick();
    const auto& [health, outlook, report, building] = told;
    health_log_.Note(health);
    const std::pair notes(lifecycle_->notes(), lifecycle_->context().sources.roll());
    if (std::exchange(last_notes_, notes) != notes) notes_changed_.Notify();
    const Prover::Report proof = prover_->Tick(report && report->standby.damage);
    const bool open = report && report->standby.open;
    phase_by_status_ = told.phase();
    // The process ends as at any stop, and its service manager starts it again.
    if (*config_.standby.retire && !(report && report->standby.admitting)) kill(getpid(), SIGTERM);

    Json status = StatusOf(config_.keys, health);
    status["name"] = config_.name;
    status["mirror_role"] = config_.standby.role == StandbyConfig::kLive ? "live" : "audit";
    status["listen"] = Endpoint{config_.standby.host, config_.standby.port}.Text();
    status["tls_fingerprint"] = fingerprint_.Get();
    status["open"] = open;
    status["closed_because"] = report ? report->closed_because : "it has no database yet";
    status["trouble"] = lifecycle_->context().troubles.Text();
    if (report) {
      status["run"] = FormatRun(report->log.run);
      status["timeline"] = report->log.tip.point.timeline;
      status["received_lsn"] = FormatLsn(report->log.tip.point.lsn);
      status["replayed_lsn"] = FormatLsn(report->standby.replayed);
      std::optional<WallTime> data_from = report->standby.replayed_time;
      // A standby that starts from the plant's shutdown replays no commit.
      const Tip& tip = report->log.tip;
      if (!data_from && tip.record_end != 0 && report->standby.replayed >= tip.record_end)
        data_from = tip.time;
      status["data_from_ms"] = data_from ? Json(data_from->time_since_epoch() / 1ms) : Json();
      const auto quiet = data_from ? clock_repeats_.Note(*data_from, now) : std::nullopt;
      status["clock_back_quiet_seconds"] = quiet ? Json(Seconds(*quiet)) : Json();
      status["lag_seconds"] = report->current ? Json(Seconds(now - report->current->at)) : Json();
      status["current_as_of"] = report->current ? Json(FormatTime(report->current->plant_time)) : Json();
      status["warnings"] = report->standby.warnings;
      if (const StandbyStatus& standby = report->standby; standby.version != 0) {
        const auto text = [](int version) { return fmt::format("{}.{}", version / 10000, version % 10000); };
        status["postgres_version"] = text(standby.version);
        status["plant_postgres_version"] = text(standby.plant_version);
        status["sender_version"] = standby.sender_version.empty() ? "0.4.0 or older" : standby.sender_version;
      }
      status["fast_replay"] = report->standby.slow_because.empty();
      status["slow_because"] = report->standby.slow_because;
      const auto scrubbed = report->standby.scrubbed_at;
      status["files"] = {
          {"checked", report->standby.checked},
          {"scrubbed_at", scrubbed ? Json(FormatTime(*scrubbed)) : Json()},
          {"scrubbed_seconds_ago", scrubbed ? Json(std::max(0.0, Seconds(WallNow() - *scrubbed))) : Json()}};
      AddProof(proof, status);
    }
    if (building)
      status["building"] = {{"doing", building->doing},
                            {"bytes", building->bytes},
                            {"estimated_bytes", building->estimated_bytes}};
    if (vault_) vault_->Describe(status);
    moments_->Describe(status);
    if (history_) history_->Describe(status);
    status["receivers_answering"] = outlook.answering;
    status["plant"] = ToJson(outlook.heard, now);
    status_.Set({std::move(status), now});
  }

  const MirrorConfig config_;
  std::atomic<Presence::Phase> phase_by_status_ = Presence::kReturning;
  std::unique_ptr<VaultKeeper> vault_;  // Outlives the databases whose WAL it stores.
  std::optional<history::Keeper> history_;
  std::unique_ptr<moments::Pool> moments_;
  RealMachine machine_;
  std::unique_ptr<Lifecycle> lifecycle_;
  std::optional<Prover> prover_;
  Guarded<std::pair<Json, Instant>> status_;
  Guarded<std::string> fingerprint_;
  HealthLog health_log_;
  std::pair<MirrorNotes, Roll> last_notes_;
  Signal notes_changed_;
  ClockRepeats clock_repeats_;
  std::unique_ptr<ChannelServer> server_;
  Threads threads_;
};

}  // namespace

Result<std::unique_ptr<Node>> StartMirror(const MirrorConfig& config, const MirrorArchives& archives) {
  KeepCodeResident();
  MirrorConfig completed = config;
  if (config.standby.tls.key.empty())
    completed.standby.tls = TRY(KeepOwnIdentity(config.data_dir, config.name));
  if (archives.moments.servers > 0) completed.standby.moments_socket = moments::Pool::NewSocketName();
  auto node = std::make_unique<MirrorNode>(std::move(completed));
  TRY(node->Start(archives));
  return node;
}

}  // namespace pgdiode
