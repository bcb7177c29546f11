// The ledger keeps readers from a withheld page on the disk. This takes it out of the server's buffers, where
// it may have been before, or replay may have put it since.
//
// PostgreSQL leaves a function by longjmp, so nothing here may need a destructor.
#include "withheld_pages.h"

#include <pthread.h>

#include "ledger_calls.h"

namespace pgdiode {

// From storage/buf_internals.h. All of this is the same in versions 14 to 18.
struct RelationFile {
  uint32_t tablespace, database, number;
};
struct alignas(64) BufferHeader {
  RelationFile file;
  uint32_t fork, block, index;
  std::atomic<uint32_t> state;
};

}  // namespace pgdiode

extern "C" {
[[gnu::weak]] extern pgdiode::BufferHeader* buffers asm("BufferDescriptors");
[[gnu::weak]] extern char* buffer_pages asm("BufferBlocks");
[[gnu::weak]] extern int buffer_count asm("NBuffers");
[[gnu::weak]] bool ReadRecentBuffer(pgdiode::RelationFile file, uint32_t fork, uint32_t block, int buffer);
[[gnu::weak]] void LockBuffer(int buffer, int mode);
[[gnu::weak]] void FlushOneBuffer(int buffer);
[[gnu::weak]] void UnlockReleaseBuffer(int buffer);
}

namespace pgdiode {
namespace {

using Piece = PageLedger::Withheld;

constexpr uint32_t kPins = (1 << 18) - 1, kLocked = 1 << 22, kDirty = 1 << 23, kValid = 1 << 24;
constexpr int kShared = 1, kExclusive = 2;
constexpr size_t kPageHeaderBytes = 24;

uint64_t alerts_before_transaction = 0;
uint64_t alerts_before_session = 0;

// A backend caches catalog rows from its login on, so its session counts from the postmaster's fork.
[[gnu::constructor]] void WatchForks() {
  pthread_atfork(nullptr, nullptr, [] {
    if (const PageLedger* ledger = LedgerOfMirror()) alerts_before_session = ledger->alerts();
  });
}

bool Holds(const BufferHeader& buffer, const Piece& piece) {
  return buffer.file.number == piece.number && buffer.file.database == piece.database &&
         buffer.file.tablespace == piece.tablespace && buffer.fork == piece.fork &&
         piece.Has(buffer.block - piece.first_block);
}

// False if it is in use. A buffer that is not valid is read again, as after a read that has failed.
bool Evict(int index, const Piece& piece) {
  BufferHeader& buffer = buffers[index];
  const uint32_t block = buffer.block;
  const bool is_map = piece.fork == Piece::kMapFork;
  if ((is_map || (buffer.state & kDirty)) && Holds(buffer, piece) &&
      ReadRecentBuffer({piece.tablespace, piece.database, piece.number}, piece.fork, block, index + 1)) {
    LockBuffer(index + 1, is_map ? kExclusive : kShared);
    // A scan keeps its pin on a map's page throughout, and a clear bit is always safe.
    char* const page = buffer_pages + index * PageLedger::kPageBytes;
    if (is_map) memset(page + kPageHeaderBytes, 0, PageLedger::kPageBytes - kPageHeaderBytes);
    if (!is_map) FlushOneBuffer(index + 1);
    UnlockReleaseBuffer(index + 1);
    if (is_map) return true;
  }
  uint32_t state = buffer.state;
  if (!Holds(buffer, piece)) return true;
  return !(state & (kPins | kLocked | kDirty)) &&
         buffer.state.compare_exchange_strong(state, state & ~kValid);
}

// False if a buffer may still hold one of its pages.
bool Evict(PageLedger& ledger, Piece& piece) {
  const uint64_t evict_at = piece.evict_at;
  if (piece.evicted_at == evict_at) return true;
  bool all = true;
  for (int index = 0; index < buffer_count; ++index)
    all &= !Holds(buffers[index], piece) || Evict(index, piece);
  if (all) ledger.NoteEvicted(piece, evict_at);
  return all;
}

}  // namespace

void NoteWithheldSoFar() {
  if (const PageLedger* ledger = LedgerOfMirror()) alerts_before_transaction = ledger->alerts();
}

// A page that has been released counts too, since the WAL may have replaced it and left the caches alone.
bool MayHaveCachedWithheld(UsesFile cached) {
  PageLedger* const ledger = LedgerOfMirror();
  if (ledger == nullptr) return false;
  bool found = false;
  for (Piece& piece : ledger->withheld()) {
    if (piece.fork == Piece::kMapFork) continue;
    const bool exposed = !Evict(*ledger, piece) || piece.exposed_until > alerts_before_session;
    found = found || (exposed && cached(piece.database, piece.tablespace, piece.number));
  }
  return found;
}

bool IsClearOfWithheld(UsesFile uses) {
  PageLedger* const ledger = LedgerOfMirror();
  if (ledger == nullptr) return true;
  if (ledger->withholds_all()) return false;
  for (Piece& piece : ledger->withheld()) {
    if (!piece.HasAny()) continue;
    const bool in_buffers = !Evict(*ledger, piece) && piece.fork != Piece::kMapFork;
    const bool exposed = in_buffers || piece.exposed_at > alerts_before_transaction;
    if (exposed && uses(piece.database, piece.tablespace, piece.number)) return false;
  }
  return true;
}

}  // namespace pgdiode
