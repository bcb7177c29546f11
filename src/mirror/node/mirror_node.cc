#include "mirror/node/mirror_node.h"

#include <unistd.h>

#include <csignal>

#include "base/resident_code.h"
#include "link/channel/catalog_stream.h"
#include "link/channel/client.h"
#include "link/channel/server.h"
#include "link/plants/primary_clock.h"
#include "mirror/node/mirror_status.h"
#include "mirror/node/real_machine.h"
#include "mirror/node/revoked_keys.h"
#include "mirror/node/shared_memory.h"
#include "mirror/node/transfers.h"
#include "ops/status/freshest.h"
#include "past/history/keeper.h"
#include "past/keeper/mirror_stores.h"
#include "past/keeper/vault_keeper.h"
#include "past/moments/pool.h"

namespace pgdiode {
namespace {

constexpr Duration kStepAtRest = 1s;

std::vector<std::string> Names(const std::vector<Endpoint>& endpoints) {
  std::vector<std::string> names(endpoints.size());
  std::transform(endpoints.begin(), endpoints.end(), names.begin(), std::mem_fn(&Endpoint::Text));
  return names;
}

class MirrorNode final : public Node {
 public:
  explicit MirrorNode(MirrorConfig config) : config_(std::move(config)), machine_(config_, lull_, news_) {}

