#include "hub/node/hub_node.h"

#include <fcntl.h>

#include "base/troubles.h"
#include "hub/fdw/lease_file.h"
#include "hub/node/client_certificates.h"
#include "hub/node/hub_server.h"
#include "hub/node/hub_status.h"
#include "hub/node/known_members.h"
#include "ops/node/data_dir.h"
#include "ops/status/status.h"
#include "pgext/shared/bulletin_page.h"

namespace pgdiode {
namespace {

constexpr Duration kLookPause = 2s;       // A plant's DDL must show within 10 s.
constexpr Duration kReloadPatience = 8s;  // More than configure.sql gives an idle transaction.
constexpr Duration kReadersLease = 30s;
constexpr Duration kServerPatience = 1min;  // A server that answers no look for this long is replaced.
constexpr Duration kProbePause = 2s;
constexpr Duration kProofLifetime = 12s;  // A server that takes no connection for this long has failed.
constexpr int kBuildAttempts = 3;

// Whether the database's encoding may lack a character that it was given. The second code is that of
// SQL_ASCII.
bool LacksCharacter(const Result<>& outcome) {
  return !outcome && (outcome.error().code == "22P05" || outcome.error().code == "0A000");
}

// HubFiles makes the file, if the hub needs a lease.
void RenewLease(const Path& data_dir) {
  const Fd file(
      open((data_dir / "pgdata" / kHubLeaseFile).c_str(), O_WRONLY | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK));
  const int64_t until = UptimeNs() + kReadersLease / 1ns;
  if (file) std::ignore = pwrite(file.get(), &until, sizeof(until), 0);
}

// A configuration, with all that was read for it.
struct Setup {
  static Result<Setup> Read(HubConfig config, const std::string& held_identity = "") {
    if (config.tls.key.empty()) config.tls = TRY(KeepOwnIdentity(config.data_dir, config.name));
    const auto times = HubFiles::SourceTimes(config);
    HubFiles files = TRY(HubFiles::Render(config, held_identity));
    return Setup{std::move(config), std::move(files), times};
  }

  const std::string& identity() const { return files.inert.at(HubFiles::kIdentity); }

  HubConfig config;
  HubFiles files;
  HubFiles::Times source_times;
  DirectoryMembers directory;
};

class RunningHub final : public HubNode {
 public:
  RunningHub(Fd lock, Setup setup) : lock_(std::move(lock)), setup_(std::move(setup)) {
    Publish(std::nullopt);
  }
  ~RunningHub() override { stop_.request_stop(); }

  Result<> Start() {
    setup_.directory = RecallMembers(setup_.config);
    if (const auto& listen = setup_.config.status_listen)
      http_ = TRY(ServeStatus(*listen, [this] { return Status(); }));
    threads_.Every("hub-lease", 1s, [data_dir = setup_.config.data_dir] { RenewLease(data_dir); });
    threads_.Every("hub-own-port", kProbePause, [this, listen = setup_.config.listen] {
      if (ContactMirrors({listen}).at(listen.Text()).failure.empty()) answered_at_ = Now();
    });
    threads_.Start("hub", [this](const std::stop_token& stop) { Supervise(stop); });
    threads_.Every("hub-directory", 250ms, [this] { RefreshDirectory(); });
    return {};
  }

  Json Status() override {
    Json status = status_.Get();
    // Follow() may be waiting for a frozen server, so what it last saw must expire by itself.
    if (TextAt(status, "state") != StateName(State::kStarting) &&
        Now() - answered_at_.load() > kProofLifetime) {
      status.update(
          {{"state", StateName(State::kHalted)},
           {"cause", "failed"},
           {"reason", "its PostgreSQL takes no connections. Hint: if that lasts, restart the hub"}});
    }
    status["trouble"] = troubles_.Text();
    return status;
  }

  Result<> Reload(const Path& config_file) override {
    const Result<HubConfig> config = LoadHubConfig(config_file);
    Result<> outcome = config ? Adopt(*config) : Fail(config.error());
    if (config && LacksCharacter(outcome)) {
      reload_needs_utf8_ = true;
      outcome = Adopt(*config);  // It fails again, but has the database made in UTF-8.
      WaitForLocale();
      if (!outcome) outcome = Adopt(*config);
      reload_needs_utf8_ = false;
    }
    if (!outcome) {
      const Result<People> meant = config ? config->people : PeopleOfRefusedFile(InForce(), config_file);
      if (meant) {
        Withdraw(*meant);
      } else {
        spdlog::warn("the refused file shuts nobody out: {}", meant.error().message);
      }
      AskAboutRefusedReload();
    }
    WaitForLocale();
    if (troubles_.Note("the last reload", outcome)) spdlog::info("the configuration has been reloaded");
    return outcome;
  }

