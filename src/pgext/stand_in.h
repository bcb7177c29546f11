// A standby that stops cleanly writes all its buffers and leaves a stand-in checkpoint at the last record
// that it replayed. Its next start skips the WAL up to there. pg_control never names a stand-in, so any other
// start replays from the plant's own checkpoint. docs/internals/restarts.md has the argument.
#pragma once

#include "pgext/compat/server.h"

namespace pgdiode {

struct CheckpointRecord {
  XLogRecPtr start, end;  // 0 if there is none.
  CheckPoint content;
};

// As GetLatestXTime(), but it knows the last commit before a stand-in too.
TimestampTz LastReplayedCommitTime();

// Call before any process waits. The checkpointer will then complete the stand-in as it exits.
void PrepareForStop();

// Call before each record of RM_XLOG_ID or RM_DBASE_ID is replayed.
void NoteServerRecord(XLogReaderState* reader);
// The start of the last of those whose effect no stand-in holds, or 0.
XLogRecPtr LastUnskippableRecord();
// Whether replay has passed a checkpoint since then, so that a restartpoint would put that record behind it.
bool HasCheckpointAfterUnskippable();
// The last of the plant's checkpoints that this start has replayed or skipped, unless it was a shutdown's.
const CheckpointRecord& LastOnlineCheckpoint();
// Whether the startup process has a state that a later start could take over.
bool ReplayCanBeResumed();
// The parts of CheckPointGuts() that write what replay has changed, but for the buffers. They sync only a
// part.
void WriteReplayedLogs();
// Call with each message that is logged.
void NoteReplayFailure(const ErrorData& message);

// Call before any directory is opened. StartupXLOG() lists the replication slots between taking its
// checkpoint's counters and using them, and no hook comes there.
void SettleCountersAtStart(const char* directory);

// Offer it a start's first records, before they are replayed, until it returns false. A record for which it
// returns true must not be replayed.
bool SkipsRecord(XLogReaderState* reader);

}  // namespace pgdiode