  Result<> Start(const MirrorArchives& archives) {
    TRY(machine_.CheckPostgres());
    moments_ = TRY(
        moments::Pool::Open(archives.moments, archives.config_file.path, config_.data_dir, config_.standby));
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
                                              std::bind_front(&VaultKeeper::KeepSince, vault_.get())},
                       std::bind_front(history::AskSiblings, config_.siblings, config_.keys.channel));
    }
    machine_.Serve(lifecycle_->context(), vault_.get());
    prover_.emplace(config_, *lifecycle_, machine_.early_digests(), lull_);
    if (config_.channel) {
      server_ = TRY(ChannelServer::Start(*config_.channel, *config_.keys.channel,
                                         std::bind_front(&MirrorNode::Answer, this)));
    }
    NoteFingerprint();
    Check();
    for (size_t index = 0; index < config_.receivers.size(); ++index) {
      threads_.Start("describe", [this, index](const std::stop_token& stop) { Watch(index, stop); });
    }
    threads_.Start("manage", [this](const std::stop_token& stop) {
      for (Lull::Sleeper sleeper(lull_, stop); sleeper.Sleep(lifecycle_->Step(), kStepAtRest);) {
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
    if (config_.standby.tls.own.empty()) threads_.Every("certificate", 1s, [this] { NoteFingerprint(); });
    threads_.Start("notes", std::bind_front(&MirrorNode::SaveNotes, this));
    threads_.Start("state", std::bind_front(&MirrorNode::KeepChecking, this));
    return {};
  }

  Json Status() override {
    const std::shared_ptr<const SelfCheck> check = FreshCheck();
    Json status = check->Status(config_);
    status["tls_fingerprint"] = fingerprint_.Get();
    if (vault_) vault_->Describe(status);
    if (history_) history_->Describe(status);
    moments_->Describe(status);
    revoked_keys_.Describe(status);
    return Aged(std::move(status), Now() - check->at);
  }

  Result<> Act(const std::string& command) override {
    Result<> outcome = Obey(command);
    news_.Notify();
    return outcome;
  }

  void TakeUpKeys() override { revoked_keys_.TakeUpKeys(); }

  void RestartInTurn(bool wanted) override { *config_.standby.retire = wanted; }

 private:
  Result<> Obey(const std::string& command) {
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

  void Watch(size_t index, const std::stop_token& stop) {
    CatalogStream stream(config_.receivers[index], *config_.keys.channel, stop);
    const auto question = [this] { return lifecycle_->Question(); };
    do {
      auto [asked, catalog] = stream.Next(question, /*pushed=*/lull_.at_rest());
      if (stop.stop_requested()) return;
      if (catalog) revoked_keys_.Ask(index, stop);
      if (lifecycle_->Hear(index, asked, std::move(catalog))) news_.Notify();
    } while (stream.pushing() || Sleep(Lifecycle::kDescribeInterval, stop));
  }

  Result<> Answer(const Request& request, Channel& channel, Spool::Cursor& cursor,
                  const std::stop_token& stop) {
    // No history is older than itself, so a mirror may hear its own outlines.
    if (std::holds_alternative<OutlinesRequest>(request))
      return channel.Send(history::EncodeOutlines(history_ ? history_->outlines() : history::Outlines()));
    // All mirrors may be given one list of siblings, and none may take its own word for another's.
    if (channel.IsFromItself()) return Fail(Siblings::kItself);
    if (const auto* seed = std::get_if<SeedRequest>(&request))
      return SeedSibling(*seed, *lifecycle_, *prover_, channel, stop);
    if (const auto* digest = std::get_if<DigestRequest>(&request))
      return channel.Send(TRY(prover_->Answer(*digest)).Encode());
    if (const auto* fetch = std::get_if<FetchRequest>(&request); fetch && fetch->run == 0) {
      const Replica::Loan database = TRY(lifecycle_->Lend());
      return channel.Send(
          EncodeFrames(TRY(database.replica.follower().Frames(fetch->from, fetch->until, cursor))));
    }
    if (const auto* fetch = std::get_if<FetchRequest>(&request); fetch && fetch->run == kLastFramesOfStores) {
      const MirrorStores stores =
          TRY(MirrorStores::Open(config_.data_dir, vault_ ? vault_->directory() : Path(), config_.keys));
      return channel.Send(EncodeFrames(TRY(stores.LastFrames())));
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
    return Fail(Siblings::kNoReceiver, "list it under channel.siblings");
  }

  Presence OwnPresence() const {
    Presence presence = machine_.siblings().presence();
    presence.name = config_.name;
    if (presence.phase == Presence::kServing) presence.phase = phase_by_status_;
    return presence;
  }

  // Check() tells of changes. The timer is for a write that has failed, here or on another thread.
  void SaveNotes(const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const uint64_t seen = notes_changed_.count();
      const bool saved = lifecycle_->SaveNotes();
      notes_changed_.Wait(seen, Now() + (saved && lull_.at_rest() ? 5s : 500ms), stop);
    }
  }

  // Files that are of no use leave the old certificate in service.
  void NoteFingerprint() {
    if (auto fingerprint = Fingerprint(config_.standby.tls)) fingerprint_.Set(std::move(*fingerprint));
  }

  // Nothing but its speed depends on `news_`: the next check has a deadline, and the state an expiry.
  void KeepChecking(const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const uint64_t seen = news_.count();
      const Instant next = Check();
      const Instant earliest = Now() + Lifecycle::kTick;
      if (next > earliest) news_.Wait(seen, next, stop);
      if (Now() < earliest) Sleep(earliest - Now(), stop);
    }
  }

  // Returns when the next is due.
  Instant Check() {
    const auto check = std::make_shared<SelfCheck>(SelfCheck{Now(), lifecycle_->Tick()});
    const Lifecycle::Report& told = check->lifecycle;
    health_log_.Note(told.health);
    const std::pair notes(lifecycle_->notes(), lifecycle_->context().sources.roll());
    if (std::exchange(last_notes_, notes) != notes) notes_changed_.Notify();
    check->proof = prover_->Tick(told.current && told.current->standby.damage);
    check->trouble = lifecycle_->context().troubles.Text();
    if (const auto data_from = check->DataFrom())
      check->clock_back_quiet = clock_repeats_.Note(*data_from, check->at);
    phase_by_status_ = told.phase();
    // The process ends as at any stop, and its service manager starts it again.
    if (*config_.standby.retire && !(told.current && told.current->standby.admitting))
      kill(getpid(), SIGTERM);
    lull_.Set(told.at_rest);
    last_check_.Set(check);
    checked_.Notify();
    return told.next_tick;
  }

  // If the mirror has slept since its last check, it is woken for a new one.
  std::shared_ptr<const SelfCheck> FreshCheck() {
    const uint64_t seen = checked_.count();
    std::shared_ptr<const SelfCheck> last = last_check_.Get();
    const Instant now = Now();
    if (!last->lifecycle.at_rest || now - last->at <= Lifecycle::kTick) return last;
    news_.Notify();
    checked_.Wait(seen, now + Lifecycle::kTick);
    // Its sleep does not count towards being stuck.
    if (Now() - last->at >= kStatusLifetime - Lifecycle::kTick)
      checked_.Wait(seen, last->lifecycle.next_tick + kStatusLifetime - Lifecycle::kTick);
    return last_check_.Get();
  }

  const MirrorConfig config_;
  RevokedKeys revoked_keys_{config_};
  std::atomic<Presence::Phase> phase_by_status_ = Presence::kReturning;
  Signal news_;                         // For Check().
  Lull lull_;                           // As its last report says.
  std::unique_ptr<VaultKeeper> vault_;  // Outlives the databases whose WAL it stores.
  std::optional<history::Keeper> history_;
  std::unique_ptr<moments::Pool> moments_;
  RealMachine machine_;
  std::unique_ptr<Lifecycle> lifecycle_;
  std::optional<Prover> prover_;
  Guarded<std::shared_ptr<const SelfCheck>> last_check_;
  Signal checked_;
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