  Result<> CheckNothingLeftOut() override {
    const std::lock_guard lock(mutex_);
    return catalog_ ? catalog_->CheckNothingLeftOut() : Result<>();
  }

  std::optional<Error> Fatal() override { return fatal_.Get(); }

 private:
  HubConfig InForce() {
    const std::lock_guard lock(mutex_);
    return setup_.config;
  }

  void WaitForLocale() {
    while (other_locale_due_ && !Fatal() && Sleep(50ms, stop_.get_token())) {
    }
  }

  // The server is started and stopped on this thread alone, since it does not outlive the one that starts it.
  void Supervise(const std::stop_token& stop) {
    Result<> running;
    do {
      const std::lock_guard lock(mutex_);
      std::optional<std::string> ended = server_ ? server_->Ended() : std::nullopt;
      if (failing_since_ && Now() - *failing_since_ > kServerPatience) ended = "PostgreSQL does not answer";
      if (other_locale_due_) ended = "the plants call for another locale or encoding";
      if (ended) spdlog::warn("{}, so the hub makes its database again", *ended);
      if (!server_ || ended) running = BuildPatiently();
      if (running) Follow();
    } while (running && Sleep(other_locale_due_ ? 0s : kLookPause, stop));
    const std::lock_guard lock(mutex_);
    catalog_.reset();
    server_.reset();
    if (!running) fatal_.Set(running.error());
  }

  // A process of PostgreSQL's that is killed meanwhile can cause nearly any error. So only one that stays is
  // fatal.
  Result<> BuildPatiently() {
    for (int attempt = 1;; ++attempt) {
      Result<> built = Build();
      if (built || attempt == kBuildAttempts || stop_.stop_requested()) return built;
      spdlog::warn("the hub could not make its database, and begins again: {}", built.error().message);
    }
  }

  Result<> Build() {
    Publish(std::nullopt);
    failing_since_.reset();
    catalog_.reset();
    server_.reset();
    mirrors_.Watch(setup_.config.AllMirrors(), stop_.get_token());
    const People& people = setup_.config.people;
    TakeDirectory(SearchDirectory(people, AllFilters(people), stop_.get_token(), setup_.directory));
    if (Result<> made = MakeDatabase(); !made) {
      if (!LacksCharacter(made)) return made;
      defaults_ = {};  // The directory has a new name.
      TRY(MakeDatabase());
    }
    if (!HasWantedLocale()) TRY(MakeDatabase());  // Only a running server can ask the plants for theirs.
    catalog_->Disconnect();
    TRY(server_->Open());
    answered_at_ = Now();
    spdlog::info("the hub listens on {}", setup_.config.listen.Text());
    return {};
  }

  Result<> MakeDatabase() {
    catalog_.reset();
    server_.reset();
    server_ = TRY(HubServer::Create(setup_.config, setup_.files, defaults_, stop_.get_token()));
    made_with_ = defaults_.initdb_arguments;
    catalog_ = std::make_unique<HubCatalog>([server = server_.get()] { return server->Connect(); },
                                            setup_.config.data_dir);
    TRY(UpdateCatalog());
    return FollowDefaults();
  }

  Result<> UpdateCatalog() {
    return catalog_->Update(DeclarationsOf(setup_), setup_.config.sql_files, {},
                            HubCatalog::OnFailingFile::kWarn);
  }

  // Gives the server the plants' settings, and finds whether it must be made again for their locale.
  Result<> FollowDefaults() {
    const bool needs_utf8 = reload_needs_utf8_ || NamesNeedUtf8(setup_.config, DeclarationsOf(setup_));
    PlantDefaults next = TRY(catalog_->ReadDefaults(setup_.config, needs_utf8));
    if (next.initdb_arguments.empty()) next.initdb_arguments = made_with_;
    // Only new sessions on the mirrors show what those changes have made of the settings.
    if (next.login_settings != defaults_.login_settings) catalog_->Disconnect();
    const bool new_settings = next.settings != defaults_.settings;
    if (new_settings) TRY(server_->UsePlantSettings(next.settings));
    defaults_ = std::move(next);
    if (!new_settings) return {};
    catalog_->NoteNewSettings();
    return UpdateCatalog();
  }

