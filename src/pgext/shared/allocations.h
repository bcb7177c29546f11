// What shim/allocations.cc offers. A hub preloads that file alone, as a library of its own.
#pragma once

#include <cstddef>

namespace pgdiode {

// Called before malloc() or one of its kin fails, with the address that it would return to. It is weak, since
// a server that no node has started may lack the library.
[[gnu::weak, gnu::visibility("default")]] extern void (*before_failed_allocation)(const void* caller,
                                                                                  size_t bytes);

}  // namespace pgdiode
