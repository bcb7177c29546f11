// The sessions' side of readers/rebuild_guard.h. A statement fails if its transaction has opened a relation
// that was rebuilt since its snapshot was taken. PostgreSQL itself says what the snapshot sees, so it does
// not matter where that came from. The same hooks serve withheld_pages.h, newer_catalogs.h,
// newer_columns.h, newer_definitions.h and newer_names.h.
//
// PostgreSQL leaves a function by longjmp, so nothing here may need a destructor.
#include <algorithm>
#include <cstdlib>
#include <utility>

#include "board.h"
#include "bulletin_calls.h"
#include "catalog_rows.h"
#include "cursor_labels.h"
#include "function_calls.h"
#include "lost_chunks.h"
#include "newer_catalogs.h"
#include "newer_columns.h"
#include "newer_definitions.h"
#include "newer_names.h"
#include "running_queries.h"
#include "snapshot_calls.h"
#include "storage_calls.h"
#include "withheld_pages.h"

// PostgreSQL's own, which are the same in versions 14 to 18 but for last arguments that some lack.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
using Run = void(void* query, int direction, uint64_t count, bool once);
[[gnu::weak]] extern bool (*ExecutorCheckPerms_hook)(const void* range_table, const void* rights);
[[gnu::weak]] extern void (*ExecutorStart_hook)(void* query, int flags);
[[gnu::weak]] extern Run* ExecutorRun_hook;
[[gnu::weak]] extern void (*object_access_hook)(int access, uint32_t catalog, uint32_t object);
[[gnu::weak]] extern void (*post_parse_analyze_hook)(void* parser, void* query, void* jumble);
[[gnu::weak]] extern const char* debug_query_string;
[[gnu::weak]] extern uint32_t MyDatabaseId;
[[gnu::weak]] extern bool pgstat_track_counts;
[[gnu::weak]] void standard_ExecutorStart(void* query, int flags);
[[gnu::weak]] Run standard_ExecutorRun;
[[gnu::weak]] uint64_t GetXLogReplayRecPtr(void* timeline);
// The first is the name up to version 15.
[[gnu::weak]] uint32_t RelidByRelfilenode(uint32_t tablespace, uint32_t number);
[[gnu::weak]] uint32_t RelidByRelfilenumber(uint32_t tablespace, uint32_t number);
[[gnu::weak]] uint32_t get_rel_namespace(uint32_t relation);
[[gnu::weak]] uint64_t pg_stat_get_xact_numscans(void* call);
[[gnu::weak]] uint64_t DirectFunctionCall1Coll(uint64_t (*function)(void*), uint32_t collation,
                                               uint64_t argument);
[[gnu::weak]] bool errstart(int level, const char* domain);
[[gnu::weak]] int errcode(int code);
[[gnu::weak]] int errmsg_internal(const char* format, ...);
[[gnu::weak]] int errdetail_internal(const char* format, ...);
[[gnu::weak]] void errfinish(const char* file, int line, const char* function);
}
// NOLINTEND(readability-identifier-naming)

