#include "standby/storage/wal_memory.h"

#include <sys/file.h>
#include <sys/mman.h>

#include <optional>

namespace pgdiode {

void WalMemory::Unmap::operator()(StandbyBoard* board) const { munmap(board, sizeof(StandbyBoard)); }

Result<WalMemory> WalMemory::Make(const WalLayout& layout) {
  WalMemory made;
  made.layout_ = layout;
  made.page_ = Fd(memfd_create(StandbyBoard::kName, MFD_CLOEXEC));
  if (!made.page_ || ftruncate(made.page_.get(), sizeof(StandbyBoard)) != 0)
    return FailErrno("cannot make a file in memory");
  void* page = mmap(nullptr, sizeof(StandbyBoard), PROT_READ | PROT_WRITE, MAP_SHARED, made.page_.get(), 0);
  if (page == MAP_FAILED) return FailErrno("cannot share memory with the standby");
  made.board_.reset(new (page) StandbyBoard{});
  made.slots_.resize(std::min<size_t>(StandbyBoard::kMaxSlots, kMaxBytes / layout.segment_bytes));
  for (Slot& slot : made.slots_) {
    slot.memory = Fd(memfd_create("pgdiode-wal", MFD_CLOEXEC));
    if (!slot.memory) return FailErrno("cannot make a file in memory");
  }
  return made;
}

std::vector<int> WalMemory::descriptors() const {
  std::vector<int> all = {page_.get()};
  for (const Slot& slot : slots_) all.push_back(slot.memory.get());
  return all;
}

void WalMemory::Place(Timeline timeline, Lsn lsn) {
  // One that is streamed again stays where it is, since the server counts on what it has written there.
  Lsn& placed_until = placed_until_[timeline];
  if (lsn < placed_until) return;
  placed_until = layout_.SegmentStart(lsn) + layout_.segment_bytes;

  std::optional<size_t> best;
  for (size_t slot = 0; slot < slots_.size(); ++slot) {
    if (board_->slots[slot].timeline != 0) continue;
    if (!best || slots_[slot].freed_at < slots_[*best].freed_at) best = slot;
  }
  // What it held before is harmless, as in a segment that PostgreSQL recycles: each page names its position.
  if (!best || ftruncate(slots_[*best].memory.get(), layout_.segment_bytes) != 0) return;
  slots_[*best].freed_at = Instant::max();
  board_->slots[*best].number = NumberOf(lsn);
  board_->slots[*best].timeline = timeline;
}

void WalMemory::Release(Lsn replayed, Instant now) {
  const uint64_t needed = NumberOf(replayed);
  board_->spent_before = std::max<uint64_t>(board_->spent_before, needed);
  for (size_t index = 0; index < slots_.size(); ++index) {
    Slot& slot = slots_[index];
    StandbyBoard::Segment& held = board_->slots[index];
    if (held.timeline != 0 && held.number < needed && flock(slot.memory.get(), LOCK_EX | LOCK_NB) == 0) {
      held.timeline = 0;
      flock(slot.memory.get(), LOCK_UN);
      slot.freed_at = now;
    }
    if (slot.freed_at <= now - kSpareFor && ftruncate(slot.memory.get(), 0) == 0)
      slot.freed_at = Instant::max();
  }
}

}  // namespace pgdiode
