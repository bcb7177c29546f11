#include "standby/access/login_probe.h"

#include <algorithm>

#include "primary/inventory/collations.h"
#include "standby/access/setback.h"
#include "standby/process/own_session.h"

namespace pgdiode {
namespace {

constexpr Duration kInterval = 1s;  // Between rounds, while something changes or is amiss.
constexpr Duration kQuietInterval = 10s;
constexpr Duration kSecondTry = 250ms;
constexpr Duration kAfterFailure = 2s;  // Each is a line in the log.
constexpr Duration kAfterSuccess = 20s;
constexpr Duration kAfterInspection = 1min;  // Unless a catalog changes.
constexpr Duration kPatience = 5s;
constexpr Duration kFullFor = 5s;
constexpr const char* kNoVerdict = "no verdict";  // An Error::code.
// For each kind of check. What is left over waits for the next round.
constexpr Duration kTimePerRound = 200ms;
constexpr size_t kOthersPerTrial = 20;

// The readers that may enter each database, the best of each kind first. $1 and $2 pair them up. The columns
// after the names are the circumstances, whether a limit of the plant's has at most one connection left, and
// whether the password works.
constexpr const char* kTrials = R"(
    WITH sessions AS MATERIALIZED (SELECT datid, usesysid FROM pg_stat_get_activity(NULL) WHERE datid IS NOT NULL),
    readers AS MATERIALIZED (
        SELECT oid, rolname, coalesce(rolpassword LIKE 'SCRAM%', false) AND coalesce(rolvaliduntil > now(), true) ok,
            rolconnlimit::text || ARRAY(SELECT setdatabase::text || setconfig::text FROM pg_db_role_setting
                                        WHERE setrole = r.oid ORDER BY 1)::text AS kind,
            rolconnlimit > 0 AND rolconnlimit <= 1 + (SELECT count(*) FROM sessions WHERE usesysid = r.oid) crowded
        FROM pg_authid r WHERE oid = ANY ($1::oid[])),
    databases AS MATERIALIZED (
        SELECT oid, datname,
            oid::text || ARRAY(SELECT setconfig::text FROM pg_db_role_setting
                               WHERE setrole = 0 AND setdatabase IN (0, d.oid) ORDER BY 1)::text AS kind,
            datconnlimit > 0 AND datconnlimit <= 1 + (SELECT count(*) FROM sessions WHERE datid = d.oid) crowded
        FROM pg_database d WHERE datallowconn AND datconnlimit NOT IN (0, -2) AND datname <> 'template1')
    SELECT datname, rolname, md5(d.kind || r.kind), d.crowded OR r.crowded, ok
    FROM databases d JOIN readers r ON has_database_privilege(r.oid, d.oid, 'CONNECT')
        JOIN unnest($1::oid[], $2::oid[]) admitted (role, database) ON role = r.oid AND database = d.oid
    ORDER BY d.oid, r.kind, NOT ok, r.oid)";

constexpr const char* kHasTables =
    "SELECT FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'p', 'm', 'f') LIMIT 1";

// Only a build without lz4 looks at the columns.
constexpr const char* kUnreadableColumns = R"(
    SELECT FROM pg_attribute WHERE attcompression = 'l' AND NOT attisdropped AND NOT EXISTS (
        SELECT FROM pg_settings WHERE name = 'default_toast_compression' AND 'lz4' = ANY (enumvals)) LIMIT 1)";

// Whether a login trigger, or a function that it may call, asks how its client has connected.
constexpr const char* kAsksForRoute = R"(
    SELECT EXISTS (SELECT FROM pg_event_trigger WHERE evtevent = 'login' AND evtenabled <> 'D') AND EXISTS (
        SELECT FROM pg_proc WHERE oid >= 16384 AND coalesce(pg_get_function_sqlbody(oid), prosrc)
            ~* 'inet_server_|client_(addr|port|hostname)|pg_stat_(ssl|gssapi)|ssl_|system_user|application_name'))";

constexpr const char* kMd5Readers = R"(
    SELECT min(rolname::text), count(*) FROM pg_authid WHERE oid = ANY ($1::oid[]) AND rolpassword LIKE 'md5%'
    HAVING count(*) > 0)";

