#pragma once

#include "base/text/json.h"
#include "base/troubles.h"
#include "past/history/outline.h"

namespace pgdiode::history {

// Runs `pgdiode history pack` beside a mirror whenever a day is due, and says how far history has come. That
// command is a process of its own, so nothing that goes wrong there can hold the mirror up. Thread-safe.
class Keeper {
 public:
  // What it needs of the mirror's vault.
  struct Vault {
    std::function<std::optional<WallTime>()> until;  // Its last moment.
    std::function<void(WallTime)> keep_since;
  };

  // The outlines of the siblings that answer.
  using AskSiblings = std::function<std::vector<Outlines>(const std::stop_token&)>;

  Keeper(Config config, Path config_file, Vault vault, AskSiblings ask_siblings);

  // Needs a thread of its own.
  void Run(const std::stop_token& stop);
  // Adds `history`, and any warnings, to the mirror's status. It never waits for the disk.
  void Describe(Json& status) const;
  Outlines outlines() const;

 private:
  struct Summary {
    std::array<std::filesystem::file_time_type, 2> changed_at;  // Of its list and its index.
    std::optional<Step> step;
    uint64_t bytes = 0;
    uint64_t disputed = 0;
    uint64_t late_rows = 0;
    bool has_index = true;
    bool rewritten = false;
    Outline outline;
    Micros expired_until = 0;
  };

  // Returns when the next step is due.
  Micros ReadLists();
  Result<> NoteWhatItLacks(const std::string& series, const Summary& summary) const;
  Result<> Pack(const std::stop_token& stop);

  const Config config_;
  const Path config_file_;
  const Vault vault_;
  const AskSiblings ask_siblings_;
  std::vector<Outlines> siblings_;  // Only for Run().
  Guarded<std::map<std::string, Summary>> summaries_;
  Guarded<std::string> doing_;
  Troubles troubles_;
};

}  // namespace pgdiode::history
