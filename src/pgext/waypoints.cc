#include "pgext/waypoints.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <span>
#include <string_view>
#include <tuple>
#include <utility>

#include "pgext/checked_files.h"
#include "pgext/late_images.h"
#include "pgext/prior_images.h"
#include "pgext/shared/shim.h"

namespace pgdiode {
namespace {

using Epoch = WaypointBoard::State;
using Obstacle = WaypointBoard::Obstacle;

// With 256 MB between waypoints, they are at least 4 s apart, and a draft waits for 2 s. By then a hot page
// has its image, and needs no write.
constexpr uint64 kDistancePerMicrosecond = 64;
// With 256 MB between waypoints, replay owes images once 16 MB of them wait.
constexpr uint64 kDistancePerWaitingImage = 128 << 10;
// After an owed page has left its buffer, so many drafts owe images only to keep the ring from filling.
constexpr int kEagerDrafts = 16;
constexpr size_t kMostBridgedPages = 8;
constexpr TimestampTz kBetweenBridgeSyncs = 20'000;
// 16 MB. With 4 GB of memory, the kernel queues all dirty pages at once when they reach 200 MB, and the
// spool's sync then waits for seconds. A stop, too, waits for the sync that is under way.
constexpr int kMostUnsyncedPages = 2048;

// The postmaster maps it as it loads the extension, so all of the server's processes share it.
struct WaypointDraft {
  // Replay fills in the rest and then sets it. The checkpointer clears it once it is done with them.
  std::atomic<bool> pending;
  std::atomic<pid_t> checkpointer;
  std::atomic<bool> stopping;
  int eager_drafts;  // That remain, with this one.
  TimestampTz due_at;
  Epoch epoch;
  size_t size;
  union {
    WaypointFile file;
    std::array<char, 16 << 20> bytes;
  };
};
WaypointDraft* const waypoint_draft =
    static_cast<WaypointDraft*>(mmap(nullptr, sizeof(WaypointDraft), PROT_READ | PROT_WRITE,
                                     MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));

// The startup process's, of its last try.
struct {
  XLogRecPtr position = 0;
  TimestampTz time = 0;
  uint64 packed_bytes = 0;
  int failures = 0;  // In a row.
} last_draft;

bool IsDraftDue() { return waypoint_draft->pending && GetCurrentTimestamp() >= waypoint_draft->due_at; }

void WakeCheckpointer() {
  static TimestampTz woken = 0;
  const TimestampTz now = GetCurrentTimestamp();
  if (waypoint_draft->checkpointer == 0 || now - woken < 50'000) return;
  woken = now;
  kill(waypoint_draft->checkpointer, SIGUSR1);
}

// No waypoint can be made before that restartpoint. PostgreSQL would wait minutes for it, and then spread it.
void HastenRestartpoint(WaypointBoard& board) {
  static XLogRecPtr asked_for = 0;
  const bool possible = HasCheckpointAfterUnskippable();
  board.obstacle = possible ? Obstacle::kNone : Obstacle::kNoCheckpoint;
  if (possible && std::exchange(asked_for, LastUnskippableRecord()) != LastUnskippableRecord())
    RequestCheckpoint(kCheckpointFast);
}

void Draft(WaypointBoard& board, XLogReaderState* reader, Epoch epoch, TimestampTz due_at) {
  const WaypointFile file{.header = {.version = WaypointHeader::kVersion,
                                     .last_record = reader->ReadRecPtr,
                                     .position = reader->EndRecPtr,
                                     .least_redo = LastUnskippableRecord()},
                          .last_checkpoint = LastOnlineCheckpoint(),
                          .last_commit = DataOf<xl_xact_commit>(reader)->xact_time};
  StringInfoData bytes;
  initStringInfo(&bytes);
  appendBinaryStringInfo(&bytes, reinterpret_cast<const char*>(&file), offsetof(WaypointFile, state));
  const bool fits =
      AppendReplayState(&bytes) && static_cast<size_t>(bytes.len) <= waypoint_draft->bytes.size();
  if (fits) memcpy(waypoint_draft->bytes.data(), bytes.data, waypoint_draft->size = bytes.len);
  pfree(bytes.data);
  if (!fits) return board.obstacle.store(Obstacle::kTransactions);
  AllowLateImages();
  LogImagesSince(board, file.header.position, file.header.position,
                 waypoint_draft->eager_drafts > 0 ? UINT64_MAX : board.distance / kDistancePerWaitingImage);
  if (epoch.phase == Epoch::kOff) {
    board.needed_from = file.header.position;
    board.state = epoch = {epoch.epoch + 1, Epoch::kLogging};
  }
  waypoint_draft->epoch = epoch;
  waypoint_draft->due_at = due_at;
  waypoint_draft->pending = true;
}

struct DirtyBuffer {
  BufferTag tag;
  Buffer buffer;

  auto place() const { return PlaceOf(tag); }
  XLogRecPtr lsn() const { return page_layout::LsnOf(PageOf(buffer)); }
};

bool DraftIsOver() {
  return WaypointsOfMirror()->state.load() != waypoint_draft->epoch || waypoint_draft->stopping;
}

// In the files' order. One that gets another page meanwhile has been written or dropped.
std::span<DirtyBuffer> ListDirtyBuffers() {
  static DirtyBuffer* dirty = nullptr;  // A guard for its first value would need libstdc++.
  if (dirty == nullptr)
    dirty =
        static_cast<DirtyBuffer*>(MemoryContextAllocHuge(TopMemoryContext, NBuffers * sizeof(DirtyBuffer)));
  size_t count = 0;
  for (Buffer buffer = 1; buffer <= NBuffers; ++buffer) {
    if (StateOf(HeaderOf(buffer)) & BM_DIRTY) dirty[count++] = {HeaderOf(buffer)->tag, buffer};
  }
  std::ranges::sort(dirty, dirty + count, {}, &DirtyBuffer::place);
  return {dirty, count};
}

// Whether a few neighbouring hot pages lead from the first of these to one that must be written. Writing them
// too makes one request of two. It looks without locks, since a wrong guess costs only bytes.
bool LeadsToColdPage(std::span<const DirtyBuffer> pages, XLogRecPtr waypoint) {
  PriorImage::Place next = pages.front().place();
  for (const DirtyBuffer& page : pages.subspan(1, std::min(pages.size() - 1, kMostBridgedPages + 1))) {
    if (++next.block, page.place() != next) return false;
    if (page.lsn() <= waypoint) return true;
  }
  return false;
}

// Afterwards no page up to the returned LSN waits for a sync as it is written.
XLogRecPtr SyncUpToNow(WaypointBoard& board) {
  const XLogRecPtr now = std::max(board.logged_to, board.journal);
  XLogFlush(now);  // In recovery, it advances minRecoveryPoint.
  SyncImages(board);
  return now;
}

// A page that has changed since the waypoint has its image, or a record that gives it whole. Returns false if
// it has given up.
bool WriteColdPages(WaypointBoard& board, XLogRecPtr waypoint) {
  const std::span<const DirtyBuffer> dirty = ListDirtyBuffers();
  XLogRecPtr synced_to = SyncUpToNow(board);
  TimestampTz synced_at = GetCurrentTimestamp();
  bool wrote = false;
  int written = 0;
  for (size_t at = 0; at < dirty.size(); ++at) {
    if (DraftIsOver()) return false;
    if (at % 1000 == 0) AbsorbSyncRequests();
    const DirtyBuffer& page = dirty[at];
    const bool bridges = std::exchange(wrote, false) && LeadsToColdPage(dirty.subspan(at - 1), waypoint);
    // Replay must not wait for the page's lock meanwhile.
    if (bridges && page.lsn() > synced_to && GetCurrentTimestamp() - synced_at > kBetweenBridgeSyncs) {
      synced_to = SyncUpToNow(board);
      synced_at = GetCurrentTimestamp();
    }
    if (!ReadRecentBuffer(FileOf(page.tag), page.tag.forkNum, page.tag.blockNum, page.buffer)) continue;
    LockBuffer(page.buffer, BUFFER_LOCK_SHARE);
    // The mirror holds a map on the disk against all records before the waypoint, whatever its LSN.
    wrote = page.lsn() <= (bridges ? synced_to : waypoint) || page.tag.forkNum == VISIBILITYMAP_FORKNUM;
    if (wrote) FlushOneBuffer(page.buffer);
    UnlockReleaseBuffer(page.buffer);
    if (wrote && ++written % kMostUnsyncedPages == 0) ProcessSyncRequests();
  }
  return true;
}

// VoidWaypoint() breaks the epoch, and then removes the new file before the old. So either this sees the
// break, or its rename fails or is undone.
bool Commit(WaypointBoard& board) {
  WaypointHeader& header = waypoint_draft->file.header;
  const std::string_view bytes(waypoint_draft->bytes.data(), waypoint_draft->size);
  header.crc = InlineCrc32c(bytes.substr(sizeof header.crc));
  if (!WriteSyncedFile(kWaypointDraftPath, bytes) || board.state.load() != waypoint_draft->epoch ||
      rename(kWaypointDraftPath, kWaypointPath) != 0 || !SyncWalDirectory())
    return false;
  board.needed_from = header.position;
  board.lacks_images = false;
  return true;
}

// Returns whether the epoch can go on.
bool Complete(WaypointBoard& board) {
  const XLogRecPtr position = waypoint_draft->file.header.position;
  const LateImages late = LogLateImages(board, position, DraftIsOver);
  // The last waypoint stays, but not for long, since its journals would grow without end.
  if (late == LateImages::kPageGone) return std::exchange(waypoint_draft->eager_drafts, kEagerDrafts) == 0;
  waypoint_draft->eager_drafts = std::max(waypoint_draft->eager_drafts - 1, 0);
  if (late == LateImages::kInterrupted || !WriteColdPages(board, position)) return false;
  WriteReplayedLogs();
  // A page that was left out is right only once replay has passed the record that changed it.
  waypoint_draft->file.header.logged_to = SyncUpToNow(board);
  ProcessSyncRequests();  // First, since it goes piece by piece.
  SyncWhatIsOwed();
  return Commit(board);
}

}  // namespace

WaypointBoard* WaypointsOfMirror() {
  return LedgerOfMirror() != nullptr && waypoint_draft != MAP_FAILED ? &LedgerOfMirror()->waypoints()
                                                                     : nullptr;
}

void KeepWaypoint() {
  WaypointBoard* const board = WaypointsOfMirror();
  if (board == nullptr || board->needed_from == 0) return;
  last_draft.position = board->needed_from;
  LogImagesSince(*board, board->needed_from, board->journal);
}

void DraftWaypointIfDue(XLogReaderState* reader) {
  WaypointBoard* const board = WaypointsOfMirror();
  if (board == nullptr || board->distance == 0) return;
  const Epoch epoch = board->state;
  const auto interval = static_cast<TimestampTz>(board->distance / kDistancePerMicrosecond);
  if (epoch.phase == Epoch::kBroken || IsDraftDue()) return WakeCheckpointer();

  // More hot pages mean fewer waypoints, and not more writing.
  constexpr int kMostDoublings = 3;
  const int failures = epoch.phase == Epoch::kOff ? last_draft.failures : 0;
  const uint64 distance = std::max(board->distance << std::min(std::max(failures - 1, 0), kMostDoublings),
                                   2 * (board->packed_bytes - last_draft.packed_bytes));
  const XLogRecPtr end = reader->EndRecPtr;
  const uint8 kind = KindOf(reader) & XLOG_XACT_OPMASK;
  const bool too_soon = end < last_draft.position + distance && last_draft.position > LastUnskippableRecord();
  if (waypoint_draft->pending || too_soon || end <= std::max<uint64>(board->journal, board->earliest) ||
      (kind != XLOG_XACT_COMMIT && kind != XLOG_XACT_COMMIT_PREPARED) || !ReplayCanBeResumed())
    return;
  const XLogRecPtr redo = GetRedoRecPtr();
  const TimestampTz now = GetCurrentTimestamp();
  if (end < redo + board->distance) return board->obstacle.store(Obstacle::kNone);
  if (redo < LastUnskippableRecord()) return HastenRestartpoint(*board);
  if (now - last_draft.time < interval) return;
  board->obstacle = Obstacle::kNone;
  last_draft = {end, now, board->packed_bytes, failures + 1};
  Draft(*board, reader, epoch, now + interval / 2);
}

void GiveUpWaypoint() {
  WaypointBoard* const board = WaypointsOfMirror();
  if (board == nullptr) return;
  const bool lacked_images = board->lacks_images;
  if (!VoidWaypoint(*board))
    ereport(FATAL, errcode_for_file_access(), errmsg_internal("could not remove \"%s\": %m", kWaypointPath));
  board->lacks_images = lacked_images;
}

void NoteStopForWaypoints() {
  if (WaypointsOfMirror() != nullptr) waypoint_draft->stopping = true;
}

bool HasWaypointAtStop() {
  const WaypointBoard* const board = WaypointsOfMirror();
  return board != nullptr && board->needed_from != 0 &&
         (board->state.load().phase == Epoch::kLogging || MirrorHasDied());
}

bool TendWaypoint() {
  static bool completing = false;
  WaypointBoard* const board = WaypointsOfMirror();
  if (MyBackendType != B_CHECKPOINTER || board == nullptr ||
      (*my_wait_event_info != WAIT_EVENT_CHECKPOINTER_MAIN &&
       *my_wait_event_info != WAIT_EVENT_CHECKPOINT_WRITE_DELAY))
    return false;
  waypoint_draft->checkpointer = MyProcPid;
  const bool works = IsDraftDue();
  if (works) {
    // If it is set, an error has ended the last call.
    if (std::exchange(completing, true) || (!Complete(*board) && !waypoint_draft->stopping))
      board->Break(waypoint_draft->epoch);
    completing = false;
    waypoint_draft->pending = false;
  }
  if (board->state.load().phase == Epoch::kBroken) std::ignore = VoidWaypoint(*board);
  return works;
}

void PostponeSyncAtStart(const char* directory) {
  static bool postponed = false;
  const std::string_view name = directory;
  // Each restartpoint lists this one before it writes a buffer.
  if (MyBackendType == B_CHECKPOINTER && name == "pg_logical/mappings") SyncWhatIsOwed();
  if (MyBackendType != B_STARTUP || WaypointsOfMirror() == nullptr) return;
  // StartupXLOG() lists the first just before it calls SyncDataDirectory(), and the second before it writes.
  static bool past = false;
  if (name == "pg_wal" && !past && WaypointsOfMirror()->owes_sync)
    postponed |= std::exchange(enableFsync, false);
  if (name == "pg_replslot" && !std::exchange(past, true)) enableFsync |= postponed;
}

void SyncWhatIsOwed() {
  WaypointBoard* const board = WaypointsOfMirror();
  if (board == nullptr || !board->owes_sync) return;
  const int here = open(".", O_RDONLY | O_CLOEXEC);
  if (here < 0 || syncfs(here) != 0)
    ereport(PANIC, errcode_for_file_access(), errmsg_internal("could not sync the data directory: %m"));
  close(here);
  board->owes_sync = false;
}

}  // namespace pgdiode
