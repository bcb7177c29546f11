#pragma once

#include "base/text/json.h"
#include "base/troubles.h"
#include "ops/node/child_process.h"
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

  using AskSiblings = std::function<SiblingsOutlines(const std::stop_token&)>;

  Keeper(Config config, ConfigInForce config_file, Vault vault, AskSiblings ask_siblings);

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
    std::optional<Start> start;
  };

  // Returns when the next step is due.
  Micros ReadLists();
  // Whether the siblings say something of a history's start that its list has yet to record.
  bool HasNews(const SiblingsOutlines& siblings) const;
  Result<> Pack(const std::stop_token& stop);

  const Config config_;
  const ConfigInForce config_file_;
  const Vault vault_;
  const AskSiblings ask_siblings_;
  Guarded<std::map<std::string, Summary>> summaries_;
  Guarded<std::string> doing_;
  Troubles troubles_;
};

}  // namespace pgdiode::history
