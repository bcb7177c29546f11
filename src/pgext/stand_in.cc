#include "pgext/stand_in.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <string_view>
#include <utility>

#include "pagestore/stand_in_header.h"
#include "pgext/checked_files.h"
#include "pgext/commit_times.h"
#include "pgext/replay_state.h"
#include "pgext/shared/shim.h"
#include "pgext/waypoints.h"

namespace pgdiode {
namespace {

// The startup process writes this with a header of version 0. The checkpointer, which outlives it, completes
// the header once all is in the files.
struct StandInFile {
  StandInHeader header;
  XLogRecPtr least_redo;  // As `last_unskippable`.
  TimestampTz last_commit;
  ReplayState state;
};
static_assert(offsetof(StandInFile, state) + sizeof(ReplayState) == sizeof(StandInFile));

// These are the startup process's.
XLogReaderState* replay_reader = nullptr;  // Once this start has no more to skip.
XLogRecPtr last_unskippable = 0;           // The start of the last record whose effect no stand-in holds.
XLogRecPtr last_shutdown = 0;  // The start of the last shutdown checkpoint, which is its own redo point.
CheckpointRecord last_checkpoint;
bool replay_failed = false;
// The stand-in or waypoint at which replay resumes. It has a `state` until replay has got there.
struct {
  const char* name;
  XLogRecPtr last_record, position;
  TimestampTz last_commit;
  ReplayState* state;
} resumption;

ControlFileData& ReadPgControl() {
  bool sound = false;
  ControlFileData* const control = get_controlfile(DataDir, &sound);
  if (!sound) ereport(FATAL, errmsg_internal("global/pg_control fails its checksum"));
  return *control;
}

int OpenStandInFile(int flags) { return open(kStandInPath, flags | O_WRONLY | O_CLOEXEC, S_IRUSR | S_IWUSR); }

// It closes the file, and does not sync it. If that is lost or torn, the next start only replays more.
void WriteStandInFile(int file, const void* bytes, ssize_t size) {
  if (file < 0 || write(file, bytes, size) != size) {
    ereport(LOG, errmsg_internal("could not write \"%s\": %m", kStandInPath));
    unlink(kStandInPath);
  }
  if (file >= 0) close(file);
}

// The reader holds the last record that was replayed, or else the next one.
XLogRecPtr StartOfRecordBefore(XLogRecPtr position) {
  return replay_reader->EndRecPtr == position ? replay_reader->ReadRecPtr : XLogRecGetPrev(replay_reader);
}

void DraftStandIn(int /*code*/, Datum /*argument*/) {
  NoteStopForWaypoints();
  if (!ReplayCanBeResumed()) return;
  const XLogRecPtr position = GetXLogReplayRecPtr(nullptr);
  const StandInFile draft{.header = {.last_record = StartOfRecordBefore(position), .position = position},
                          .least_redo = last_unskippable,
                          .last_commit = LastReplayedCommitTime()};
  StringInfoData bytes;
  initStringInfo(&bytes);
  appendBinaryStringInfo(&bytes, reinterpret_cast<const char*>(&draft), offsetof(StandInFile, state));
  if (AppendReplayState(&bytes)) WriteStandInFile(OpenStandInFile(O_CREAT | O_TRUNC), bytes.data, bytes.len);
}

void CompleteStandIn(int code, Datum /*argument*/) {
  size_t size = 0;
  StandInFile* const file = code == 0 ? ReadWholeFile<StandInFile>(kStandInPath, size) : nullptr;
  if (file == nullptr || file->header.version != 0) return;
  if (const ControlFileData& control = ReadPgControl();
      control.state != DB_SHUTDOWNED_IN_RECOVERY || control.checkPointCopy.redo < file->least_redo)
    return;
  XLogFlush(file->header.position);  // In recovery, it advances minRecoveryPoint.
  // The page cache outlives a stop, and the waypoint covers a power cut.
  const bool syncs = !HasWaypointAtStop();
  // Opening it waits for the mirror's own writes, or without a mirror syncs the whole disk.
  const int opened_early = syncs ? -1 : OpenStandInFile(0);
  WriteReplayedLogs();
  CheckPointBuffers(CHECKPOINT_IS_SHUTDOWN | kCheckpointFast);
  if (syncs) SyncWhatIsOwed();
  if (syncs) ProcessSyncRequests();
  file->header.version = syncs ? StandInHeader::kVersion : StandInHeader::kUnsyncedVersion;
  file->header.control_crc = ReadPgControl().crc;
  file->header.crc = ChecksumOf(*file, size);
  WriteStandInFile(syncs ? OpenStandInFile(0) : opened_early, &file->header, sizeof file->header);
}

// As XLogBeginRead(), which would also discard the current record while PostgreSQL still needs it.
void ReadNextAt(XLogReaderState& reader, XLogRecPtr record) {
#if PG_VERSION_NUM >= 150000
  if (reader.record->next != nullptr || reader.errormsg_deferred)
    ereport(FATAL, errmsg_internal("cannot skip to the stand-in checkpoint after reading ahead"));
  reader.DecodeRecPtr = InvalidXLogRecPtr;
  reader.NextRecPtr = record;
#else
  reader.ReadRecPtr = InvalidXLogRecPtr;
  reader.EndRecPtr = record;
#endif
}

void LoadStandIn() {
  size_t size = 0;
  const XLogRecPtr approved = LedgerOfMirror() != nullptr ? LedgerOfMirror()->stand_in() : 0;
  StandInFile* const loaded = approved != 0 ? ReadWholeFile<StandInFile>(kStandInPath, size) : nullptr;
  unlink(kStandInPath);
  if (approved == 0) return;
  if (loaded == nullptr || loaded->header.crc != ChecksumOf(*loaded, size) ||
      loaded->header.position != approved || loaded->header.control_crc != ReadPgControl().crc)
    ereport(FATAL, errmsg_internal("the stand-in checkpoint has changed since the mirror checked it"));
  resumption = {"stand-in checkpoint", loaded->header.last_record, approved, loaded->last_commit,
                &loaded->state};
}

void LoadWaypoint(XLogRecPtr approved) {
  size_t size = 0;
  auto* const loaded = ReadWholeFile<WaypointFile>(kWaypointPath, size);
  if (loaded == nullptr || loaded->header.crc != ChecksumOf(*loaded, size) ||
      loaded->header.position != approved)
    ereport(FATAL, errmsg_internal("the waypoint has changed since the mirror checked it"));
  resumption = {"waypoint", loaded->header.last_record, approved, loaded->last_commit, &loaded->state};
  last_checkpoint = loaded->last_checkpoint;
}

// A crash may have come before its restartpoint, which a patch or a sibling's repair can need. PostgreSQL
// makes one only at a checkpoint that it has replayed. That moves no counter back.
void ReplaySkippedCheckpoint([[maybe_unused]] const XLogReaderState& reader) {
#if PG_VERSION_NUM >= 150000  // 14 takes the record's position from variables that we cannot reach.
  if (last_checkpoint.content.redo <= GetRedoRecPtr()) return;
  DecodedXLogRecord record{};
  record.header.xl_rmid = RM_XLOG_ID;
  record.header.xl_info = XLOG_CHECKPOINT_ONLINE;
  record.main_data = reinterpret_cast<char*>(&last_checkpoint.content);
  record.main_data_len = sizeof last_checkpoint.content;
  record.max_block_id = -1;
  XLogReaderState there = reader;
  there.record = &record, there.ReadRecPtr = last_checkpoint.start, there.EndRecPtr = last_checkpoint.end;
  xlog_redo(&there);
#endif
}

}  // namespace

TimestampTz LastReplayedCommitTime() {
  const TimestampTz time = GetLatestXTime();
  return time == 0 && BoardOfMirror() != nullptr ? BoardOfMirror()->commit_before_stand_in.load() : time;
}

void PrepareForStop() {
  static bool prepared = false;
  if (MyBackendType == B_CHECKPOINTER && BoardOfMirror() != nullptr && !std::exchange(prepared, true))
    before_shmem_exit(CompleteStandIn, 0);
}

void NoteServerRecord(XLogReaderState* reader) {
  if (XLogRecGetRmid(reader) == RM_XLOG_ID) {
    switch (KindOf(reader)) {
      case XLOG_CHECKPOINT_ONLINE:
        last_checkpoint = {reader->ReadRecPtr, reader->EndRecPtr, *DataOf<CheckPoint>(reader)};
        return;
      case XLOG_CHECKPOINT_SHUTDOWN:
        last_shutdown = reader->ReadRecPtr;
        break;
      case XLOG_NOOP:
      case XLOG_NEXTOID:
      case XLOG_SWITCH:
      case XLOG_BACKUP_END:
      case XLOG_RESTORE_POINT:
      case XLOG_FPI:
      case XLOG_FPI_FOR_HINT:
#ifdef XLOG_CHECKPOINT_REDO
      case XLOG_CHECKPOINT_REDO:
#endif
#ifdef XLOG_ASSIGN_LSN
      case XLOG_ASSIGN_LSN:
#endif
        return;
      default:
        break;
    }
  }
  last_unskippable = reader->ReadRecPtr;
  GiveUpWaypoint();
}

XLogRecPtr LastUnskippableRecord() { return last_unskippable; }

bool HasCheckpointAfterUnskippable() {
  return std::max(last_shutdown, last_checkpoint.content.redo) >= last_unskippable;
}

const CheckpointRecord& LastOnlineCheckpoint() { return last_checkpoint; }

bool ReplayCanBeResumed() {
  return !replay_failed && reachedConsistency && standbyState == STANDBY_SNAPSHOT_READY;
}

// The mirror writes pg_twophase, and each start makes pg_subtrans anew. CheckPointTwoPhase() would leave
// files of transactions that are later than a waypoint, which PostgreSQL 17.10 fails to remove.
void WriteReplayedLogs() {
  CheckPointRelationMap();
  CheckPointReplicationOrigin();
  CheckPointCLOG();
  CheckPointCommitTs();
  CheckPointMultiXact();
}

// The startup process has the same exit code after an error as after a request to stop.
void NoteReplayFailure(const ErrorData& message) { replay_failed |= message.elevel >= ERROR; }

void SettleCountersAtStart(const char* directory) {
  static bool looked = false;
  if (MyBackendType != B_STARTUP || BoardOfMirror() == nullptr ||
      std::string_view(directory) != "pg_replslot" || std::exchange(looked, true))
    return;
  const WaypointBoard* const waypoints = WaypointsOfMirror();
  waypoints != nullptr && waypoints->resumes ? LoadWaypoint(waypoints->needed_from) : LoadStandIn();
  if (resumption.state != nullptr) RestoreCounters(*resumption.state);
  KeepWaypoint();
  ForgetUnkeptCommitTimes(ReadPgControl());
}

// The first record sends the reader to the last one that was replayed. Passing over that one has PostgreSQL
// itself publish the position, find the files consistent, and check the next record's link to it.
bool SkipsRecord(XLogReaderState* reader) {
  if (resumption.state != nullptr && reader->ReadRecPtr < resumption.last_record) {
    ReadNextAt(*reader, resumption.last_record);
    return true;
  }
  if (BoardOfMirror() != nullptr && std::exchange(replay_reader, reader) == nullptr)
    before_shmem_exit(DraftStandIn, 0);
  if (resumption.state == nullptr) return false;
  if (reader->EndRecPtr != resumption.position)
    ereport(FATAL, errmsg_internal("no record ends at the %s", resumption.name));
  RestoreTransactions(*resumption.state);
  RestoreLocks(*std::exchange(resumption.state, nullptr));
  ReplaySkippedCheckpoint(*reader);
  BoardOfMirror()->commit_before_stand_in = resumption.last_commit;
  ereport(
      LOG,
      errmsg_internal("replay resumes at the %s %X/%X", resumption.name,
                      static_cast<uint32>(reader->EndRecPtr >> 32), static_cast<uint32>(reader->EndRecPtr)),
      errhidecontext(true));
  return true;
}

}  // namespace pgdiode
