// The notes are short lists among a plan's invalItems. PostgreSQL takes the length of one for the number of
// a cache on which no plan depends, and so passes over it.
//
// PostgreSQL leaves a function by longjmp, so nothing here may need a destructor.
#include "known_children.h"

#include <span>

#include "catalog_rows.h"
#include "newer_catalogs.h"

namespace pgdiode {
struct NodeList {  // From nodes/pg_list.h.
  union Cell {
    void* node;
    NodeList* list;
    uint32_t number;
  };
  int tag, length, room;
  Cell* cells;
};
struct Partitions {  // The start of PartitionDescData, from partitioning/partdesc.h.
  int count;
  bool some_detached;
  const uint32_t* oids;
};
}  // namespace pgdiode

// PostgreSQL's own, which are the same in versions 14 to 18.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
[[gnu::weak]] pgdiode::NodeList* lappend(pgdiode::NodeList* list, void* node);
[[gnu::weak]] pgdiode::NodeList* lappend_oid(pgdiode::NodeList* list, uint32_t number);
[[gnu::weak]] pgdiode::NodeList* find_all_inheritors(uint32_t table, int lock, void* counts);
[[gnu::weak]] const pgdiode::Partitions* RelationGetPartitionDesc(void* table, bool omit_detached);
// These only tell the version.
[[gnu::weak]] uint32_t RelidByRelfilenode(uint32_t tablespace, uint32_t number);  // Up to 15.
[[gnu::weak]] extern int MyProcNumber;                                            // From 17.
[[gnu::weak]] void cached_function_compile();                                     // From 18.
}
// NOLINTEND(readability-identifier-naming)

namespace pgdiode {
namespace {

// The place of invalItems in PlannerGlobal and in PlannedStmt, in words.
struct Places {
  int in_planner, in_plan;
};
Places PlacesOfItems() {
  if (&RelidByRelfilenode != nullptr) return {10, 12};
  if (&MyProcNumber == nullptr) return {11, 13};
  return &cached_function_compile == nullptr ? Places{12, 13} : Places{15, 16};
}

NodeList*& InvalItemsOf(void* plan) { return static_cast<NodeList**>(plan)[PlacesOfItems().in_plan]; }

std::span<NodeList::Cell> CellsOf(const NodeList* list) {
  return list == nullptr ? std::span<NodeList::Cell>() : std::span(list->cells, list->length);
}

// The lengths of the two kinds of note: ((parent, children...)) and (query, (options)).
constexpr int kFamily = 1, kSource = 2;

bool AnyNote(void* plan, int kind, auto test) {
  const NodeList* const items = InvalItemsOf(plan);
  return std::ranges::any_of(CellsOf(items), [&](const NodeList::Cell& item) {
    return item.list->tag == items->tag && item.list->length == kind && test(item.list->cells);
  });
}

constexpr int kNoLock = 0;

// A partition that has its own gets a note if it is not pruned. With INHERITS the planner takes all
// descendants at once.
NodeList* FamilyOf(uint32_t parent) {
  void* const table = get_rel_relkind(parent) == kPartitioned ? try_table_open(parent, kNoLock) : nullptr;
  if (table == nullptr) return find_all_inheritors(parent, kNoLock, nullptr);
  const Partitions* const partitions = RelationGetPartitionDesc(table, /*omit_detached=*/true);
  NodeList* family = lappend_oid(nullptr, parent);
  for (const uint32_t child : std::span(partitions->oids, partitions->count))
    family = lappend_oid(family, child);
  table_close(table, kNoLock);
  return family;
}

// One that has left since the snapshot is for newer_catalogs.h to find.
bool HasUnknownChild(const NodeList* family) {
  const auto members = CellsOf(family);
  const auto known = members.subspan(1);
  std::ranges::sort(known, {}, &NodeList::Cell::number);
  const auto is_unknown = [&](const StoredRow& row) {
    const auto& link = As<TableLink>(row);
    return !link.detach_pending &&
           !std::ranges::binary_search(known, link.child, {}, &NodeList::Cell::number) && !IsGone(row) &&
           MayHaveRow(link.child, Exists);
  };
  const auto parents = get_rel_relkind(members[0].number) == kPartitioned ? members.first(1) : members;
  return std::ranges::any_of(
      parents, [&](const NodeList::Cell& parent) { return AnyThen(kChildrenOf, parent.number, is_unknown); });
}

}  // namespace

void NoteChildrenOf(uint32_t table, void* planner) {
  constexpr int kGlobal = 2;  // In PlannerInfo, from nodes/pathnodes.h.
  NodeList*& items = static_cast<NodeList***>(planner)[kGlobal][PlacesOfItems().in_planner];
  items = lappend(items, lappend(nullptr, FamilyOf(table)));
}

void NoteSourceOf(void* plan, const PlanSource& source) {
  NodeList* const note = lappend(lappend(nullptr, source.query), lappend_oid(nullptr, source.options));
  InvalItemsOf(plan) = lappend(InvalItemsOf(plan), note);
}

PlanSource SourceOf(void* plan) {
  PlanSource source{};
  AnyNote(plan, kSource, [&](const NodeList::Cell* note) {
    source = {note[0].node, static_cast<int>(note[1].list->cells[0].number)};
    return true;
  });
  return source;
}

bool LacksChild(void* plan) {
  return AnyNote(plan, kFamily, [](const NodeList::Cell* note) { return HasUnknownChild(note[0].list); });
}

}  // namespace pgdiode
