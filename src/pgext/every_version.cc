#include "every_version.h"

#include <string_view>

#include "is_reader.h"

// PostgreSQL's own, which are the same in versions 14 to 18.
extern "C" {
[[gnu::weak]] extern const int* client asm("MyProcPort");  // It begins with the socket.
[[gnu::weak]] int* GetActiveSnapshot();  // The statement's own copy. It begins with its type.
}

namespace pgdiode {

void ShowEveryVersionIfAsked(const char* path) {
  constexpr int kSnapshotAny = 2;
  if (std::string_view(path) == kEveryVersion && &client != nullptr && client != nullptr &&
      !IsReader(*client))
    *GetActiveSnapshot() = kSnapshotAny;
}

}  // namespace pgdiode
