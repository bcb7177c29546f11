// Functions of SQL that a stock standby would answer otherwise than the plant, or not at all. Each is
// replaced in PostgreSQL's table of built-in functions. An expression that JIT has compiled bypasses that,
// but for IsKeptFromJit().
#include "builtin_calls.h"

#include <strings.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstddef>
#include <cstdint>
#include <span>

#include "bulletin_calls.h"
#include "server_calls.h"
#include "shadow_files.h"

// From utils/fmgrtab.h, which is the same in versions 14 to 18.
namespace pgdiode {
struct Builtin {
  uint32_t oid;
  int16_t argument_count;
  bool strict, returns_set;
  const char* name;
  SqlFunction function;
};
}  // namespace pgdiode

extern "C" {
[[gnu::weak]] extern pgdiode::Builtin fmgr_builtins[];  // NOLINT(modernize-avoid-c-arrays)
[[gnu::weak]] extern const int fmgr_nbuiltins;
[[gnu::weak]] extern bool (*needs_fmgr_hook)(uint32_t function);
[[gnu::weak]] char* TextOf(const void* text) asm("text_to_cstring");
[[gnu::weak]] extern bool has_snapshot asm("FirstSnapshotSet");
[[gnu::weak]] void* SnapshotOfTransaction() asm("GetTransactionSnapshot");
[[gnu::weak]] void PushCopy(const void* snapshot) asm("PushCopiedSnapshot");
[[gnu::weak]] void PopCopy() asm("PopActiveSnapshot");
}

