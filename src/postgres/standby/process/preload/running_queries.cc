// PostgreSQL leaves a function by longjmp, so nothing here may need a destructor.
#include "running_queries.h"

#include <new>

#include "catalog_rows.h"
#include "newer_definitions.h"
#include "snapshot_calls.h"

// PostgreSQL's own, which are the same in versions 14 to 18.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
[[gnu::weak]] extern void* CurrentMemoryContext;
[[gnu::weak]] void MemoryContextRegisterResetCallback(void* memory, void* callback);
}
// NOLINTEND(readability-identifier-naming)

namespace pgdiode {
namespace {

struct Note {
  struct {  // MemoryContextCallback, from utils/palloc.h.
    void (*function)(void* argument);
    void* argument;
    void* next;
  } at_end;
  const void* query;
  NamedRelation named;
  uint64_t heard;
  Note* older;
};
Note* newest = nullptr;

void Forget(void* note) {
  Note** link = &newest;
  while (*link != note) link = &(*link)->older;
  *link = (*link)->older;
}

}  // namespace

void NoteRelationOf(const void* query, const NamedRelation& named) {
  if (named.oid < kFirstUserOid) return;
  void* const room = palloc(sizeof(Note));
  newest = new (room) Note{{Forget, room, nullptr}, query, named, SharedInvalidMessageCounter, newest};
  MemoryContextRegisterResetCallback(CurrentMemoryContext, &newest->at_end);
}

void CheckLabelsOf(const void* query) {
  const uint64_t heard = SharedInvalidMessageCounter;
  for (Note* note = newest; note != nullptr; note = note->older) {
    if (note->query != query || note->heard == heard) continue;
    if (ReadsOtherTypes(note->named)) FailAsConflict("changed a type");
    note->heard = heard;
  }
}

}  // namespace pgdiode
