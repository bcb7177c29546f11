// What a session does as it reads a command. For readers/turns.h, a reader's next transaction can be made to
// wait. For readers/buffer_room.h, the pinned buffers are counted.
#include <poll.h>
#include <sys/socket.h>

#include <cerrno>
#include <optional>
#include <string_view>
#include <utility>

#include "board.h"
#include "builtin_calls.h"
#include "bulletin_calls.h"
#include "held_command.h"
#include "is_reader.h"
#include "lost_chunks.h"
#include "outlived_sessions.h"
#include "server_calls.h"
#include "snapshot_calls.h"
#include "storage_calls.h"

// PostgreSQL's own, which are the same in versions 14 to 18.
extern "C" {
[[gnu::weak]] extern int processing_mode asm("Mode");
[[gnu::weak]] extern char* buffer_headers asm("BufferDescriptors");
[[gnu::weak]] extern int buffer_count asm("NBuffers");
[[gnu::weak]] extern void* client asm("MyProcPort");
[[gnu::weak]] bool IsTransactionOrTransactionBlock();
[[gnu::weak]] void RegisterXactCallback(void (*callback)(int event, void* argument), void* argument);
[[gnu::weak]] extern bool has_snapshot asm("FirstSnapshotSet");
[[gnu::weak]] bool IsTransactionState();
[[gnu::weak]] int64_t GetCurrentTransactionStartTimestamp();
[[gnu::weak]] void ShowStart(int64_t time) asm("pgstat_report_xact_timestamp");
using Utility = void(void* statement, const char* text, bool read_only, int context, void* parameters,
                     void* environment, void* receiver, void* outcome);
[[gnu::weak]] extern Utility* utility_hook asm("ProcessUtility_hook");
[[gnu::weak]] Utility StockUtility asm("standard_ProcessUtility");
[[gnu::weak]] int CreateCommandTag(void* statement);
[[gnu::weak]] const char* GetCommandTagName(int tag);
}