// An old version may have no script of its own any more, but its successor's library still serves it.
constexpr const char* kHasExtension = R"(
    SELECT CASE WHEN NOT EXISTS (SELECT FROM pg_available_extensions() WHERE name = $1) THEN false
        WHEN EXISTS (SELECT FROM pg_available_extensions() WHERE name = $1 AND default_version = $2) THEN true
        WHEN EXISTS (SELECT FROM pg_available_extension_versions() WHERE name = $1 AND version = $2) THEN true
        ELSE EXISTS (SELECT FROM pg_extension_update_paths($1::name) WHERE source = $2) END)";

std::string OidArray(const Admissions& admissions, Oid Admission::*field) {
  std::string text;
  for (const Admission& admission : admissions)
    text += fmt::format("{}{}", text.empty() ? "" : ",", admission.*field);
  return "{" + text + "}";
}

// A standby refuses a transaction at that level, so each reader of such a plant chooses another.
bool DefaultsToSerializable(const Inventory& plant) {
  const auto level = plant.settings.find("default_transaction_isolation");
  return level != plant.settings.end() && level->second == "serializable";
}

Result<> AskAQuery(const std::string& conninfo, const Inventory& plant, const std::stop_token& stop) {
  ConnectOptions options{.timeout = kPatience};
  if (DefaultsToSerializable(plant)) options.settings["default_transaction_isolation"] = "repeatable read";
  Connection session = TRY(Connection::Open(conninfo, options, stop));
  return session.Analyze("SELECT 1");  // An audit must not show a statement that this reader never ran.
}

// The server's own words, and their cure on a mirror.
Error Explain(const Error& error) {
  constexpr std::string_view kFatal = "FATAL: ";
  const size_t fatal = error.message.find(kFatal);
  const std::string words = error.message.substr(fatal == std::string::npos ? 0 : fatal + kFatal.size());
  const std::map<std::string_view, const char*> cures = {
      {"serializable",
       "on the plant, set default_transaction_isolation = 'repeatable read' for the readers' roles"},
      {"could not access file", "install that library on this machine"},
      {"could not load library", "install that library on this machine"},
      {"timeout expired", "check the standby's disk and processes"}};
  for (const auto& [sign, cure] : cures) {
    if (words.find(sign) != std::string::npos) return {words, cure};
  }
  return {words, "check what the plant sets for that role and database, and its login triggers"};
}

// Whether a function of the plant's has refused the login, and not because it tried to write.
bool RefusedByFunction(const Error& error) {
  const auto says = [&](const char* words) { return error.message.find(words) != std::string::npos; };
  return says("CONTEXT: ") && !says("read-only transaction") && !says("recovery");
}

// After any other setback, what was last found stands.
bool TellsOfServer(Setback setback) { return setback == Setback::kOther || setback == Setback::kSlow; }

// Replay may drop a database after we have listed it. One that has only lost its directory is still listed.
bool WasDropped(const Error& error) {
  const auto says = [&](const char* words) { return error.message.find(words) != std::string::npos; };
  return says("cannot connect to invalid database") ||
         (says("FATAL: database ") && says("does not exist") && !says("subdirectory"));
}

// It has a code unless the server refused the login because of the database.
Error WhyShutOut(Error error) {
  if (error.code.empty() && SetbackIn(error) == Setback::kOther &&
      error.message.find("FATAL: ") != std::string::npos)
    return Explain(error);
  if (error.code.empty()) error.code = kNoVerdict;
  return error;
}

bool Differ(const LoginProbe::Orders& one, const LoginProbe::Orders& other) {
  const auto key = [](const LoginProbe::Orders& orders) {
    return std::tie(orders.superuser, orders.home, orders.readers, orders.unloaded, orders.awaited,
                    orders.changes);
  };
  return key(one) != key(other) || one.unfit.size() != other.unfit.size();
}

}  // namespace

void LoginProbe::Check::Note(const Result<>& outcome, Duration valid_for) {
  tried = Now();
  failures = outcome ? 0 : std::min(failures + 1, 2);
  if (failures != 1) failure = outcome ? std::nullopt : std::optional(outcome.error());
  due = tried + (outcome ? valid_for : failure ? kAfterFailure : kSecondTry);
}

LoginProbe::LoginProbe(const DataDirectory& directory, Signal& wake)
    : directory_(directory),
      wake_(wake),
      thread_(StartThread("standby-prober", [this](const std::stop_token& stop) { Run(stop); })) {}

void LoginProbe::Order(Orders orders) {
  orders_.With([&](std::optional<Orders>& held) {
    // Only an opening or a closing waits for us.
    if (!held || held->readers.empty() != orders.readers.empty() || held->unfit.size() != orders.unfit.size())
      ordered_.Notify();
    held = std::move(orders);
  });
}

