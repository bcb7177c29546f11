#include "past/restore/todays_rights.h"

#include <sstream>

#include "mirror/succession.h"
#include "past/moments/target.h"
#include "pgext/shared/bulletin_page.h"
#include "standby/process/running_standby.h"

namespace pgdiode {
namespace {

using Logins = RightsOverride::Logins;

constexpr Duration kPollInterval = 250ms;
constexpr Duration kObjectsInterval = 1s;
constexpr int kObjectsShare = 5;  // With very many tables, their privileges are read a fifth of the time.

// The mirror's pg_hba.conf is its whole verdict on who may log in now. The first rule that matches counts.
constexpr const char* kLogins = R"(
  WITH rules AS MATERIALIZED (SELECT * FROM pg_hba_file_rules)
  SELECT role, db FROM rules a, unnest(user_name) role, unnest(database) db
  WHERE auth_method = 'scram-sha-256' AND NOT EXISTS (
    SELECT FROM rules r WHERE r.auth_method = 'reject' AND r.line_number < a.line_number
      AND r.user_name && ARRAY[role, 'all'] AND r.database && ARRAY[db, 'all']))";

// Leaves out what the plant has dropped ahead of replay. `closed` is as in pgext/closed_objects.h.
void ForgetDropped(const std::string& closed, Oid database, CatalogObjects& objects) {
  std::istringstream numbers(closed);
  for (Oid in = 0, kind = 0, first = 0, last = 0, role = 0, column = 0;
       numbers >> in >> kind >> first >> last >> role >> column;) {
    if (in != database) continue;
    const auto letter = static_cast<ObjectId::Kind>(kind);
    if (column == 0) {
      objects.erase(objects.lower_bound({letter, first}), objects.upper_bound({letter, last}));
    } else if (const auto table = objects.find({letter, first}); table != objects.end()) {
      std::erase_if(table->second.privileges.grants,
                    [&](const Grant& grant) { return std::cmp_equal(grant.column, column); });
    }
  }
}

// All but `databases`.
Result<TodaysRights> ReadLoginsAndRoles(Connection& session) {
  if (TRY(session.QueryValue("SHOW pgdiode.reason")) == BulletinPage::kSilence.reason.data())
    return Fail("the mirror's pgdiode process does not respond");
  TodaysRights rights{.roles = TRY(ReadRoleDefinitions(session))};
  rights.database_oids = TRY(ReadAllDatabases(session));
  rights.role_oids = TRY(ReadRoleOids(session));
  const auto databases = TRY(ReadOpenDatabases(session));
  std::set<std::string> readers;
  for (const Row& row : TRY(session.Query(kLogins))) {
    if (!databases.contains(row[1])) continue;
    rights.logins.emplace(row[0], row[1]);
    readers.insert(row[0]);
  }
  if (readers.empty() && TRY(session.QueryValue("SHOW pgdiode.state")) != "live")
    return Fail("the mirror is closed to readers");
  for (auto& [name, role] : rights.roles) {
    if (readers.contains(name)) {
      // If the server or the database had this on then, it would open every large object.
      if (std::ranges::none_of(role.settings[""], DecidesOnLargeObjects))
        role.settings[""].insert("lo_compat_privileges=off");
    } else {
      role.attributes["rolpassword"].clear();
    }
  }
  return rights;
}

}  // namespace

RightsPoller::RightsPoller(Path mirror_data_dir, WallTime moment)
    : data_dir_(std::move(mirror_data_dir)), moment_(moment) {
  thread_.Every("past-rights", kPollInterval, [this] { Poll(); });
}

Result<std::shared_ptr<const TodaysRights>> RightsPoller::Latest() const {
  const Answer answer = answer_.Get();
  if (Now() < answer.valid_until) return answer.rights;
  if (!answer.rights && (answer.last_failure.message.empty() || Now() < first_answer_due_)) return nullptr;
  return Fail("no running mirror can say what today's rights are: " +
                  (answer.last_failure.message.empty() ? "it does not answer" : answer.last_failure.message),
              "readers can log in once the mirror is open");
}

void RightsPoller::Watch(const std::string& database, std::vector<RowsDigest> digests) {
  watched_.With([&](auto& watched) { watched[database] = std::move(digests); });
  watches_more_ = true;
}

void RightsPoller::Poll() {
  const Result<> asked = Ask();
  if (!asked) mirror_.reset();
  answer_.With([&](Answer& answer) { answer.last_failure = asked ? Error{} : asked.error(); });
}

Result<> RightsPoller::Ask() {
  if (!mirror_) mirror_ = TRY(FindMirror());
  const Instant began = Now();
  std::shared_ptr<const TodaysRights> known = answer_.Get().rights;
  TodaysRights rights = TRY(ReadLoginsAndRoles(mirror_->session));
  if (watches_more_.exchange(false)) objects_due_ = {};
  if (!known || rights.logins != known->logins || rights.roles != known->roles || began >= objects_due_) {
    for (const auto& [role, database] : rights.logins) rights.databases[database];
    const auto watched = watched_.Get();
    // These two come first, since replay may catch up at any time.
    const std::string closed = TRY(mirror_->session.QueryValue("SHOW pgdiode.closed_objects"));
    rights.predate_moment =
        TRY(mirror_->session.QueryValue(
            fmt::format("SELECT pg_last_xact_replay_timestamp() < '{}'", FormatExactTime(moment_)))) == "t";
    for (auto& [database, objects] : rights.databases) {
      Connection session = TRY(mirror_->connect(database));
      objects = TRY(ReadObjects(session));
      ForgetDropped(closed, rights.database_oids[database], objects);
      if (watched.contains(database))
        rights.unchanged_tables[database] = FindUnchanged(session, watched.at(database));
    }
    // An old membership and a new grant could add up to a right that nobody ever had.
    const TodaysRights again = TRY(ReadLoginsAndRoles(mirror_->session));
    if (again.roles != rights.roles || again.logins != rights.logins) return Fail("its roles keep changing");
    objects_take_ = Now() - began;
    objects_due_ = began + std::max(kObjectsInterval, kObjectsShare * objects_take_);
    if (!known || rights != *known) known = std::make_shared<TodaysRights>(std::move(rights));
  }
  answer_.Set({known, Now() + kAnswerLasts + objects_take_});
  return {};
}

// During a reseed the mirror has two databases, and only one admits readers.
Result<RightsPoller::Mirror> RightsPoller::FindMirror() const {
  Error failure{"the mirror is not running"};
  for (const auto& [number, directory] : TRY(ListDatabases(RealDisk(), data_dir_))) {
    const Result<Connect> connect = ConnectToRunningStandby(PgdataOf(directory));
    if (!connect) continue;
    for (const char* database : {"postgres", "template1"}) {  // The plant may have dropped either.
      Result<Connection> session = (*connect)(database);
      const Result<TodaysRights> rights = session ? ReadLoginsAndRoles(*session) : Fail(session.error());
      if (rights) return Mirror{std::move(*session), *connect};
      failure = rights.error();
    }
  }
  return Fail(failure);
}

}  // namespace pgdiode