namespace pgdiode {
namespace {

constexpr int kNormalProcessing = 2;  // Its login is over.

struct Straggling {
  uint32_t let_in;
  int64_t ended;
};
std::optional<Straggling> straggled;
std::optional<uint32_t> let_in_at_command;  // The last one that was read between transactions.
bool follows_on = false;  // Since the last transaction ended, no command was let in, and no table was locked.

bool IsSession() { return &client != nullptr && client != nullptr && processing_mode == kNormalProcessing; }

// One that began with no read, as by COMMIT AND CHAIN, counts as begun only with its first command.
bool IsChained() { return follows_on && IsTransactionState() && !has_snapshot; }
bool IsBetweenTransactions() { return !IsTransactionOrTransactionBlock() || IsChained(); }

int64_t Nanoseconds() {
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1'000'000'000 + now.tv_nsec;
}

void CountPins(StandbyBoard& board, int64_t now) {
  // From storage/buf_internals.h.
  constexpr int64_t kHeaderBytes = 64;
  constexpr int64_t kStateOffset = 24;
  constexpr uint32_t kPinsMask = (1 << 18) - 1;
  constexpr int64_t kSamples = 100;
  if (now < board.pins_counted_at + StandbyBoard::kPinsCountedEveryMs * 1'000'000) return;
  board.pins_counted_at = now;
  uint32_t pinned = 0;
  for (int64_t sample = 0; sample < kSamples; ++sample) {
    // One from each stretch, with no stride that a pattern of pins could share.
    const int64_t buffer =
        sample * buffer_count / kSamples + (now / 1000 + sample * sample) % (buffer_count / kSamples + 1);
    const auto* state = reinterpret_cast<const uint32_t*>(
        buffer_headers + buffer % buffer_count * kHeaderBytes + kStateOffset);
    pinned += (__atomic_load_n(state, __ATOMIC_RELAXED) & kPinsMask) != 0;
  }
  board.pinned_percent = pinned;
}

// Call before each read that may begin a transaction.
bool IsStraggler(const StandbyBoard& board, uint32_t let_in, int64_t now) {
  if (std::exchange(let_in_at_command, std::nullopt).value_or(let_in) != let_in) straggled = {let_in, now};
  return straggled && straggled->let_in == let_in && now < straggled->ended + board.stragglers_wait_ns &&
         !MirrorIsSilent();
}

// The next can begin with no read, as by ROLLBACK AND CHAIN.
void AtTransactionEnd(int event, void* /*argument*/) {
  constexpr int kCommit = 0;  // From access/xact.h.
  constexpr int kAbort = 2;
  constexpr int kPreCommit = 5;
  if (event == kPreCommit && !has_snapshot) EndIfDatabaseMoved();
  if (event != kCommit && event != kAbort) return;
  if (event == kAbort) ForgetCancel();
  NoteTransactionMayBegin();
  follows_on = true;
}

void RunUtility(void* statement, const char* text, bool read_only, int context, void* parameters,
                void* environment, void* receiver, void* outcome) {
  EndIfBegunWhileClosed();
  const std::string_view tag = GetCommandTagName(CreateCommandTag(statement));
  if (tag == "LOCK TABLE") follows_on = false;  // No other statement keeps a lock and takes no snapshot.
  ErrorWatch watch{};
  const bool reads = tag == "COPY" || tag == "DO" || tag == "CALL";
  if (reads) WatchForLostChunks(watch);
  StockUtility(statement, text, read_only, context, parameters, environment, receiver, outcome);
  if (reads) EndWatch(watch);
  if (tag == "SET") RestoreImportedSnapshot();
  if (tag == "COPY") CheckWithheld();  // It reads a table without the executor.
}

// No extension is loaded yet, so each will call it from its own hook.
[[gnu::constructor]] void InstallUtilityHook() {
  if (&utility_hook != nullptr) utility_hook = RunUtility;
}

bool MayRead(int socket) {
  StandbyBoard* board = BoardOfMirror();
  if (board == nullptr || !IsSession()) return true;
  const int64_t now = Nanoseconds();
  CountPins(*board, now);
  const uint32_t let_in = board->newcomers_let_in;
  if (!IsBetweenTransactions() || !IsReader(socket)) return true;
  if (began_after != kNoReader && !IsTransactionOrTransactionBlock() && ScheduleTablespaceCheck())
    return false;
  if (IsChained()) ShowStart(0);
  const bool straggler = IsStraggler(*board, let_in, now);
  if (CommandIsCancelled() || (!straggler && now >= board->newcomers_wait_until)) {
    if (began_after == kNoReader) RegisterXactCallback(AtTransactionEnd, nullptr);
    NoteTransactionMayBegin();
    let_in_at_command = let_in;
    return true;
  }
  if (pollfd arrived{socket, POLLIN, 0}; poll(&arrived, 1, 0) <= 0) return false;
  HoldCommand();
  AwaitChange(board->newcomers_let_in, let_in, 100);
  return false;
}

void NoteRead(bool idle) {
  if (idle) ForgetCancel();
  if (!let_in_at_command || !IsBetweenTransactions()) return;
  if (idle) return let_in_at_command.reset();
  if (IsChained()) ShowStart(GetCurrentTransactionStartTimestamp());
  follows_on = false;
}

}  // namespace
}  // namespace pgdiode

// The C library's headers have declared the real name in their own way.
extern "C" ssize_t Receive(int socket, void* data, size_t size, int flags) asm("recv");

// A session that finds nothing to read attends to its signals, and tries again.
extern "C" ssize_t Receive(int socket, void* data, size_t size, int flags) {
  if (!pgdiode::MayRead(socket)) return errno = EAGAIN, -1;
  pgdiode::ReleaseCommand();
  const ssize_t bytes = syscall(SYS_recvfrom, socket, data, size, flags, nullptr, nullptr);
  pgdiode::NoteRead(/*idle=*/bytes < 0);
  return bytes;
}
