#include "primary/backup/relation_files.h"

#include <spdlog/spdlog.h>

#include "base/disk.h"
#include "primary/plant_checks.h"
#include "primary/plant_session.h"
#include "primary/visit.h"

namespace pgdiode {
namespace {

// A limit of -2 marks an interrupted DROP DATABASE.
constexpr const char* kDatabases = R"(
  SELECT oid, datname, CASE dattablespace WHEN 1663 THEN 'base/' ELSE concat('pg_tblspc/', dattablespace, '/') END,
         (datallowconn AND datconnlimit <> -2 AND has_database_privilege(oid, 'CONNECT'))::int
  FROM pg_database)";

}  // namespace

RelationFiles RelationFiles::Survey(const std::string& conninfo, const ServerLife& server,
                                    const std::stop_token& stop) {
  RelationFiles files;
  if (const Result<> asked = files.Ask(conninfo, server, stop); !asked)
    spdlog::debug("cannot list the plant's relations: {}", asked.error().Text());
  return files;
}

Result<> RelationFiles::Ask(const std::string& conninfo, const ServerLife& server,
                            const std::stop_token& stop) {
  Connection sql = TRY(OpenPlantSession(conninfo, PlantSession(server), Need::kOptional, stop));
  Rows paths;
  const auto list = [&](Connection& visit) -> Result<> {
    paths = TRY(QueryInPieces(visit, "SELECT pg_relation_filepath(oid) FROM pg_class", 1));
    return {};
  };
  const Rows databases = TRY(QueryInPieces(sql, kDatabases, 4));
  for (const Row& row : databases) homes_[row.at(0)] = row.at(2);
  for (const Row& row : databases) {
    const int64_t oid = TRY(ParseInteger(row[0]));
    if (row.at(3) != "1" || TRY(LockedDatabases(sql)).contains(oid)) continue;
    if (!Visit(conninfo, sql, oid, VisitBeside(sql, row[1]), list, stop)) continue;
    seen_.insert({row[0], "global"});
    for (const Row& path : paths) named_.insert(path.at(0));
  }
  return {};
}

bool RelationFiles::IsOrphan(std::string_view relation) const {
  return !named_.contains(relation) && seen_.contains(Path(relation).parent_path().filename());
}

bool RelationFiles::IsHome(std::string_view directory) const {
  const auto found = homes_.find(Path(directory).filename());
  return found != homes_.end() && directory.starts_with(found->second);
}

}  // namespace pgdiode
