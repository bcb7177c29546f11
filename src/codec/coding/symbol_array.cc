#include "codec/coding/symbol_array.h"

#include <sys/mman.h>

#include <algorithm>

namespace pgdiode {

// Symbols are read in random order, which misses the TLB on small pages. So a large array starts on a huge
// page, fills its last one if it needs at least half, and asks the kernel for them. The kernel may decline.
SymbolArray::SymbolArray(size_t count, size_t symbol_size) : stride_(RoundUpToCacheLines(symbol_size)) {
  constexpr size_t kHugePage = size_t{2} << 20;
  const size_t needed = count * stride_;
  const size_t huge = needed < kHugePage ? 0 : (needed + kHugePage / 2) / kHugePage * kHugePage;
  const size_t alignment = huge > 0 ? kHugePage : kCacheLine;

  size_t space = std::max(needed, huge) + alignment;
  void* memory = ::operator new(space);
  memory_.reset(memory);
  first_ = static_cast<uint8_t*>(std::align(alignment, needed, memory, space));
  if (huge > 0) madvise(first_, huge, MADV_HUGEPAGE);
}

}  // namespace pgdiode
