// What the subcommands of `pgdiode history` share.
#pragma once

#include "cli/commands.h"
#include "ops/audit/logbook.h"
#include "past/history/shelf.h"

namespace pgdiode {

// The logbook's event for a change to a list. Its text ends with the list's head.
inline constexpr const char* kHistoryEvent = "history";

Result<history::Config> LoadHistory(const Path& config_file);
// Waits for the command that is writing there, if any.
Result<std::shared_ptr<File>> AwaitHistoryLock(const history::Config& config, const std::stop_token& stop);
Result<> NoteInLogbook(Logbook& logbook, const std::string& name, const history::List& list,
                       const std::string& what);

// Does all the steps that are due. With `now`, it then reads each day that has changed at the vault's last
// moment.
Result<> PackHistory(const Path& config_file, bool now);

}  // namespace pgdiode
