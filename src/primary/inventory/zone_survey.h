#pragma once

#include "pgformat/inventory.h"
#include "primary/connection.h"
#include "primary/inventory/abbreviations.h"
#include "primary/inventory/server_files.h"
#include "primary/inventory/zone_rules.h"

namespace pgdiode {

// The rules that a session has for a zone, as found on kGridForRules.
Result<ZoneRules> AskZone(Connection& sql, const std::string& name);

// The meanings that a session gets from the set of abbreviations `name`.
Result<Abbreviations> AskAbbreviations(Connection& sql, const std::string& name,
                                       const ZoneGrid& grid = kGridForAbbreviations);

// All that a ZoneSurvey's result depends on, other than the server's files.
Result<Rows> ZoneSettings(const Inventory& inventory, Connection& sql);

// Finds a server's rules for time zones through SQL, so wherever it runs and whatever it has cached. All its
// zones take a second, so after the first call each looks at a few: those that show a sign of change, and the
// next in turn. `memory` is a file that spares a restart that second. It may be empty.
class ZoneSurvey {
 public:
  static constexpr size_t kZonesAtOnce = 30;

  explicit ZoneSurvey(Path memory);

  // Needs the inventory's settings. `directory` probably has the server's zones. It may be wrong, or empty.
  // It takes the next `in_turn` zones, and calls `meanwhile` between every few.
  Result<> AddTo(
      Inventory& inventory, Connection& sql, const Path& directory, size_t in_turn = kZonesAtOnce,
      const std::function<void()>& meanwhile = [] {});
  // Whether zones may have changed that the last call has not reported. A session keeps the rules that it has
  // once read, so the next call needs a new one. It is cheap.
  bool Outdated() const;
  // Whether a file in the last call's directory had been overwritten `age` ago.
  bool Overwritten(Duration age) const { return *RecentDigests(directory_, age) != *file_digests_; }
  // Makes the next call ask for the sets of abbreviations again.
  void ExpireAbbreviations() { abbreviations_as_of_.clear(); }
  // Whether the server could list its zones.
  bool complete() const { return !list_refused_; }

 private:
  // Between two calls `digests_`, `listed_` and both kinds of signs rest here. They take 200 kB, and most of
  // a sender's plants have the same.
  struct Tables {
    Digests digests;
    std::vector<std::string> listed;
    Digests signs;
    Digests signs_when_asked;

    bool operator==(const Tables&) const = default;
  };

  void PutTablesAway();
  Result<> Survey(Inventory& inventory, Connection& sql, size_t in_turn,
                  const std::function<void()>& meanwhile);
  Result<> ReadSigns(Connection& sql);
  Result<std::vector<std::string>> ChooseZones(Connection& sql, size_t in_turn);
  Result<> ListZones(Connection& sql);
  Result<Rows> TryLikelyZones(Connection& sql) const;
  void Remember() const;
  Result<> Digest(Connection& sql, const std::vector<std::string>& names,
                  const std::function<void()>& meanwhile);
  Result<> AddAbbreviations(Inventory& inventory, Connection& sql);

  Path memory_;
  Path directory_;
  std::vector<std::string> in_use_;
  std::shared_ptr<const Tables> tables_;
  Digests digests_;
  std::vector<std::string> listed_;
  bool list_refused_ = false;  // So the server may have more than listed_.
  size_t to_do_ = 0;           // The first so many of them, in this round.
  // A zone's sign is a digest of its rules for the nearest years, and of its file in directory_ if there is
  // one. The file alone would not do, since nothing proves that the server reads it.
  Digests signs_;
  Digests signs_when_asked_;
  int session_ = 0;  // In which signs_ were read, before it had any zone.
  bool signs_unheeded_ = false;
  std::shared_ptr<const Digests> file_digests_ = std::make_shared<Digests>();
  std::map<Path, std::filesystem::file_time_type> directories_;  // An update renames files into them.
  std::map<std::string, std::string> abbreviations_;
  // When the server had last read them, the sets, and their present meanings. They are found again if these
  // change, and in each round.
  std::vector<std::string> abbreviations_as_of_;
};

}  // namespace pgdiode
