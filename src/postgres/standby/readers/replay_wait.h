// What replay is waiting for, and the cure if that is a reader.
#pragma once

#include "postgres/client/connection.h"
#include "postgres/standby/access/catalog.h"
#include "postgres/standby/process/stall_detector.h"

namespace pgdiode {

struct ReplayWait {
  StallDetector::Activity activity = StallDetector::Activity::kWorking;
  std::string pid;  // Of the process that replays.
};

// Any wait counts as one for a reader, unless it is known to be for WAL, a disk or an operator.
// `storage_awaited` is from Storage.
Result<ReplayWait> AskReplayWait(Connection& session, bool storage_awaited);

// A session that waits for its client to read heeds nothing that replay asks of it, and there is no telling
// which one replay waits for. This ends the `count` likeliest, and returns whether there were any.
Result<bool> EndDeafSessions(Connection& session, const ReplayWait& wait, int count);

}  // namespace pgdiode
