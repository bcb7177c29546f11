#include "pgext/running_transactions.h"

#include "pgext/checked_files.h"
#include "pgext/replay_state.h"
#include "pgext/shared/shim.h"

namespace pgdiode {
namespace {

constexpr const char* kRunningPath = "pg_wal/pgdiode.running";
constexpr const char* kRunningDraftPath = "pg_wal/pgdiode.running.next";

struct RunningFile {
  static constexpr uint32 kVersion = 1;

  uint32 crc;  // Of the rest.
  uint32 version;
  // The checkpoint's record, which tells one history from another too.
  XLogRecPtr end;
  uint64 record_crc;
  ReplayState state;
};
static_assert(offsetof(RunningFile, state) + sizeof(ReplayState) == sizeof(RunningFile));

bool plants_list_overflowed = true;  // A start may skip the last one.

// It is durable before the restartpoint. It also serves a start from any earlier checkpoint.
void StoreRunning(const RunningFile& head) {
  StringInfoData bytes;
  initStringInfo(&bytes);
  appendBinaryStringInfo(&bytes, reinterpret_cast<const char*>(&head), offsetof(RunningFile, state));
  if (AppendReplayState(&bytes)) {
    auto& whole = *reinterpret_cast<RunningFile*>(bytes.data);
    whole.crc = ChecksumOf(whole, bytes.len);
    if (!WriteSyncedFile(kRunningDraftPath, {bytes.data, static_cast<size_t>(bytes.len)}) ||
        rename(kRunningDraftPath, kRunningPath) != 0 || !SyncWalDirectory())
      ereport(LOG, errmsg_internal("could not write \"%s\": %m", kRunningPath));
  }
  pfree(bytes.data);
}

void LoadRunning(const RunningFile& head) {
  size_t size = 0;
  auto* const file = ReadWholeFile<RunningFile>(kRunningPath, size);
  if (file == nullptr) return;
  if (file->crc == ChecksumOf(*file, size) && file->version == head.version && file->end == head.end &&
      file->record_crc == head.record_crc)
    RestoreTransactions(file->state);
  pfree(file);
}

}  // namespace

void NoteRunningTransactions(const xl_running_xacts& record) {
  plants_list_overflowed = record.subxid_overflow;
}

void StoreOrLoadRunningTransactions(XLogReaderState* online_checkpoint) {
  if (BoardOfMirror() == nullptr || StopOfThePast() != 0) return;
#if PG_VERSION_NUM >= 150000
  const XLogRecord& record = online_checkpoint->record->header;
#else
  const XLogRecord& record = *online_checkpoint->decoded_record;
#endif
  const RunningFile head{
      .version = RunningFile::kVersion, .end = online_checkpoint->EndRecPtr, .record_crc = record.xl_crc};
  if (standbyState == STANDBY_SNAPSHOT_PENDING) return LoadRunning(head);
  if (standbyState == STANDBY_SNAPSHOT_READY && plants_list_overflowed) StoreRunning(head);
}

}  // namespace pgdiode
