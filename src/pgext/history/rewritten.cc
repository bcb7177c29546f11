#include "pgext/history/rewritten.h"

#include "pgext/history/changed_days.h"
#include "pgext/history/comparison.h"
#include "pgext/history/definition.h"
#include "pgext/history/live_rows.h"

extern "C" {
#include <catalog/pg_inherits.h>
#include <storage/lmgr.h>
}

namespace pgdiode::kept {
namespace {

using Entry = HistoryIndex::Entry;

// As the keeper notes it: see past/history/plant_table.cc.
uint64 VersionOf(const Table& table, AttrNumber column) {
  return uint64{table.relid} << 32 |
         HeapTupleHeaderGetRawXmin(SearchSysCacheCopyAttNum(table.relid, column)->t_data);
}

// A rewrite gives each partition a new file.
bool HasItsAnchor(const Table& table) {
  const HistoryIndex& index = table.index();
  HeapTuple row = SearchSysCacheCopy1(RELOID, ObjectIdGetDatum(index.anchor));
  return row != nullptr && As<FormData_pg_class>(GETSTRUCT(row))->relfilenode == index.anchor_file &&
         list_member_oid(find_all_inheritors(table.relid, NoLock, nullptr), index.anchor);
}

// What the catalog says of a column, beside what the keeper last saw.
enum class Suspicion {
  kNone,
  kNew,
  kAltered,
  kRedefined,
  // It is the same in all that the catalog shows, but after a gap or a fork. A restored plant gives its
  // transactions and files the same numbers again.
  kLookalike
};

Suspicion SuspicionOf(const Table& table, AttrNumber column) {
  const HistoryIndex::Column* const known = table.Follow(column);
  if (known == nullptr) return Suspicion::kNew;
  if (table.IsOneFile() && table.index().oid == 0) return Suspicion::kNone;  // It stands in for a pattern.
  const Redefinition redefinition = CompareDefinitions(table.index().DefinitionOf(*known),
                                                       DefinitionOf(table.relid, column), table.unbroken);
  if (redefinition == Redefinition::kOtherMeaning) return Suspicion::kRedefined;
  if (redefinition == Redefinition::kOtherType) return Suspicion::kAltered;
  const bool same_version = known->version == VersionOf(table, column) && known->attnum == column;
  if (!table.HasSameAttnums()) return same_version ? Suspicion::kLookalike : Suspicion::kAltered;
  return same_version || HasItsAnchor(table) ? Suspicion::kNone : Suspicion::kAltered;
}

// The files from before this many rewrites await an operator.
uint64 UnsettledBefore(const Table& table, AttrNumber column) {
  uint64 before = 0;
  for (const HistoryIndex::Rewrite& rewrite : table.index().rewrites()) {
    if (rewrite.decision == HistoryIndex::Rewrite::Decision::kNone && table.Concerns(rewrite, column))
      before = rewrite.number + 1;
  }
  return before;
}

std::span<const Entry> EntriesBefore(const Table& table, int64 time) {
  const auto entries = table.index().entries();
  return {entries.begin(), std::ranges::lower_bound(entries, time, {}, &Entry::from)};
}

// Whether a table that was made again lacks a column of the last one, which a new one may be by another name.
bool HasLostColumn(const Table& table) {
  return !table.HasSameAttnums() &&
         std::ranges::any_of(table.index().columns(), [&](const HistoryIndex::Column& known) {
           return known.table == table.index().table && known.name[0] != 0 &&
                  table.Successor(static_cast<AttrNumber>(known.attnum)) == InvalidAttrNumber;
         });
}

// Whether the plant has closed rows, and all of them have what the catalog gives for rows from before it.
// Only a row that has been written since the keeper's last step can have anything else.
bool HasItsMissingValue(const Table& table, AttrNumber column, Snapshot snapshot, const DaySet& written) {
  const NullableDatum missing = MissingValueOf(table.relid, column);
  const HistoryIndex& index = table.index();
  const auto has_row = [&](int64 from, int64 to, const char* condition) {
    const Const* const end = table.ConstantAt(std::min(to, index.cut));
    const std::array types{end->consttype, end->consttype, get_atttype(table.relid, column)};
    const std::array values{table.ConstantAt(from)->constvalue, end->constvalue, missing.value};
    const char* const sql = psprintf(
        from == 0 ? "SELECT FROM %1$s WHERE (%2$s OPERATOR(pg_catalog.<) $2 OR %2$s IS NULL) AND %3$s LIMIT 1"
                  : "SELECT FROM %1$s WHERE %2$s OPERATOR(pg_catalog.>=) $1 AND %2$s OPERATOR(pg_catalog.<) "
                    "$2 AND %3$s LIMIT 1",
        TableSql(table), ColumnSql(table, table.time, table.time_type), condition);
    bool found = false;
    LiveQuery{sql, std::span(types).first(missing.isnull ? 2 : 3), values, snapshot}.ForEachRow(
        table, [&](TupleTableSlot&) { found = true; });
    return found;
  };
  // Not every type has an equality.
  const char* const differs = psprintf(missing.isnull ? "pg_catalog.num_nonnulls(%s) OPERATOR(pg_catalog.>) 0"
                                                      : "pg_catalog.record_image_ne(ROW(%s), ROW($3))",
                                       ColumnSql(table, column));
  return has_row(1, index.cut, "true") && std::ranges::none_of(written.runs(), [&](DaySet::Run run) {
           return has_row(run.first * index.day, (run.last + 1) * index.day, differs);
         });
}

// All closed rows that the plant has must agree, and one must tell. Drafts count only while no closed day has
// a value, since a correction would pass for a rewrite there.
bool HasItsKeptValues(const ColumnComparison& comparison) {
  const auto closed = EntriesBefore(comparison.table, comparison.table.index().cut);
  const auto drafts = EntriesBefore(comparison.table, HistoryIndex::kYear2100).subspan(closed.size());
  for (const std::span<const Entry> entries : {closed, drafts}) {
    const Likeness found = comparison.Run(entries);
    if (found.changed > 0 || found.same > 0) return found.changed == 0;
    if (comparison.HasValues(entries)) return false;
  }
  return true;
}

// Every gap makes each column a lookalike, so it must not cost a reading of all days, nor a decision because
// a correction was lost. It is another only if each of its last closed days differs.
bool IsImpostor(const ColumnComparison& comparison) {
  constexpr uint64 kMostRows = 2'000'000;
  const auto closed = EntriesBefore(comparison.table, comparison.table.index().cut);
  size_t first = closed.size();
  uint64 rows = 0;
  for (size_t at = first; at-- > 0 && (rows += closed[at].rows) <= kMostRows;) {
    if (at == 0 || closed[at - 1].from != closed[at].from) first = at;
  }
  const Likeness found = comparison.Run(closed.subspan(first));
  return found.changed > 0 && found.same == 0;
}

// In memory of its own, so that its files are closed afterwards.
bool InScratchMemory(const auto& work) {
  MemoryContext memory =
      AllocSetContextCreateInternal(CurrentMemoryContext, "history comparison", ALLOCSET_DEFAULT_SIZES);
  MemoryContext caller = MemoryContextSwitchTo(memory);
  const bool result = work();
  MemoryContextSwitchTo(caller);
  MemoryContextDelete(memory);
  return result;
}

// The keeper knows which closed days have been `written` since its last step. A scan gives null.
bool IsRewrittenUnseen(const Table& table, AttrNumber column, Snapshot snapshot,
                       const DaySet* written = nullptr) {
  const Suspicion suspicion = SuspicionOf(table, column);
  if (suspicion == Suspicion::kNone || suspicion == Suspicion::kRedefined)
    return suspicion != Suspicion::kNone;
  if (suspicion == Suspicion::kNew) {
    if (EntriesBefore(table, table.index().cut).empty()) return false;
    return HasLostColumn(table) ||
           !HasItsMissingValue(
               table, column, snapshot,
               written != nullptr ? *written : FindChangedDays(table, ReadPageDays(table)).gained);
  }
  struct Proof {
    HistoryIndex::Hash head;
    uint64 version;
    AttrNumber column;
    bool operator==(const Proof&) const = default;
  };
  static std::array<Proof, 32> proofs;  // For the session.
  static size_t proof_count = 0;
  const Proof proof{table.index().head, VersionOf(table, column), column};
  if (std::ranges::count(proofs, proof) > 0) return false;
  const ColumnComparison comparison{table, column, snapshot, UnsettledBefore(table, column)};
  const bool rewritten = InScratchMemory([&] {
    return suspicion == Suspicion::kLookalike ? IsImpostor(comparison) : !HasItsKeptValues(comparison);
  });
  if (!rewritten) proofs[proof_count++ % proofs.size()] = proof;
  return rewritten;
}

// 0.6.0 took a new column's default for its older values without this comparison.
bool WasFilledUnseen(const Table& table, AttrNumber column, Snapshot snapshot) {
  const HistoryIndex::Column* const known = table.Follow(column);
  if (known == nullptr || *table.index().DefinitionOf(*known) != 0) return false;
  const ColumnComparison comparison{table, column, snapshot, UnsettledBefore(table, column),
                                    /*only_if_lacking=*/true};
  return InScratchMemory([&] { return comparison.Run(EntriesBefore(table, table.index().cut)).changed > 0; });
}

const char* TextOfMissingValue(Oid table, AttrNumber column) {
  const NullableDatum missing = MissingValueOf(table, column);
  if (missing.isnull) return "";
  Oid output = InvalidOid;
  bool is_varlena = false;
  getTypeOutputInfo(get_atttype(table, column), &output, &is_varlena);
  return psprintf("v%s", OidOutputFunctionCall(output, missing.value));
}

char* keepers_question = nullptr;

const char* AnswerKeeper() {
  if (!IsOwnSession() || *keepers_question == 0) return "";
  const std::string_view word(keepers_question, strcspn(keepers_question, " "));
  char* rest = keepers_question + word.size();
  const auto relation = static_cast<Oid>(strtoul(rest, &rest, 10));
  const auto column = static_cast<AttrNumber>(strtoul(rest, &rest, 10));
  DaySet written{};
  for (char* last = nullptr; std::exchange(last, rest) != rest && *rest != 0;) {
    const auto first = static_cast<int64>(strtoul(rest, &rest, 10));
    written.Add({first, static_cast<int64>(strtoul(rest, &rest, 10))});
  }
  LockRelationOid(relation, AccessShareLock);
  if (word == "definition") return DefinitionOf(relation, column);
  if (word == "missing") return TextOfMissingValue(relation, column);
  const Tables tables = Tables::Find();
  if (!tables.IsKept(relation)) return "no";
  const Table& table =
      TableIn(tables.Load(relation, word == "rewritten" ? Viewer::kKeeper : Viewer::kKeeperAfterBreak));
  Snapshot snapshot = GetActiveSnapshot();
  return IsRewrittenUnseen(table, column, snapshot, &written) || WasFilledUnseen(table, column, snapshot)
             ? "yes"
             : "no";
}

}  // namespace

bool MayBeRewritten(const Table& table, AttrNumber column) {
  return UnsettledBefore(table, column) > 0 || SuspicionOf(table, column) != Suspicion::kNone;
}

void RefuseRewritten(const Table& table, AttrNumber column, std::span<const Bound> bounds, Snapshot snapshot,
                     bool& proven) {
  uint64 oldest = UINT64_MAX;
  for (const Entry& entry : table.index().entries()) {
    // Rows whose times have changed may now be within any bounds.
    if (table.Gives(entry) && (column == table.time || MayTouch(table, bounds, entry.from, entry.to)))
      oldest = std::min(oldest, entry.rewrites);
  }
  if (oldest == UINT64_MAX) return;
  if (oldest < UnsettledBefore(table, column) || (!proven && IsRewrittenUnseen(table, column, snapshot))) {
    Refuse(psprintf(table.Follow(column) == nullptr
                        ? "in older days, the new column %s of %s is not known"
                        : "the plant has rewritten column %s of %s, and older days may have other values",
                    get_attname(table.relid, column, false), get_rel_name(table.relid)),
           "The operator can run pgdiode history pack --now, and settle that column.");
  }
  proven = true;
}

void DefineColumnSetting() {
  DefineCustomStringVariable("pgdiode.history_column", "What the keeper of history asks about a column.",
                             nullptr, &keepers_question, "", PGC_SUSET, GUC_NO_SHOW_ALL, nullptr, nullptr,
                             AnswerKeeper);
}

}  // namespace pgdiode::kept