void LoginProbe::Run(const std::stop_token& stop) {
  Check rounds;
  Orders last;
  Instant quiet_until;  // No round is needed before this, unless the orders change.
  while (!stop.stop_requested()) {
    const uint64_t seen = ordered_.count();
    const Instant began = Now();
    const std::optional<Orders> orders = orders_.Get();
    const bool due = orders && (began >= quiet_until || orders->nearly_full || Differ(*orders, last));
    if (due) {
      last = *orders;
      Result<Report> report = Round(*orders, stop);
      if (stop.stop_requested()) return;
      const bool well = report && report->refusals.Places().empty() && began > full_until_ + kInterval &&
                        !(report->verdict && report->verdict->fault);
      quiet_until = well ? std::min(began + kQuietInterval, NextDue()) : began;
      if (report || TellsOfServer(SetbackIn(report.error())))
        rounds.Note(report ? Result<>() : Fail(report.error()), kInterval);
      if (!report && session_ && !session_->Query("SELECT")) session_.reset();
      if (!report && rounds.failure) {
        const Error cause = Explain(*rounds.failure);
        report = *report_.Get();
        report->verdict = {Error{"the standby does not answer: " + cause.message, cause.hint}};
      }
      if (report) Publish(std::move(*report));
      wake_.Notify();
    }
    const Instant next = std::clamp(due ? std::min(rounds.due, NextDue()) : quiet_until, began + kSecondTry,
                                    began + kInterval);
    // However many roles and databases there are, we take at most a fifth of a core.
    const Duration rest = std::min<Duration>(4 * (Now() - began), 2s);
    ordered_.Wait(seen, std::max(next, Now() + rest), stop);
  }
}

void LoginProbe::Publish(Report report) {
  std::optional<Answerability>& verdict = report.verdict;
  const bool slow = verdict && verdict->fault && SetbackIn(*verdict->fault) == Setback::kSlow;
  slow_.Set(slow);
  if (slow) verdict->slow = !slow_.Over(kSlowestAnswer);
  report_.Set(std::make_shared<const Report>(std::move(report)));
}

Instant LoginProbe::NextDue() const {
  Instant next = Instant::max();
  for (const auto& [name, database] : databases_) {
    next = std::min(next, database.inspection.due);
    for (const auto& [role, trial] : database.trials) next = std::min(next, trial.due);
  }
  return next;
}

Result<LoginProbe::Report> LoginProbe::Round(const Orders& orders, const std::stop_token& stop) {
  if (!session_) session_ = TRY(Enter(orders, orders.home, stop));
  TRY(ListDatabases());
  if (std::exchange(changes_, orders.changes) != orders.changes) {
    for (auto& [name, database] : databases_)
      database.inspection.due = std::min(database.inspection.due, database.inspection.tried + kAfterFailure);
  }
  TRY(Inspect(orders, stop));
  Report report{.inspected = true, .refusals = TRY(Refuse(orders, stop))};
  if (orders.readers.empty()) return report;
  TRY(ListTrials(orders.readers, report.refusals));
  Try(orders, stop);
  report.verdict = TRY(Conclude(orders.readers));
  if (DefaultsToSerializable(*orders.plant)) {
    report.verdict->warnings.emplace_back(
        "the plant's transactions are serializable by default, which a standby refuses, so a reader's fail "
        "unless "
        "it chooses another level. Hint: on the plant, set default_transaction_isolation = 'repeatable read' "
        "for "
        "the readers' roles");
  }
  return report;
}

Result<Connection> LoginProbe::Enter(const Orders& orders, const std::string& database,
                                     const std::stop_token& stop) const {
  return OpenOwnSession(directory_.Conninfo(orders.superuser, database), directory_.major_version(), stop);
}

Result<> LoginProbe::ListDatabases() {
  const Rows rows =
      TRY(session_->Query("SELECT datname FROM pg_database WHERE datallowconn AND datconnlimit <> -2"));
  std::map<std::string, Database> known = std::exchange(databases_, {});
  for (const Row& row : rows) databases_[row.at(0)] = std::move(known[row.at(0)]);
  return {};
}

