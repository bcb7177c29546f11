// PostgreSQL leaves a function by longjmp, so nothing here may need a destructor.
#include "cursor_labels.h"

#include <utility>

#include "builtin_calls.h"
#include "catalog_rows.h"
#include "memory_notes.h"
#include "newer_definitions.h"
#include "snapshot_calls.h"

// PostgreSQL's own, which are the same in versions 14 to 18.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
[[gnu::weak]] void* GetPortalByName(const char* name);
[[gnu::weak]] uint32_t SPI_gettypeid(const void* layout, int column);
[[gnu::weak]] uint64_t nameout(void* call);
[[gnu::weak]] uint64_t namesend(void* call);
[[gnu::weak]] uint64_t DirectFunctionCall1Coll(uint64_t (*function)(void*), uint32_t collation,
                                               uint64_t argument);
}
// NOLINTEND(readability-identifier-naming)

namespace pgdiode {
namespace {

// Places in words, from utils/portal.h, executor/execdesc.h and nodes/parsenodes.h.
constexpr int kMemoryOfPortal = 2, kColumnsOfQuery = 9, kNameInDeclare = 1, kNameInFetch = 2;
void* WordOf(const void* structure, int place) { return static_cast<void* const*>(structure)[place]; }

struct Label {
  uint32_t oid;
  std::array<char, 64> name;
  const Label* next;
};
struct Cursor {
  const void* portal;
  bool has_run = false;
  std::array<const Label*, 64> labels{};
};
struct Fetch {
  const void *portal, *cursor;
};

Cursor* CursorOf(const void* portal) {
  return MemoryNotes<Cursor>::Find([&](const Cursor& cursor) { return cursor.portal == portal; });
}

// Null if there is none of that name.
const void* NoteCursorOf(const void* statement, int name) {
  // Each version has moved PlannedStmt's utilityStmt, but for a command no pointer before it is set.
  int command = 4;
  while (WordOf(statement, command) == nullptr) ++command;
  const void* const portal = GetPortalByName(static_cast<char*>(WordOf(WordOf(statement, command), name)));
  if (portal != nullptr && CursorOf(portal) == nullptr)
    MemoryNotes<Cursor>::Add(WordOf(portal, kMemoryOfPortal), {portal});
  return portal;
}

// It keeps the first name that it is given for a label.
const char* Remember(Cursor& cursor, uint32_t oid, const char* name) {
  const Label*& first = cursor.labels[oid / 2 % cursor.labels.size()];  // Most labels have even numbers.
  for (const Label* label = first; label != nullptr; label = label->next)
    if (label->oid == oid) return label->name.data();
  void* const room = MemoryContextAlloc(WordOf(cursor.portal, kMemoryOfPortal), sizeof(Label));
  auto* const label = new (room) Label{oid, {}, first};
  strncpy(label->name.data(), name, label->name.size() - 1);
  first = label;
  return label->name.data();
}

SqlFunction stock_text = nullptr;
SqlFunction stock_binary = nullptr;

// A running cursor may turn the name back into a label, so it fails. FETCH only prints, and must not fail:
// a held cursor would go on after the rows that were lost.
uintptr_t Print(SqlCall* call, SqlFunction stock, uint64_t (*print_name)(void*)) {
  const Fetch* fetch = MemoryNotes<Fetch>::Find([](const Fetch& one) { return one.portal == ActivePortal; });
  Cursor* const cursor = CursorOf(fetch != nullptr ? fetch->cursor : ActivePortal);
  if (cursor == nullptr) return stock(call);
  auto* const newest = reinterpret_cast<char*>(stock_text(call));  // NOLINT(performance-no-int-to-ptr)
  const char* const name = Remember(*cursor, reinterpret_cast<uintptr_t>(call->first_argument), newest);
  if (fetch == nullptr && strcmp(name, newest) != 0) FailAsConflict("changed a type");
  pfree(newest);
  return DirectFunctionCall1Coll(print_name, 0, reinterpret_cast<uintptr_t>(name));
}

[[gnu::constructor]] void ReplacePrinters() {
  ReplaceBuiltin(
      "enum_out", [](SqlCall* call) { return Print(call, stock_text, nameout); }, &stock_text);
  ReplaceBuiltin(
      "enum_send", [](SqlCall* call) { return Print(call, stock_binary, namesend); }, &stock_binary);
}

}  // namespace

void AfterDeclare(const void* statement) {
  if (began_after != kNoReader) NoteCursorOf(statement, kNameInDeclare);
}

// A function may have opened the cursor.
void BeforeClientsFetch(const void* statement) {
  if (began_after == kNoReader || ActivePortal == nullptr) return;
  const void* const cursor = NoteCursorOf(statement, kNameInFetch);
  MemoryNotes<Fetch>::Add(WordOf(ActivePortal, kMemoryOfPortal), {ActivePortal, cursor});
}

// The first query to run in a cursor's portal is its own. Labels that its columns' types do not show, as in
// a record or a cast to text, are remembered as they are first printed.
void RememberLabelsOf(const void* query) {
  Cursor* const cursor = CursorOf(ActivePortal);
  if (cursor == nullptr || std::exchange(cursor->has_run, true)) return;
  const auto* const layout = static_cast<const int*>(WordOf(query, kColumnsOfQuery));  // Its width is first.
  for (int column = 1; column <= *layout; ++column)
    ForEachLabel(SPI_gettypeid(layout, column),
                 [](uint32_t label, const char* name) { Remember(*CursorOf(ActivePortal), label, name); });
}

}  // namespace pgdiode
