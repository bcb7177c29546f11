// The shared page map keeps readers from a withheld page on the disk. This takes it out of the server's
// buffers, where it may have been before, or replay may have put it since.
#include "pgext/withheld_pages.h"

#include "pgext/compat/server.h"
#include "pgext/shared/shim.h"

namespace pgdiode {
namespace {

using Piece = PageLedger::Withheld;

uint64_t alerts_before_transaction = 0;
uint64_t alerts_before_session = 0;

bool Holds(Buffer buffer, const Piece& piece) {
  const BufferTag& tag = HeaderOf(buffer)->tag;
  return FileOf(tag) == RelFileLocator{piece.tablespace, piece.database, piece.number} &&
         tag.forkNum == static_cast<ForkNumber>(piece.fork) && piece.Has(tag.blockNum - piece.first_block);
}

// False if it is in use. A buffer that is not valid is read again, as after a read that has failed.
bool Evict(Buffer buffer, const Piece& piece) {
  BufferDesc* const header = HeaderOf(buffer);
  const BlockNumber block = header->tag.blockNum;
  const bool is_map = piece.fork == VISIBILITYMAP_FORKNUM;
  if ((is_map || (StateOf(header) & BM_DIRTY)) && Holds(buffer, piece) &&
      ReadRecentBuffer({piece.tablespace, piece.database, piece.number}, static_cast<ForkNumber>(piece.fork),
                       block, buffer)) {
    LockBuffer(buffer, is_map ? BUFFER_LOCK_EXCLUSIVE : BUFFER_LOCK_SHARE);
    // A scan keeps its pin on a map's page throughout, and a clear bit is always safe.
    if (is_map) memset(PageOf(buffer) + SizeOfPageHeaderData, 0, BLCKSZ - SizeOfPageHeaderData);
    if (!is_map) FlushOneBuffer(buffer);
    UnlockReleaseBuffer(buffer);
    if (is_map) return true;
  }
  const BufferState state = StateOf(header);
  pg_read_barrier();
  if (!Holds(buffer, piece)) return true;
  return !(state & (BUF_REFCOUNT_MASK | BM_LOCKED | BM_DIRTY)) &&
         ReplaceState(header, state, state & ~BM_VALID);
}

// False if a buffer may still hold one of its pages.
bool Evict(PageLedger& page_map, Piece& piece) {
  const uint64_t evict_at = piece.evict_at;
  if (piece.evicted_at == evict_at) return true;
  bool all = true;
  for (Buffer buffer = 1; buffer <= NBuffers; ++buffer) all &= !Holds(buffer, piece) || Evict(buffer, piece);
  if (all) page_map.NoteEvicted(piece, evict_at);
  return all;
}

}  // namespace

void NoteFork() {
  if (const PageLedger* page_map = LedgerOfMirror()) alerts_before_session = page_map->alerts();
}

void NoteWithheldSoFar() {
  if (const PageLedger* page_map = LedgerOfMirror()) alerts_before_transaction = page_map->alerts();
}

// A page that has been released counts too, since the WAL may have replaced it and left the caches alone.
bool MayHaveCachedWithheld(UsesFile cached) {
  PageLedger* const page_map = LedgerOfMirror();
  if (page_map == nullptr) return false;
  bool found = false;
  for (Piece& piece : page_map->withheld()) {
    if (piece.fork == Piece::kMapFork) continue;
    const bool exposed = !Evict(*page_map, piece) || piece.exposed_until > alerts_before_session;
    found = found || (exposed && cached(piece.database, piece.tablespace, piece.number));
  }
  return found;
}

bool IsClearOfWithheld(UsesFile uses) {
  PageLedger* const page_map = LedgerOfMirror();
  if (page_map == nullptr) return true;
  if (page_map->withholds_all()) return false;
  for (Piece& piece : page_map->withheld()) {
    if (!piece.HasAny()) continue;
    const bool in_buffers = !Evict(*page_map, piece) && piece.fork != Piece::kMapFork;
    const bool exposed = in_buffers || piece.exposed_at > alerts_before_transaction;
    if (exposed && uses(piece.database, piece.tablespace, piece.number)) return false;
  }
  return true;
}

}  // namespace pgdiode