namespace pgdiode {
namespace {

struct Snapshot {  // The start of SnapshotData, from utils/snapshot.h.
  uint32_t kind, xmin, xmax;
  const uint32_t* running;
  uint32_t running_count;
  const uint32_t* parts;
  uint32_t part_count;
  bool overflowed, of_standby;
};

SqlFunction stock_replay_time = nullptr;
SqlFunction stock_zone_names = nullptr;
SqlFunction stock_setting = nullptr;
SqlFunction stock_snapshot = nullptr;
SqlFunction stock_export = nullptr;

uintptr_t ReplayTime(SqlCall* call) {
  const uintptr_t time = stock_replay_time(call);
  const int64_t earlier = call->is_null ? EarlierCommit() : 0;
  if (earlier == 0) return time;
  constexpr int64_t kYear2000 = 946'684'800'000'000;
  call->is_null = false;
  return earlier - kYear2000;
}

uintptr_t ZoneNames(SqlCall* call) {
  if (!ReadList("incomplete").empty())
    Refuse("%s would not be as on the plant", "pg_timezone_names", kCureOfZones);
  return stock_zone_names(call);
}

bool IsListed(std::string_view list, std::string_view name) {
  for (size_t end = 0; (end = list.find('\n')) != std::string_view::npos; list.remove_prefix(end + 1)) {
    if (end == name.size() && strncasecmp(list.data(), name.data(), end) == 0) return true;
  }
  return false;
}

// A custom setting that the plant has no more stays here as an empty string, until a restart.
uintptr_t SettingOrNull(SqlCall* call) {
  const uintptr_t value = stock_setting(call);
  if (call->is_null) return value;
  const auto* text = reinterpret_cast<const void*>(value);  // NOLINT(performance-no-int-to-ptr)
  call->is_null = *TextOf(text) == 0 && IsListed(ReadList("removed"), TextOf(call->first_argument));
  return value;
}

// A standby's snapshot has all running transactions in its list of subtransactions, which PostgreSQL leaves
// out of the answer. Nothing tells the real subtransactions apart, so those are listed too.
uintptr_t CurrentSnapshot(SqlCall* call) {
  struct Answer {  // The start of pg_snapshot, from xid8funcs.c. The list follows, in order.
    uint32_t header, count;
    uint64_t xmin, xmax;
  };
  const uintptr_t value = stock_snapshot(call);
  const auto& snapshot = *static_cast<const Snapshot*>(GetActiveSnapshot());
  if (!snapshot.of_standby) return value;
  const auto& stock = *reinterpret_cast<const Answer*>(value);  // NOLINT(performance-no-int-to-ptr)
  const uint32_t bytes = sizeof(Answer) + snapshot.part_count * sizeof(uint64_t);
  auto* const answer = new (palloc(bytes)) Answer{bytes << 2, snapshot.part_count, stock.xmin, stock.xmax};
  const std::span listed(reinterpret_cast<uint64_t*>(answer + 1), answer->count);
  std::ranges::transform(std::span(snapshot.parts, snapshot.part_count), listed.begin(),
                         [&](uint32_t xid) { return stock.xmin + (xid - snapshot.xmin); });
  std::ranges::sort(listed);
  return reinterpret_cast<uintptr_t>(answer);
}

// PostgreSQL exports an overflowed snapshot without that list, so an importer would see those transactions
// commit. Here it goes as one that is not overflowed. An entry in the other list, which a standby neither
// fills nor searches, marks it for RestoreImportedSnapshot().
uintptr_t ExportSnapshot(SqlCall* call) {
  const auto* const active = static_cast<const Snapshot*>(GetActiveSnapshot());
  if (!active->of_standby || !active->overflowed) return stock_export(call);
  PushCopy(active);
  auto& copy = *static_cast<Snapshot*>(GetActiveSnapshot());
  copy.overflowed = false;
  copy.running = &copy.xmin;
  copy.running_count = 1;
  const uintptr_t name = stock_export(call);
  PopCopy();
  return name;
}

// After a "yes", JIT calls it through PostgreSQL's wrapper, which finds the replacement.
bool IsKeptFromJit(uint32_t function) {
  constexpr uint32_t kTxidCurrentSnapshot = 2944;  // From catalog/pg_proc.dat.
  constexpr uint32_t kPgCurrentSnapshot = 5061;
  constexpr uint32_t kPgExportSnapshot = 3809;
  return function == kTxidCurrentSnapshot || function == kPgCurrentSnapshot || function == kPgExportSnapshot;
}

[[gnu::constructor]] void ReplaceBuiltins() {
  if (&needs_fmgr_hook != nullptr) needs_fmgr_hook = IsKeptFromJit;
  ReplaceBuiltin("pg_export_snapshot", ExportSnapshot, &stock_export);
  ReplaceBuiltin("pg_current_snapshot", CurrentSnapshot, &stock_snapshot);
  ReplaceBuiltin("pg_last_xact_replay_timestamp", ReplayTime, &stock_replay_time);
  ReplaceBuiltin("pg_timezone_names", ZoneNames, &stock_zone_names);
  ReplaceBuiltin("show_config_by_name_missing_ok", SettingOrNull, &stock_setting);
}

}  // namespace

void RestoreImportedSnapshot() {
  if (!has_snapshot || !KeepsOneSnapshot()) return;  // Or the next line would take a snapshot.
  auto& snapshot = *static_cast<Snapshot*>(SnapshotOfTransaction());
  if (!snapshot.of_standby || snapshot.running_count == 0) return;
  snapshot.running_count = 0;
  snapshot.overflowed = true;
}

void MakeWritable(void* place) {
  const auto page_bytes = static_cast<uintptr_t>(getpagesize());
  char* const page = static_cast<char*>(place) - reinterpret_cast<uintptr_t>(place) % page_bytes;
  if (mprotect(page, page_bytes, PROT_READ | PROT_WRITE) != 0) _exit(127);
}

void ReplaceBuiltin(std::string_view name, SqlFunction ours, SqlFunction* stock) {
  if (&fmgr_nbuiltins == nullptr) return;
  for (Builtin& builtin : std::span(&fmgr_builtins[0], fmgr_nbuiltins)) {
    if (builtin.name != name) continue;
    MakeWritable(static_cast<void*>(&builtin.function));
    *stock = builtin.function;
    builtin.function = ours;
  }
}

}  // namespace pgdiode
