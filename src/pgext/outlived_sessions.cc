// PostgreSQL leaves a function by longjmp, so nothing here may need a destructor.
#include "outlived_sessions.h"

#include <cstdint>

#include "board.h"
#include "replayed_records.h"
#include "storage_calls.h"

// PostgreSQL's own, which are the same in versions 14 to 18.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
[[gnu::weak]] extern uint32_t MyDatabaseId, MyDatabaseTableSpace;
[[gnu::weak]] extern volatile int catchupInterruptPending;
[[gnu::weak]] extern void* MyLatch;
[[gnu::weak]] void SetLatch(void* latch);
[[gnu::weak]] void SendSharedInvalidMessages(const void* messages, int count);
[[gnu::weak]] void AcceptInvalidationMessages();
[[gnu::weak]] int16_t get_attnum(uint32_t relation, const char* name);
[[gnu::weak]] uint32_t GetSysCacheOid(int cache, int16_t column, uintptr_t, uintptr_t, uintptr_t, uintptr_t);
[[gnu::weak]] bool errstart(int level, const char* domain);
[[gnu::weak]] int errcode(int code);
[[gnu::weak]] int errmsg_internal(const char* format, ...);
[[gnu::weak]] void errfinish(const char* file, int line, const char* function);
}
// NOLINTEND(readability-identifier-naming)

namespace pgdiode {
namespace {

Redo* xlog_redo = nullptr;
uint64_t checked_plant_starts = 0;  // StandbyBoard::plant_starts at this session's last check.

void RedoXlog(const void* reader) {
  if (standbyState == 0 || !BeginsRun(RecordOf(reader).kind)) return xlog_redo(reader);
  // From storage/sinval.h. It must be sent while the rebuild's lock still keeps sessions from the catalog.
  struct {
    int8_t kind = -2;
    uint32_t database = 0, relation = 0, unused = 0;
  } constexpr kForgetEveryRelation;
  SendSharedInvalidMessages(&kForgetEveryRelation, 1);
  if (StandbyBoard* board = BoardOfMirror()) ++board->plant_starts;
  xlog_redo(reader);
}

bool CheckIsDue() {
  return BoardOfMirror() != nullptr && MyDatabaseId != 0 &&
         BoardOfMirror()->plant_starts != checked_plant_starts;
}

// Around dead_locks.cc, which releases the rebuild's lock.
[[gnu::constructor(kAfterDeadLocks)]] void WatchRuns() {
  if (&standbyState != nullptr) xlog_redo = WrapRedo(kXlog, RedoXlog);
}

}  // namespace

void EndIfDatabaseMoved() {
  constexpr int kDatabaseByOid = 21;  // DATABASEOID
  constexpr uint32_t kDatabases = 1262;
  constexpr int kFatal = 22;
  constexpr int kSerializationFailure = 4 | 1 << 24;  // SQLSTATE 40001
  if (!CheckIsDue()) return;
  const uint64_t starts = BoardOfMirror()->plant_starts;
  AcceptInvalidationMessages();
  const int16_t column = get_attnum(kDatabases, "dattablespace");
  if (GetSysCacheOid(kDatabaseByOid, column, MyDatabaseId, 0, 0, 0) == MyDatabaseTableSpace) {
    checked_plant_starts = starts;
    return;
  }
  errstart(kFatal, nullptr);
  errcode(kSerializationFailure);
  errmsg_internal("terminating connection because the plant has moved this database to another tablespace");
  errfinish("outlived_sessions.cc", __LINE__, __func__);
}

// PostgreSQL answers this interrupt with an empty transaction.
bool ScheduleTablespaceCheck() {
  if (!CheckIsDue()) return false;
  catchupInterruptPending = 1;
  SetLatch(MyLatch);
  return true;
}

}  // namespace pgdiode
