// PostgreSQL leaves a function by longjmp, so nothing here may need a destructor.
#include "class_rows.h"

#include "server_calls.h"

namespace pgdiode {
// The start of HeapTupleData, from access/htup.h.
struct HeapTuple {
  std::array<uint32_t, 4> size_and_place;
  const uint8_t* header;
};
}  // namespace pgdiode

// PostgreSQL's own, which are the same in versions 14 to 18.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
[[gnu::weak]] int get_object_catcache_oid(uint32_t catalog);
[[gnu::weak]] const pgdiode::HeapTuple* SearchSysCache1(int cache, uintptr_t key);
[[gnu::weak]] void ReleaseSysCache(const pgdiode::HeapTuple* tuple);
[[gnu::weak]] void* table_open(uint32_t table, int lock);
[[gnu::weak]] void table_close(void* table, int lock);
[[gnu::weak]] void ScanKeyInit(void* key, int16_t column, uint16_t strategy, uint32_t function,
                               uintptr_t value);
[[gnu::weak]] void* systable_beginscan(void* table, uint32_t index, bool use_index, void* snapshot, int keys,
                                       void* key);
[[gnu::weak]] const pgdiode::HeapTuple* systable_getnext(void* scan);
[[gnu::weak]] void systable_endscan(void* scan);
}
// NOLINTEND(readability-identifier-naming)

namespace pgdiode {
namespace {

std::optional<ClassRow> RowOf(const HeapTuple* tuple) {
  // t_hoff in access/htup_details.h, and relfilenode in catalog/pg_class.h.
  constexpr size_t kHeaderLengthAt = 22;
  constexpr size_t kRelfilenodeAt = 88;
  if (tuple == nullptr) return std::nullopt;
  ClassRow row{};
  std::memcpy(&row.xmin, tuple->header, sizeof row.xmin);
  std::memcpy(&row.relfilenode, tuple->header + tuple->header[kHeaderLengthAt] + kRelfilenodeAt,
              sizeof row.relfilenode);
  return row;
}

}  // namespace

std::optional<ClassRow> CurrentClassRow(uint32_t relation) {
  static int cache = -1;  // RELOID, whose number depends on the version.
  if (cache < 0) cache = get_object_catcache_oid(kPgClass);
  const HeapTuple* const tuple = SearchSysCache1(cache, relation);
  const std::optional<ClassRow> row = RowOf(tuple);
  if (tuple != nullptr) ReleaseSysCache(tuple);
  return row;
}

std::optional<ClassRow> SnapshotClassRow(uint32_t relation) {
  constexpr int kAccessShareLock = 1;
  constexpr uint16_t kEqualStrategy = 3;
  constexpr uint32_t kOidEq = 184;
  constexpr uint32_t kClassOidIndex = 2662;
  std::array<uint64_t, 16> key{};  // Room for a ScanKeyData.
  ScanKeyInit(key.data(), 1, kEqualStrategy, kOidEq, relation);
  void* const catalog = table_open(kPgClass, kAccessShareLock);
  void* const scan = systable_beginscan(catalog, kClassOidIndex, true, GetActiveSnapshot(), 1, key.data());
  const std::optional<ClassRow> row = RowOf(systable_getnext(scan));
  systable_endscan(scan);
  table_close(catalog, kAccessShareLock);
  return row;
}

}  // namespace pgdiode