Result<> LoginProbe::Inspect(const Orders& orders, const std::stop_token& stop) {
  std::multimap<Instant, std::pair<std::string, Check*>> queue;
  const Instant began = Now();
  for (auto& [name, database] : databases_) {
    if (database.inspection.due <= began)
      queue.insert({database.inspection.due, {name, &database.inspection}});
  }
  for (const auto& [due, entry] : queue) {
    const auto& [name, check] = entry;
    const bool is_new = due == Instant();
    if (!is_new && Now() - began > kTimePerRound) break;
    Result<Connection> session = Enter(orders, name, stop);
    if (!session && WasDropped(session.error())) continue;
    const Result<> outcome =
        session ? InspectOne(*session, orders, databases_[name]) : Fail(WhyShutOut(session.error()));
    // If no database lets us in, it is not this one's fault.
    if (!session && SetbackIn(session.error()) == Setback::kOther) TRY(Enter(orders, orders.home, stop));
    // Nor is a timeout, a full server, or a catalog that is locked for a while.
    if (!outcome && !outcome.error().code.empty()) {
      if (is_new) return Fail(outcome.error());
      check->due = Now() + kAfterFailure;
      continue;
    }
    if (session || is_new) check->failures = 1;  // That is proof enough.
    const bool was_fit = !check->failure;
    check->Note(outcome, kAfterInspection);
    if (was_fit == !check->failure) continue;
    for (auto& [role, trial] : databases_[name].trials) trial.due = Instant();
  }
  return {};
}

// A failure that is no verdict on the database has a code.
Result<> LoginProbe::InspectOne(Connection& session, const Orders& orders, Database& database) {
  const auto ask = [&](const char* query, const Row& params = {}) {
    Result<Rows> rows = session.Query(query, params);
    if (!rows && rows.error().code.empty()) rows.error().code = kNoVerdict;
    return rows;
  };
  database.has_tables = !TRY(ask(kHasTables)).empty();
  database.unreadable_columns = !TRY(ask(kUnreadableColumns)).empty();
  const Rows extensions = TRY(ask("SELECT extname, extversion FROM pg_extension ORDER BY 1"));
  const std::vector<std::string> surveyed = orders.plant->LibrariesToPreload();
  database.awaited.reset();
  for (const Row& row : extensions) {
    const std::pair extension(row.at(0), row.at(1));
    if (!have_.contains(extension) && TRY(ask(kHasExtension, row)) != Rows{{"t"}}) {
      return Fail(fmt::format("it uses extension {} {}, which this machine lacks", row[0], row[1]),
                  "install the plant's release of its package for this PostgreSQL version");
    }
    have_.insert(extension);
    const bool unsurveyed = orders.plant->Preloads(row[0]) && std::ranges::count(surveyed, row[0]) == 0;
    if (unsurveyed || orders.awaited.contains(row[0])) database.awaited = row[0];
    if (orders.unloaded.contains(row[0])) {
      return Fail(
          fmt::format("the plant preloads the library of its extension {}, which does not load here", row[0]),
          "the log says why. Repair it, and restart the mirror");
    }
  }
  // Without the collators, nothing is known of a version that is not in use yet.
  if (orders.plant->collators.empty()) return {};
  const auto unmatched = FindUnmatchedCollation(session, *orders.plant, orders.libc_version);
  const auto compared = collation_digests_.Compare(session, orders.plant->collation_digests);
  if (compared && compared->unlike && !(unmatched && *unmatched)) {
    return Fail(
        fmt::format(
            "its locale \"{}\" has another order or other cases on this machine than on the plant, so text "
            "indexes could give wrong rows",
            *compared->unlike),
        fmt::format("copy the plant's files of that locale and restart the mirror, or {}",
                    kCureOfOtherOrder));
  }
  // The last verdict stands. A collation that this build cannot open fails readers' queries too.
  if (!unmatched)
    return database.inspection.failure ? Fail(Error{unmatched.error().message, "", kNoVerdict}) : Result<>();
  if (!*unmatched) {
    if (!compared) return Fail(Error{compared.error().message, "", kNoVerdict});
    // A missing digest is no verdict. One that never comes is of a database that the sender may not enter.
    if (compared->uncompared && orders.plant->survey_unfinished && !database.locales_passed) {
      return Fail(
          fmt::format("its locale \"{}\" has yet to be compared with the plant's", *compared->uncompared),
          "wait until the sender has looked into each of the plant's databases");
    }
    database.locales_passed = true;
    return {};
  }
  return Fail(
      fmt::format("this machine sorts its {} locale \"{}\" by version {}, and the plant does not, so text "
                  "indexes could give wrong rows",
                  (*unmatched)->provider, (*unmatched)->locale, (*unmatched)->version),
      kCureOfOtherOrder);
}

