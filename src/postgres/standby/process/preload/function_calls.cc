// PostgreSQL leaves a function by longjmp, so nothing here may need a destructor.
#include "function_calls.h"

#include <dlfcn.h>
#include <link.h>

#include "builtin_calls.h"
#include "catalog_rows.h"
#include "newer_definitions.h"
#include "snapshot_calls.h"

namespace pgdiode {
struct CalledFunction {  // The start of FmgrInfo, from fmgr.h.
  void* code;
  uint32_t oid;
  int16_t arguments;
};
}  // namespace pgdiode

// PostgreSQL's own, which are the same in versions 14 to 18.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
[[gnu::weak]] extern bool (*needs_fmgr_hook)(uint32_t function);
[[gnu::weak]] extern void (*fmgr_hook)(int event, pgdiode::CalledFunction* function, const void** kept);
[[gnu::weak]] bool get_fn_expr_arg_stable(pgdiode::CalledFunction* function, int argument);
[[gnu::weak]] extern uint32_t TransactionXmin;
[[gnu::weak]] void ResetPlanCache();
[[gnu::weak]] void cached_function_compile();  // Only from version 18, and never called here.
[[gnu::weak]] void fmgr_symbol();              // Never called here either.
}
// NOLINTEND(readability-identifier-naming)

