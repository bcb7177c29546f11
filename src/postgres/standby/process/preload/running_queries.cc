// PostgreSQL leaves a function by longjmp, so nothing here may need a destructor.
#include "running_queries.h"

#include "catalog_rows.h"
#include "memory_notes.h"
#include "newer_definitions.h"
#include "snapshot_calls.h"

// PostgreSQL's own, which are the same in versions 14 to 18.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
[[gnu::weak]] extern void* CurrentMemoryContext;
}
// NOLINTEND(readability-identifier-naming)

namespace pgdiode {
namespace {

struct Note {
  const void* query;
  NamedRelation named;
  uint64_t heard;
};

}  // namespace

void NoteRelationOf(const void* query, const NamedRelation& named) {
  if (named.oid < kFirstUserOid) return;
  MemoryNotes<Note>::Add(CurrentMemoryContext, {query, named, SharedInvalidMessageCounter});
}

void CheckLabelsOf(const void* query) {
  const uint64_t heard = SharedInvalidMessageCounter;
  MemoryNotes<Note>::Find([&](Note& note) {
    if (note.query != query || note.heard == heard) return false;
    if (ReadsOtherTypes(note.named)) FailAsConflict("changed a type");
    note.heard = heard;
    return false;
  });
}

}  // namespace pgdiode