  bool HasWantedLocale() const { return defaults_.initdb_arguments == made_with_; }

  Declarations DeclarationsOf(const Setup& setup) const {
    return Declare(setup.config, setup.directory, mirrors_.contacts(), setup.files.key_files);
  }

  Result<HistorianLooks> Look(const MirrorContacts& contacts) {
    // A historian that is cut off would make all others wait for it at every look.
    std::vector<std::string> reachable;
    for (const HubHistorian& historian : setup_.config.historians) {
      const auto answers = [&](const Endpoint& mirror) { return contacts.at(mirror.Text()).failure.empty(); };
      if (std::ranges::any_of(historian.mirrors, answers)) reachable.push_back(historian.name);
    }
    return catalog_->Look(reachable);
  }

  Result<> RereadKeys() {
    HubFiles::Times times = HubFiles::SourceTimes(setup_.config);
    if (times == std::exchange(setup_.source_times, times)) return {};
    Result<> outcome = setup_.files.Reread(setup_.config);
    if (!outcome) setup_.source_times.clear();
    return outcome;
  }

  Result<> EndSessionsOfRefusedCertificates() {
    certificates_.Trust(setup_.files.InertText(HubFiles::kClientCa),
                        setup_.files.InertText(HubFiles::kClientCrl));
    const auto refused = certificates_.RefusedSessions(setup_.config.data_dir / "pgdata");
    if (refused.empty()) return {};
    Connection session = TRY(server_->Connect());
    for (const auto& [pid, reason] : refused) {
      const Rows ended = TRY(session.Query(
          "SELECT pg_terminate_backend(pid) FROM pg_stat_ssl WHERE pid = $1 AND client_dn <> ''", {pid}));
      if (!ended.empty()) spdlog::info("ending the session in process {}: {}", pid, reason);
    }
    return {};
  }

  // Takes up what has changed on the plants, among the mirrors and in the directory.
  void Follow() {
    HubObservation seen{.contacts = mirrors_.contacts()};
    std::string unhealthy;
    for (const auto& [name, contact] : seen.contacts) {
      if (contact.address && !contact.failure.empty())
        unhealthy += fmt::format("{}{}:{}", unhealthy.empty() ? "" : " ", contact.NumericHost(),
                                 contact.address->port());
    }
    troubles_.Note("keys and certificates", RereadKeys());
    troubles_.Note("the server's files", server_->Use(setup_.files, unhealthy));
    RenewLease(setup_.config.data_dir);
    troubles_.Note("client certificates", EndSessionsOfRefusedCertificates());

    seen.looks = Look(seen.contacts);
    const Declarations declared = DeclarationsOf(setup_);
    const auto update = [&](const HistorianLooks& looks) {
      return catalog_->Update(declared, setup_.config.sql_files, looks, HubCatalog::OnFailingFile::kWarn);
    };
    // People and addresses go first and by themselves, since a change of a table may have to wait.
    Result<> updated = update({});
    if (updated && seen.looks) updated = update(*seen.looks);
    if (Result<> followed = FollowDefaults(); updated) updated = std::move(followed);
    const Result<int64_t> sessions = catalog_->EndRevokedSessions();
    if (stop_.stop_requested()) return;

    troubles_.Note("following changes", updated);
    failing_since_ = sessions ? std::nullopt : std::optional(failing_since_.value_or(Now()));
    if (!sessions) seen.failure = sessions.error().message;
    seen.people = declared.people;
    seen.sessions = sessions.value_or(0);
    seen.warnings = catalog_->Warnings();
    std::ranges::copy(certificates_.Warnings(), std::back_inserter(seen.warnings));
    if (setup_.files.HasUselessKeytab())
      seen.warnings.emplace_back("nobody can log in by Kerberos: kerberos.keytab holds no key");
    std::ranges::copy(defaults_.warnings, std::back_inserter(seen.warnings));
    Publish(HasWantedLocale() ? std::optional(seen) : std::nullopt);
    other_locale_due_ = !HasWantedLocale();
  }

  void Publish(const std::optional<HubObservation>& seen) {
    Json status = HubStatus(setup_.config, seen);
    status["tls_fingerprint"] = Fingerprint({.own = setup_.identity()}).value_or("");
    const Json before = At(status_.Get(), "warnings");
    for (const Json& warning : At(status, "warnings")) {
      if (std::find(before.begin(), before.end(), warning) == before.end())
        spdlog::warn("{}", warning.get<std::string>());
    }
    health_log_.Note(HubHealth(seen));
    status_.Set(std::move(status));
  }

