#include "pgext/replay/huge_pages.h"

#include <sys/mman.h>

#include <utility>

namespace pgdiode::replay {
namespace {

constexpr int kMadviseCollapse = 25;  // Debian 12's C library lacks the name.

uintptr_t PieceOf(const void* address) { return reinterpret_cast<uintptr_t>(address) / kHugePageBytes; }

// NOLINTNEXTLINE(performance-no-int-to-ptr)
char* AddressOf(uintptr_t piece) { return reinterpret_cast<char*>(piece * kHugePageBytes); }

}  // namespace

void HugePages::Start() {
  first_piece_ = PieceOf(PageOf(1));
  tried_ = static_cast<bool*>(palloc0(PieceOf(PageOf(NBuffers)) - first_piece_ + 1));
  for (uintptr_t piece = PieceOf(HeaderOf(1)); piece <= PieceOf(HeaderOf(NBuffers)); ++piece) Collapse(piece);
}

void HugePages::Cover(Buffer buffer) {
  const uintptr_t piece = PieceOf(PageOf(buffer));
  if (!std::exchange(tried_[piece - first_piece_], true)) Collapse(piece);
}

void HugePages::Collapse(uintptr_t piece) {
  // Each try may make the kernel compact memory, while replay waits. So after some failures in a row, it
  // tries only now and then.
  constexpr uint32 kMostFailures = 16;
  if (failures_ >= kMostFailures && piece % kMostFailures != 0) return;
  failures_ = madvise(AddressOf(piece), kHugePageBytes, kMadviseCollapse) == 0 ? 0 : failures_ + 1;
}

}  // namespace pgdiode::replay
