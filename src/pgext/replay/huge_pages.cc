#include "pgext/replay/huge_pages.h"

#include <sys/mman.h>

namespace pgdiode::replay {
namespace {

constexpr int kMadviseCollapse = 25;  // Debian 12's C library lacks the name.

uintptr_t PieceOf(const void* address) { return reinterpret_cast<uintptr_t>(address) / kHugePageBytes; }

// NOLINTNEXTLINE(performance-no-int-to-ptr)
char* AddressOf(uintptr_t piece) { return reinterpret_cast<char*>(piece * kHugePageBytes); }

}  // namespace

void HugePages::Start() {
  first_piece_ = PieceOf(PageOf(1));
  covered_ = static_cast<bool*>(palloc0(PieceOf(PageOf(NBuffers)) - first_piece_ + 1));
  for (uintptr_t piece = PieceOf(HeaderOf(1)); piece <= PieceOf(HeaderOf(NBuffers)); ++piece) Collapse(piece);
}

void HugePages::Cover(Buffer buffer) {
  const uintptr_t piece = PieceOf(PageOf(buffer));
  bool& covered = covered_[piece - first_piece_];
  if (!covered) covered = Collapse(piece);
}

bool HugePages::Collapse(uintptr_t piece) {
  if (failures_left_ == 0) return false;
  if (madvise(AddressOf(piece), kHugePageBytes, kMadviseCollapse) == 0) return true;
  --failures_left_;
  return false;
}

}  // namespace pgdiode::replay