  // This counts even if the rest of the reload is refused. Should it fail, Follow() does it.
  void ShutOut(const People& next) {
    ShutOutAhead(setup_.config, setup_.directory, next);
    if (catalog_ && catalog_->UpdateRoles(DeclarationsOf(setup_)))
      std::ignore = catalog_->EndRevokedSessions();
  }

  // For a refused reload. Nobody goes on reading as a role that it would have taken from them.
  void Withdraw(const People& next) {
    const std::lock_guard lock(mutex_);
    ShutOut(next);
    WithdrawRights(setup_.config, setup_.directory, next, {});
    refused_ = std::make_shared<People>(next);
    if (catalog_) std::ignore = UpdateCatalog();  // Should it fail, Follow() does it.
  }

  // Only the directory knows whom new filters, or a new base, leave out. The rest of that [ldap] may be
  // wrong.
  void AskAboutRefusedReload() {
    std::unique_lock lock(mutex_);
    const std::shared_ptr<const People> next = refused_;
    if (!next) return;
    People asker{.ldap = setup_.config.people.ldap};
    const std::optional<LdapConfig>& meant = next->ldap;
    if (!asker.ldap || !meant) return;
    DirectoryFilters filters = GroupFilters(*next);
    if (std::exchange(asker.ldap->base, meant->base) == meant->base) {
      for (const std::string& filter : GroupFilters(setup_.config.people)) filters.erase(filter);
    }
    const DirectoryMembers known = setup_.directory;
    lock.unlock();
    DirectoryAnswer answer = SearchDirectory(asker, filters, stop_.get_token(), known);
    lock.lock();
    if (next != refused_ || answer.members.empty()) return;
    WithdrawRights(setup_.config, setup_.directory, *next, std::move(answer.members));
    if (catalog_) std::ignore = UpdateCatalog();  // It changes groups and mappings in one commit.
    ShutOut(*next);
  }

  Result<> Adopt(const HubConfig& config) {
    const std::lock_guard lock(mutex_);
    ShutOut(config.people);
    TRY(CheckReloadable(setup_.config, config));
    Setup next = TRY(Setup::Read(config, setup_.identity()));
    if (!server_) {  // The first Build() has yet to begin.
      refused_.reset();
      setup_ = std::move(next);
      return {};
    }
    next.directory = TRY(DirectoryFor(config.people));
    LeaveOutDoubtful(next.config, setup_.directory, stale_, next.directory);
    Result<> outcome = Try(next);
    if (outcome) {
      setup_ = std::move(next);
      refused_.reset();
      ++reloads_;
      directory_due_ = Now();
      std::ignore =
          catalog_->EndRevokedSessions();  // Follow() does it again, but first waits for the historians.
    }
    mirrors_.Watch(setup_.config.AllMirrors(), stop_.get_token());
    Follow();
    return outcome;
  }

  // Changes the database, or nothing. Either way, the server's files must then be put right by Follow().
  Result<> Try(const Setup& next) {
    const MirrorContacts known = mirrors_.contacts();
    std::vector<Endpoint> both = setup_.config.AllMirrors();
    std::ranges::copy(next.config.AllMirrors(), std::back_inserter(both));
    mirrors_.Watch(both, stop_.get_token());
    for (const auto& [name, contact] : mirrors_.contacts()) {
      if (!contact.address && !known.contains(name)) return Fail(contact.failure, "check that mirror's name");
    }
    TRY(server_->Stage(next.files));
    // A new file may use a table that a plant has only just made.
    const HistorianLooks looks =
        next.config.sql_files != setup_.config.sql_files ? TRY(Look(known)) : HistorianLooks();
    const Declarations declared = DeclarationsOf(next);
    const std::vector<SqlFile>& files = next.config.sql_files;
    Result<> outcome = WhileBusy(
        [&] { return catalog_->Update(declared, files, looks, HubCatalog::OnFailingFile::kRefuse); });
    if (outcome || outcome.error().code != kCatalogBusy || TRY(catalog_->OnlyAdds(declared, files)))
      return outcome;
    TRY(catalog_->CheckFiles(declared, files, looks));
    // No reader may decide how long they keep a right.
    return WhileBusy([&] { return catalog_->ForceUpdate(declared, files, looks); });
  }