namespace pgdiode {
namespace {

using Entry = RebuildList::Entry;

bool began_while_closed = false;

bool IsTooOld(const Entry& entry) {
  return !Sees(entry.must_see) ||
         (began_after < entry.safe_from && (entry.author == 0 || !Sees(entry.author)));
}

uint32_t RelationOf(uint32_t tablespace, uint32_t number) {
  return (&RelidByRelfilenode != nullptr ? RelidByRelfilenode : RelidByRelfilenumber)(tablespace, number);
}

// The planner opens every index of a table. The count may include the session's last few transactions.
bool HasScanned(const Entry& entry) {
  const uint32_t index = RelationOf(entry.tablespace, entry.relation);
  return HasOpened(index) &&
         (!pgstat_track_counts || DirectFunctionCall1Coll(pg_stat_get_xact_numscans, 0, index) > 0);
}

constexpr int kError = 21;
constexpr uint32_t kCatalog = 11, kToast = 99;  // From catalog/pg_namespace.dat.

// No lock is kept on a TOAST table or its index. They are named for their table: pg_toast_16384.
bool HasOpenedItsTable(uint32_t toast) {
  char* const name = get_rel_namespace(toast) == kToast ? get_rel_name(toast) : nullptr;
  if (name == nullptr) return false;
  const uint32_t table = strtoul(name + strcspn(name, "0123456789"), nullptr, 10);
  pfree(name);
  return HasOpened(table);
}

// No lock is kept on a catalog or on TOAST, so any transaction may have read those.
bool MayHaveRead(uint32_t database, uint32_t tablespace, uint32_t number) {
  if (database != MyDatabaseId) return database == 0;
  const uint32_t relation = RelationOf(tablespace, number);
  const uint32_t schema = get_rel_namespace(relation);
  return schema == kCatalog || schema == kToast || HasOpened(relation);
}

// `uses` says whether the transaction has a use for an entry's relation.
bool MissesRebuild(auto uses) {
  const StandbyBoard* board = BoardOfMirror();
  if (board == nullptr || board->rebuilds.posted == 0) return false;
  if ((began_after == kNoReader && ParallelWorkerNumber < 0) || !ActiveSnapshotSet()) return false;
  const uint64_t replayed = GetXLogReplayRecPtr(nullptr);
  for (uint64_t number = board->rebuilds.posted; number > 0; --number) {
    Entry entry;
    if (!board->rebuilds.Read(number - 1, entry)) return true;
    if (entry.after > replayed) continue;
    if (entry.after <= began_after && Sees(entry.latest)) return false;
    if ((entry.database == 0 || entry.database == MyDatabaseId) && IsTooOld(entry) &&
        (entry.relation == 0 || uses(entry)))
      return true;
  }
  return false;
}

void Check(bool (*uses)(const Entry&)) {
  EndIfBegunWhileClosed();
  CheckWithheld();
  if (MissesRebuild(uses)) FailAsConflict("rebuilt a table or an index");
}

void CheckFiles() {
  Check([](const Entry& entry) {
    return entry.tablespace == 0 && (HasOpened(entry.relation) || HasOpenedItsTable(entry.relation));
  });
}

constexpr const char* kRebound = "changed the meaning of a name";

// The parser's second word is the statement's text. From parser/parse_node.h.
void CheckNames(void* parser, void* query, void* /*jumble*/) {
  if (CatalogsMayBeNewer() && MeantOtherThings(static_cast<const char**>(parser)[1], query))
    FailAsConflict(kRebound);
}

const void* starting = nullptr;  // From StartQuery until its CheckRights.

// Only then has a stored plan locked its indexes. A later rebuild into a new file cannot reach it.
void StartQuery(void* query, int flags) {
  starting = query;
  standard_ExecutorStart(query, flags);
  CheckFiles();
}

// It is all that COPY calls. Rights are asked for on each relation that is named, and on no child.
bool CheckRights(const void* range_table, const void* rights) {
  const void* const query = std::exchange(starting, nullptr);
  const bool planned = query != nullptr;
  CheckFiles();
  const bool may_be_newer = CatalogsMayBeNewer();
  if (may_be_newer && !planned && MeantOtherTable(debug_query_string)) FailAsConflict(kRebound);
  // From nodes/parsenodes.h, in words. Up to version 15 the range table has the rights too.
  struct Layout {
    int relation, with_children_byte, rights, role, columns;
  };
  constexpr Layout kInRange{2, 193, 49, 50, 52};
  constexpr Layout kInRights{1, 8, 4, 6, 8};
  const bool apart = &RelidByRelfilenode == nullptr;
  const Layout& at = apart ? kInRights : kInRange;
  for (const uint32_t* node : ItemsOf<uint32_t>(apart ? rights : range_table)) {
    if (!apart && node[at.rights] == 0) continue;
    const NamedRelation named{node[at.relation], reinterpret_cast<const bool*>(node)[at.with_children_byte],
                              node[at.role], *reinterpret_cast<const void* const*>(node + at.columns)};
    NoteRelationOf(planned ? query : ActivePortal, named);
    if (!may_be_newer) continue;
    if (MeantOtherRows(named)) FailAsConflict("replaced, or changed the parts of, a table");
    if (HadOtherColumns(named)) FailAsConflict("changed the columns of a table");
    if (planned && HadFewerConstraints(named, ItemsOf<uint32_t>(range_table).size() == 1))
      FailAsConflict("added a constraint to a table");
    if (HadOtherDefinitions(named)) FailAsConflict("changed a type or a policy");
  }
  return true;
}

void RunQuery(void* query, int direction, uint64_t count, bool once) {
  RememberLabelsOf(query);
  DropNewerPlans();
  ErrorWatch watch{};
  WatchForLostChunks(watch);
  standard_ExecutorRun(query, direction, count, once);
  EndWatch(watch);
  Check([](const Entry& entry) { return entry.tablespace != 0 && HasScanned(entry); });
  if (!CatalogsMayBeNewer()) return;
  CheckLabelsOf(query);
  // A function's next statement may have a stored plan, and take no new lock.
  AcceptInvalidationMessages();
}

// A client can read a large object with no query.
void BeforeAccess(int access, uint32_t /*catalog*/, uint32_t object) {
  constexpr int kExecutesFunction = 4;
  // From catalog/pg_proc.dat: lo_open, loread, lo_lseek, lo_lseek64, and two of lo_get.
  constexpr std::array<uint32_t, 6> kReadLargeObjects = {952, 954, 956, 3170, 3458, 3459};
  if (access != kExecutesFunction) return;
  BeforeExecuting(object);
  if (std::ranges::count(kReadLargeObjects, object) > 0) Check([](const Entry&) { return false; });
}

// No extension is loaded yet, so each will call these from its own hooks.
[[gnu::constructor]] void InstallHooks() {
  if (&ExecutorRun_hook == nullptr) return;
  ExecutorCheckPerms_hook = CheckRights;
  post_parse_analyze_hook = CheckNames;
  ExecutorStart_hook = StartQuery;
  ExecutorRun_hook = RunQuery;
  object_access_hook = BeforeAccess;
}

}  // namespace

bool CatalogsMayBeNewer() {
  return (LastCatalogCommit() > began_after || ParallelWorkerNumber >= 0) && ActiveSnapshotSet();
}

void DescribeConflict(const char* deed) {
  constexpr int kSerializationFailure = 4 | 1 << 24;  // SQLSTATE 40001
  errcode(kSerializationFailure);
  errmsg_internal("canceling statement due to conflict with recovery");
  errdetail_internal("The plant has %s that this transaction uses, since it began.", deed);
}

void FailAsConflict(const char* deed) {
  errstart(kError, nullptr);
  DescribeConflict(deed);
  errfinish("stale_snapshots.cc", __LINE__, __func__);
}

bool WasRebuilt(uint32_t relation) {
  return MissesRebuild(
      [&](const Entry& entry) { return entry.tablespace == 0 && entry.relation == relation; });
}

bool AnyWasRebuilt() {
  return MissesRebuild([](const Entry& entry) { return entry.tablespace == 0; });
}

void CheckWithheld() {
  constexpr int kIoError = 5 | 8 << 6 | 3 << 18;  // SQLSTATE 58030, as for a read that is refused.
  if (began_after == kNoReader || IsClearOfWithheld(MayHaveRead)) return;
  errstart(kError, nullptr);
  errcode(kIoError);
  errmsg_internal("canceling statement because it may need a page that is in doubt");
  errdetail_internal("The warnings in the mirror's status name it.");
  errfinish("stale_snapshots.cc", __LINE__, __func__);
}

void EndIfBegunWhileClosed() {
  constexpr int kFatal = 22;
  constexpr int kAdminShutdown =
      5 | 7 << 6 | 32 << 12 | 1 << 24;  // SQLSTATE 57P01, as when the gate ends one.
  if (!began_while_closed) return;
  errstart(kFatal, nullptr);
  errcode(kAdminShutdown);
  errmsg_internal("terminating connection because this mirror refuses readers in this database");
  errdetail_internal("The warnings in the mirror's status say why.");
  errfinish("stale_snapshots.cc", __LINE__, __func__);
}

void NoteTransactionMayBegin() {
  began_while_closed = DatabaseIsClosed();
  began_after = GetXLogReplayRecPtr(nullptr);
  NoteWithheldSoFar();
}

}  // namespace pgdiode
