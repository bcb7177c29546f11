#include "standby/access/role_settings.h"

#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string.hpp>

#include "standby/access/settings_choice.h"

namespace pgdiode {
namespace {

constexpr Duration kTryAgainAfter = 5s;

// Each is in the encoding of the database where it was set. So it is cut only in an escaped form.
constexpr const char* kAllSettings = R"(
    SELECT datname, rolname, given, encode(decode(substr(item, length(given) + 2), 'escape'), 'hex'),
        context, category
    FROM pg_db_role_setting LEFT JOIN pg_database d ON d.oid = setdatabase
        LEFT JOIN pg_authid r ON r.oid = setrole CROSS JOIN unnest(setconfig) stored
        CROSS JOIN encode(textsend(stored), 'escape') item
        CROSS JOIN split_part(item, '=', 1) given LEFT JOIN pg_settings s ON lower(s.name) = lower(given))";

// These name things in the catalogs, so the plant judges them as we do.
constexpr std::array kNotTried = {"role", "session_authorization", "default_text_search_config",
                                  "client_encoding"};

// What is set for a role or a database outranks our own configuration. These would pass damage on to readers,
// or hide the mirror's state from them.
bool IsForbidden(const std::string& name, const std::string& value) {
  const bool on = std::ranges::any_of(std::array{"t", "y", "on", "1"},
                                      [&](const char* yes) { return boost::istarts_with(value, yes); });
  return name == "pgdiode.state" || name == "pgdiode.reason" ||
         (on && (name == "ignore_checksum_failure" || name == "zero_damaged_pages"));
}

// Of a bad value, of one that this build does not support, and of an unknown name.
bool IsRejection(const std::string& name, const Error& error) {
  // Its bytes are of another encoding than this database's. Of what a machine may lack, only a locale can
  // have such a name.
  if (error.code == "22021") return name.starts_with("lc_");
  return error.code.starts_with("22") || error.code == "0A000" || error.code == "42704";
}

}  // namespace

Result<> RoleSettings::Refuse(Connection& session, const std::function<Result<Connection>()>& connect,
                              Refusals& refusals) {
  decltype(tried_) current;
  std::optional<Result<Connection>> fresh;
  for (const Row& row : TRY(session.Query(kAllSettings))) {
    const std::string& name = row.at(2);
    const std::string folded = boost::to_lower_copy(name, std::locale::classic());
    const std::string value = boost::algorithm::unhex(row.at(3));
    if (IsForbidden(folded, value)) {
      refusals.Add({row[0], row[1]},
                   {fmt::format("the plant sets {} there, which would hide a fault of this mirror", folded),
                    "on the plant, RESET it with ALTER ROLE or ALTER DATABASE"});
    }
    // A custom setting takes any value, unless a library has defined it.
    const bool known = !row.at(4).empty();
    if (known ? IsServers(name, {row[4], row.at(5)}) : name.find('.') != std::string::npos) continue;
    if (std::ranges::count(kNotTried, folded) > 0) continue;
    Outcome& outcome = tried_[{name, value}];
    if (Now() >= outcome.due) {
      if (!fresh) fresh = connect();
      Connection& trial = *fresh ? **fresh : session;  // The server may be full, or paused.
      const Result<Rows> set = trial.Query("SELECT set_config($1, $2, true)", {name, value});
      if (!set && set.error().code.empty()) return Fail(set.error());
      outcome = {!set && IsRejection(folded, set.error()) ? std::optional(set.error()) : std::nullopt,
                 Now() + kTryAgainAfter};
    }
    current[{name, value}] = outcome;
    if (!outcome.rejection) continue;
    // Other readers see the reason, so it has no value that they may not read.
    refusals.Add({row.at(0), row.at(1)},
                 {fmt::format("the plant sets {} there to a value that this machine lacks or refuses", name),
                  kCureOfRejection});
  }
  tried_ = std::move(current);
  return {};
}

}  // namespace pgdiode
