// A list of notes, each of which goes with the memory of a query or a portal.
//
// PostgreSQL leaves a function by longjmp, so nothing here may need a destructor.
#pragma once

#include <cstddef>
#include <new>

// PostgreSQL's own, which are the same in versions 14 to 18.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
[[gnu::weak]] void* MemoryContextAlloc(void* memory, size_t bytes);
[[gnu::weak]] void MemoryContextRegisterResetCallback(void* memory, void* callback);
}
// NOLINTEND(readability-identifier-naming)

namespace pgdiode {

template <typename Note>
class MemoryNotes {
 public:
  static void Add(void* memory, const Note& note) {
    void* const room = MemoryContextAlloc(memory, sizeof(Link));
    newest = new (room) Link{{Forget, room, nullptr}, note, newest};
    MemoryContextRegisterResetCallback(memory, &newest->at_end);
  }

  // The newest that passes, or null.
  static Note* Find(auto test) {
    for (Link* link = newest; link != nullptr; link = link->older)
      if (test(link->note)) return &link->note;
    return nullptr;
  }

 private:
  struct Link {
    struct {  // MemoryContextCallback, from utils/palloc.h.
      void (*function)(void* argument);
      void* argument;
      void* next;
    } at_end;
    Note note;
    Link* older;
  };

  static void Forget(void* link) {
    Link** place = &newest;
    while (*place != link) place = &(*place)->older;
    *place = (*place)->older;
  }

  static inline Link* newest = nullptr;
};

}  // namespace pgdiode