namespace pgdiode {
namespace {

constexpr uint32_t kSql = 14;  // From catalog/pg_language.dat. The procedural ones come after it.
struct Function {              // pg_proc.
  Named named;
  uint32_t owner, language;
};

// A function as the session has last heard of it. A look at the catalog would have it hear of more.
struct Version {
  uint32_t function, writer, language;
  bool is_volatile, is_procedure;
  uint64_t heard;
  SnapshotKey passed;  // One that had the same words, though from another writer.
};

Version& VersionOf(uint32_t function) {
  static std::array<Version, 1024> recent{};
  Version& version = recent[function % recent.size()];
  if (version.function == function && version.heard == SharedInvalidMessageCounter) return version;
  Version now{.function = function, .heard = SharedInvalidMessageCounter};
  AnyNow(kFunctionByOid, function, [&](const StoredRow& row) {
    now.writer = row.header->writer;
    now.language = As<Function>(row).language;
    now.is_volatile = Says(kFunctionByOid, row, "provolatile", 'v');
    now.is_procedure = Says(kFunctionByOid, row, "prokind", 'p');
    return true;
  });
  return version = now;
}

bool MayChange(uint32_t function) {
  return function >= kFirstUserOid && (began_after != kNoReader || ParallelWorkerNumber >= 0);
}

// Each call takes the newest words that the session has heard of.
bool IsCompiledAnew(const Version& version) {
  return version.language > kSql || (version.language == kSql && &cached_function_compile != nullptr);
}

// Under READ COMMITTED, a client's statement too is planned under a snapshot that it will not run under.
bool OnlyPlans() {
  return !KeepsOneSnapshot() && ParallelWorkerNumber < 0 &&
         (ActivePortal == nullptr || (ActiveSnapshotSet() && GetActiveSnapshot() == callers_snapshot));
}

bool MustCheck() { return !OnlyPlans() && CatalogsMayBeNewer(); }

void Check(uint32_t function) {
  if (WasOtherFunction(function)) FailAsConflict("replaced a function");
}

std::array<uint32_t, 256> planned{};
uint64_t planned_count = 0;

// Functions that stored plans may have inlined, and that an open cursor may not see. Once the list is
// full, any may be missing.
std::array<uint32_t, 64> recently_written{};
size_t recently_written_count = 0;

void NoteWriter(uint32_t function, uint32_t writer) {
  if (KeepsOneSnapshot() || !CatalogsMayBeNewer() || recently_written_count == recently_written.size())
    return;
  const uint32_t next = ReadNextFullTransactionId();
  if (writer - TransactionXmin < next - TransactionXmin &&
      std::ranges::count(std::span(recently_written).first(recently_written_count), function) == 0)
    recently_written[recently_written_count++] = function;
}

// A window aggregate names its step, its inverse and its final function before it looks any of them up.
std::array<uint32_t, 3> about_to_execute{};

// A look-up of any other function shows that those are over.
bool TakeIfAboutToExecute(uint32_t function) {
  auto* const place = std::ranges::find(about_to_execute, function);
  if (place == about_to_execute.end()) return about_to_execute = {}, false;
  return *place = 0, true;
}

// JIT asks again what code to call, at any time in a run. All its answers for a function must agree, since
// the wrapper and the function keep different things in the same place.
bool IsInJitsLookUp(const void* code) {
  static void* symbol = nullptr;
  void* const start = reinterpret_cast<void*>(&fmgr_symbol);
  if (Dl_info found; symbol == nullptr) dladdr1(start, &found, &symbol, RTLD_DL_SYMENT);
  return symbol != nullptr && reinterpret_cast<uintptr_t>(code) - reinterpret_cast<uintptr_t>(start) <
                                  static_cast<const ElfW(Sym)*>(symbol)->st_size;
}

// PostgreSQL asks this as it looks up or inlines a function that is not built in. After a "yes" it reports
// each call, and does not inline. So one in SQL gets that only once a plan is about to execute it.
bool LookUp(uint32_t function) {
  const bool executes = TakeIfAboutToExecute(function);
  if (MustCheck()) Check(function);
  if (!MayChange(function)) return IsKeptFromJit(function);  // Only JIT asks about a built-in one.
  if (OnlyPlans()) planned[planned_count++ % planned.size()] = function;
  const Version& version = VersionOf(function);
  NoteWriter(function, version.writer);
  return IsCompiledAnew(version) && !version.is_procedure &&
         (executes || version.language != kSql || IsInJitsLookUp(__builtin_return_address(0)));
}

// Any other argument may come from a row of the caller's snapshot.
bool HasOnlyConstants(CalledFunction* function) {
  for (int argument = 0; argument < function->arguments; ++argument)
    if (!get_fn_expr_arg_stable(function, argument)) return false;
  return true;
}

// Stands for no snapshot, within a call that may hold its caller's rows. Its variables pass for constants.
constexpr char kGivenRows = 0;

void AroundCall(int event, CalledFunction* function, const void** kept) {
  constexpr int kStart = 0;  // From fmgr.h. The others are its return and its failure.
  if (event != kStart) {
    callers_snapshot = *kept;
    return;
  }
  *kept = callers_snapshot;
  if (!MayChange(function->oid) || !ActiveSnapshotSet()) return;
  const Version version = VersionOf(function->oid);
  if (!IsCompiledAnew(version)) return;
  if (MustCheck() && !Sees(version.writer) && version.passed != KeyOfSnapshot()) {
    Check(function->oid);
    if (Version& now = VersionOf(function->oid); now.writer == version.writer) now.passed = KeyOfSnapshot();
  }
  const bool anew = version.is_volatile && callers_snapshot != &kGivenRows && HasOnlyConstants(function);
  callers_snapshot = anew ? static_cast<const void*>(GetActiveSnapshot()) : &kGivenRows;
}

// No extension is loaded yet, so each will call these from its own hooks.
[[gnu::constructor]] void InstallFunctionHooks() {
  if (&fmgr_hook == nullptr) return;
  needs_fmgr_hook = LookUp;
  fmgr_hook = AroundCall;
}

}  // namespace

// An aggregate is never looked up as a function.
void BeforeExecuting(uint32_t function) {
  if (MustCheck()) Check(function);
  about_to_execute = {about_to_execute[1], about_to_execute[2], function};
}

// Not within a function, whose statements could take turns at planning for each row.
void DropNewerPlans() {
  if (recently_written_count == 0 || callers_snapshot != nullptr || !CatalogsMayBeNewer()) return;
  const auto functions = std::span(recently_written).first(recently_written_count);
  if (functions.size() < recently_written.size() && std::ranges::none_of(functions, WasOtherFunction)) return;
  recently_written_count = 0;
  ResetPlanCache();
}

uint64_t FunctionsPlanned() { return planned_count; }

bool FunctionsChangedSince(void* older, uint64_t first) {
  bool replaced = false;
  bool dropped = false;
  for (uint64_t number = planned_count; number > first && planned_count - number < planned.size(); --number) {
    const uint32_t writer = VersionOf(planned[(number - 1) % planned.size()]).writer;
    dropped |= writer == 0;
    replaced |= writer != 0 && !Sees(writer, older);
  }
  if (replaced && dropped) FailAsConflict("replaced a function");
  return replaced;
}

}  // namespace pgdiode