  Result<> WhileBusy(const std::function<Result<>()>& update) {
    for (const Instant deadline = Now() + kReloadPatience;;) {
      Result<> outcome = update();
      if (outcome || outcome.error().code != kCatalogBusy || Now() > deadline ||
          !Sleep(500ms, stop_.get_token()))
        return outcome;
    }
  }

  // A directory that is down must not keep a reload from shutting somebody out. So it is asked only what is
  // new.
  Result<DirectoryMembers> DirectoryFor(const People& people) const {
    const People& old = setup_.config.people;
    DirectoryMembers members = setup_.directory;
    DirectoryFilters filters = GroupFilters(people);
    if (people.ldap == old.ldap) {
      for (const std::string& filter : GroupFilters(old)) filters.erase(filter);
    }
    DirectoryAnswer answer = SearchDirectory(people, filters, stop_.get_token());
    TRY(answer.outcome);
    answer.members.merge(members);
    return answer.members;
  }

  void RefreshDirectory() {
    std::unique_lock lock(mutex_);
    if (!server_ || Now() < directory_due_) return;
    const People people = setup_.config.people;
    const uint64_t reloads = reloads_;
    const DirectoryMembers known = setup_.directory;
    lock.unlock();
    DirectoryAnswer answer = SearchDirectory(people, AllFilters(people), stop_.get_token(), known);
    lock.lock();
    if (reloads == reloads_) TakeDirectory(std::move(answer));
    lock.unlock();
    AskAboutRefusedReload();
  }

  // A filter that has no answer keeps its last one.
  void TakeDirectory(DirectoryAnswer answer) {
    stale_ = AllFilters(setup_.config.people);
    std::erase_if(stale_, [&](const std::string& filter) { return answer.members.contains(filter); });
    for (const auto& last : setup_.directory) {
      if (stale_.contains(last.first)) answer.members.insert(last);
    }
    LeaveOutDoubtful(setup_.config, setup_.directory, stale_, answer.members);
    setup_.directory = std::move(answer.members);
    troubles_.Note("keeping the groups' members", KeepMembers(setup_.config, setup_.directory));
    const bool whole = stop_.stop_requested() || troubles_.Note("the directory", answer.outcome);
    const std::optional<LdapConfig>& ldap = setup_.config.people.ldap;
    // With STARTTLS, a login never goes on to the next server once one has accepted its connection.
    if (ldap) setup_.files.OrderLdapHosts(*ldap, answer.hosts);
    directory_due_ =
        !ldap ? Instant::max() : Now() + (whole ? ldap->refresh : std::min<Duration>(ldap->refresh, 10s));
  }

  const Fd lock_;
  std::stop_source stop_;
  Troubles troubles_;
  Guarded<Json> status_;
  Guarded<std::optional<Error>> fatal_;
  MirrorWatch mirrors_;
  std::atomic<Instant> answered_at_;  // When its server last took a connection on the readers' port.
  std::atomic<bool> reload_needs_utf8_ = false;
  std::atomic<bool> other_locale_due_ = false;  // A reload waits until the database has been made again.

  std::mutex mutex_;  // Held for a whole look or reload. It guards the members down to the blank line.
  Setup setup_;
  uint64_t reloads_ = 0;
  std::shared_ptr<const People> refused_;  // Of the last reload, if that was refused.
  Instant directory_due_;
  DirectoryFilters stale_;  // The last search left these without an answer.
  ClientCertificates certificates_;
  std::optional<Instant> failing_since_;
  HealthLog health_log_;
  PlantDefaults defaults_;
  std::vector<std::string> made_with_;  // The server's PlantDefaults::initdb_arguments.
  std::unique_ptr<HubServer> server_;
  std::unique_ptr<HubCatalog> catalog_;

  std::unique_ptr<HttpServer> http_;
  Threads threads_;
};

}  // namespace

Result<std::unique_ptr<HubNode>> StartHub(const HubConfig& config) {
  if (geteuid() == 0)
    return Fail("PostgreSQL does not run as root", "run the hub as the user that owns its data_dir");
  AllowManyFiles();
  Fd lock = TRY(WithHint(ClaimDataDir(config.data_dir, kHubOwner),
                         "data_dir must be a directory in which this user can write"));
  auto hub = std::make_unique<RunningHub>(std::move(lock), TRY(Setup::Read(config)));
  TRY(hub->Start());
  return hub;
}

}  // namespace pgdiode