Result<Refusals> LoginProbe::Refuse(const Orders& orders, const std::stop_token& stop) {
  Refusals refusals;
  for (const auto& [oid, why] : orders.unfit) {
    for (const Row& row : TRY(session_->Query(
             "SELECT datname FROM pg_database WHERE oid = $1 AND datallowconn", {std::to_string(oid)})))
      refusals.Add({row.at(0), ""}, why);
  }
  for (const auto& [name, database] : databases_) {
    if (database.inspection.failure) refusals.Add({name, ""}, *database.inspection.failure);
  }
  TRY(role_settings_.Refuse(
      *session_, [&] { return Enter(orders, orders.home, stop); }, refusals));
  for (const auto& [name, database] : databases_) {
    if (!database.awaited) continue;
    refusals.Add({name, ""},
                 {fmt::format("the plant now preloads the library of its extension {}", *database.awaited),
                  "the standby restarts to load it, once no transaction is open", Refusals::kOnlyNewcomers});
  }
  return refusals;
}

Result<> LoginProbe::ListTrials(const Admissions& readers, const Refusals& refusals) {
  const Rows rows = TRY(session_->Query(
      kTrials, {OidArray(readers, &Admission::role), OidArray(readers, &Admission::database)}));
  std::map<std::string, std::map<std::string, Trial>> known;
  for (auto& [name, database] : databases_) known[name] = std::exchange(database.trials, {});
  std::map<std::string, Trial*> first;  // By circumstances.
  for (const Row& row : rows) {
    const auto database = databases_.find(row.at(0));
    if (database == databases_.end()) continue;
    if (const auto found = first.find(row.at(2)); found != first.end()) {
      if (row.at(3) != "t" && row.at(4) == "t" && !refusals.Of(row[0], row[1]))
        found->second->others.push_back(row[1]);
      continue;
    }
    Trial& trial = database->second.trials[row.at(1)] = std::move(known[row[0]][row[1]]);
    first[row[2]] = &trial;
    trial.others.clear();
    if (std::exchange(trial.circumstances, row.at(2)) != row[2]) trial.due = Instant();
    trial.crowded = row.at(3) == "t";
    trial.hopeless = refusals.Of(row[0], row[1]);
    // Our socket asks for no password.
    if (!trial.hopeless && row.at(4) != "t") {
      trial.hopeless = Error{fmt::format("role {} has no SCRAM password that is still valid", row[1]),
                             "on the plant, give it one while password_encryption is scram-sha-256"};
    }
  }
  return {};
}

void LoginProbe::Try(const Orders& orders, const std::stop_token& stop) {
  struct Entry {
    const std::string* database;
    const std::string* role;
    Trial* trial;
  };
  std::vector<Entry> queue;
  const Instant began = Now();
  for (auto& [name, database] : databases_) {
    for (auto& [role, trial] : database.trials) {
      // The plant's own limit may be in use to the last connection. Those readers are being answered.
      const bool in_the_way = trial.crowded && trial.due != Instant() && trial.failures == 0;
      if (trial.hopeless || in_the_way) {
        if (trial.due <= began) trial.due = began + kInterval;
      } else {
        queue.push_back({&name, &role, &trial});
      }
    }
  }
  std::ranges::sort(queue, {}, [](const Entry& entry) { return entry.trial->due; });
  // One that passed is tried in every round, since whatever ails the whole server will show in it.
  bool sampled = false;
  for (const auto& [database, role, trial] : queue) {
    if (sampled && Now() - began > kTimePerRound) break;
    const bool passed = trial->failures == 0;
    if (trial->due > began && (sampled || !passed)) continue;
    if (!passed && Now() - began > kTimePerRound) continue;
    sampled |= passed;
    const Result<> outcome = AskAQuery(directory_.Conninfo(*role, *database), *orders.plant, stop);
    const Setback setback = outcome ? Setback::kOther : SetbackIn(outcome.error());
    if (setback == Setback::kInTheWay || setback == Setback::kNoLogin ||
        (!outcome && WasDropped(outcome.error()))) {
      trial->due = Now() + kAfterFailure;
      continue;
    }
    // Where every connection is taken, readers are being answered.
    if (setback == Setback::kFull) full_until_ = Now() + kFullFor;
    const bool at_its_limit = setback == Setback::kFull ||
                              (!outcome && trial->crowded &&
                               outcome.error().message.find("too many connections") != std::string::npos);
    const bool was_fit = !trial->failure;
    trial->Note(outcome || at_its_limit ? Result<>() : Fail(Explain(outcome.error())), kAfterSuccess);
    if (trial->failure) {
      trial->for_its_route = RefusedByFunction(*trial->failure) &&
                             AsksForRoute(orders, *database, stop).value_or(was_fit || trial->for_its_route);
    }
    if (trial->failure && setback == Setback::kOther) TryOthers(orders, *database, *trial, stop);
    if (!trial->failure || setback != Setback::kOther) trial->stand_in.reset();
    if (outcome || at_its_limit ? was_fit : !passed) continue;
    // The others may have changed alike.
    for (const Entry& other : queue) {
      if (other.trial->tried < began) other.trial->due = std::min(other.trial->due, began);
    }
  }
}

