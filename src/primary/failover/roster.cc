#include "primary/failover/roster.h"

#include <boost/algorithm/hex.hpp>

#include "primary/plant_checks.h"

namespace pgdiode {

Result<Roster> Roster::Connect(const PrimaryConfig& config, const std::stop_token& stop) {
  ConnectOptions options = PlantSession(config.server);
  options.keywords["replication"] = "database";
  options.settings["idle_session_timeout"] = std::to_string(kPatience / 1ms);
  options.timeout = kGiveUpAfter;
  const std::string pair =
      std::min(config.slot, config.partner_slot) + " " + std::max(config.slot, config.partner_slot);
  return Roster(TRY(Connection::Open(config.conninfo, options, stop)),
                fmt::format("{}{:06x}", kApplicationName, Crc32c(AsBytes(pair)) >> 8));
}

// A WAL sender takes no parameters. All that goes into the text of its queries is hexadecimal.
std::string Roster::OthersQuery() const {
  return fmt::format(
      "SELECT pid, substr(application_name, {1}) FROM pg_stat_replication"
      " WHERE application_name ~ '^{0}([0-9A-F][0-9A-F])+$' AND pid <> pg_backend_pid()",
      heading_, heading_.size() + 1);
}

Result<bool> Roster::InUse() { return !TRY(sql_.Query(OthersQuery())).empty(); }

Result<Roster::Reading> Roster::Post(ByteView notice) {
  CHECK(notice.size() <= kMaxNoticeBytes);
  const Instant before = std::exchange(posted_at_, Now()).value_or(Now());
  const Rows rows =
      TRY(sql_.Query(fmt::format("SELECT set_config('application_name', '{0}{1}', false); {2}", heading_,
                                 boost::algorithm::hex(std::string(AsText(notice))), OthersQuery())));
  if (Now() - before > kGiveUpAfter)
    return sql_.Abandon({"this sender was silent for too long to keep its place"});
  Reading reading{.own_pid = sql_.server_pid()};
  for (const Row& row : rows) {
    Entry& entry = reading.others.emplace_back(Entry{static_cast<int>(TRY(ParseInteger(row.at(0))))});
    boost::algorithm::unhex(row.at(1), std::back_inserter(entry.notice));
  }
  return reading;
}

}  // namespace pgdiode