// Nothing if that cannot be found out now.
std::optional<bool> LoginProbe::AsksForRoute(const Orders& orders, const std::string& database,
                                             const std::stop_token& stop) const {
  Result<Connection> session = Enter(orders, database, stop);
  if (!session) return std::nullopt;
  const Result<std::string> asks = session->QueryValue(kAsksForRoute);
  return asks ? std::optional(*asks == "t") : std::nullopt;
}

// A login trigger or a privilege may single one reader out. Each call goes on where the last one stopped.
void LoginProbe::TryOthers(const Orders& orders, const std::string& database, Trial& trial,
                           const std::stop_token& stop) {
  const std::optional<std::string> last = std::exchange(trial.stand_in, {});
  for (size_t tried = 0; tried < std::min(kOthersPerTrial, trial.others.size());
       ++tried, ++trial.next_other) {
    // From the newest, which is the least like the first.
    const std::string& role = trial.others[trial.others.size() - 1 - trial.next_other % trial.others.size()];
    const Result<> outcome = AskAQuery(directory_.Conninfo(role, database), *orders.plant, stop);
    const Setback setback = outcome ? Setback::kOther : SetbackIn(outcome.error());
    if (outcome || (role == last && !TellsOfServer(setback))) trial.stand_in = role;
    if (trial.stand_in || setback == Setback::kSlow) return;
  }
}

Result<Answerability> LoginProbe::Conclude(const Admissions& readers) {
  std::set<std::string> warnings;
  std::vector<DatabaseFindings> databases;
  for (const Row& row : TRY(session_->Query("SELECT datname FROM pg_database WHERE datname !~ "
                                            "'^template[01]$' AND datconnlimit <> -2 ORDER BY 1"))) {
    DatabaseFindings& findings = databases.emplace_back(DatabaseFindings{row.at(0), /*has_tables=*/true});
    if (const auto database = databases_.find(row[0]); database != databases_.end()) {
      findings.has_tables = database->second.has_tables;
      if (database->second.unreadable_columns) {
        warnings.insert(
            fmt::format("queries fail on the columns of database {} that are compressed with lz4. Hint: "
                        "install a build of "
                        "PostgreSQL that has lz4",
                        row[0]));
      }
      for (const auto& [role, trial] : database->second.trials) {
        findings.trials[role] = trial.hopeless ? trial.hopeless : trial.failure;
        // No trial could come from a reader's address, so this one says nothing of readers.
        if (!trial.hopeless && trial.failure && trial.for_its_route) {
          findings.trials[role].reset();
          warnings.insert(
              fmt::format("readers' logins to database {} are not checked, since a login trigger refuses the "
                          "mirror's own. "
                          "Hint: let it admit a session whose inet_client_addr() is NULL",
                          row[0]));
        }
        if (trial.stand_in && !trial.hopeless) findings.trials.try_emplace(*trial.stand_in);
      }
    }
  }
  Answerability verdict = JudgeFindings(databases);
  verdict.warnings.insert(verdict.warnings.end(), warnings.begin(), warnings.end());
  for (const Row& row : TRY(session_->Query(kMd5Readers, {OidArray(readers, &Admission::role)}))) {
    verdict.warnings.push_back(
        fmt::format("role {}{} cannot log in with an MD5 password. Hint: on the plant, set it again while "
                    "password_encryption is scram-sha-256",
                    row.at(0), row.at(1) == "1" ? "" : fmt::format(", among {} in all,", row[1])));
  }
  if (Now() < full_until_) {
    verdict.warnings.emplace_back(
        "every connection is taken, so newcomers are refused. Hint: raise postgres.max_connections, or add a "
        "mirror");
  }
  return verdict;
}

}  // namespace pgdiode
