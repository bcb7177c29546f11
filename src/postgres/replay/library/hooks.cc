// The entry of the library that speeds up replay. docs/replay.md has the design.
//
// The loader puts it into the postmaster, where it wraps the functions that replay tables and indexes.
// PostgreSQL still applies every record itself, in order. We change no page, and no shared structure.
#include <link.h>
#include <unistd.h>

#include <array>
#include <string_view>

#include "postgres/replay/library/disk_watch.h"
#include "postgres/replay/library/guesses.h"
#include "postgres/replay/library/huge_pages.h"
#include "postgres/replay/library/lookahead.h"

namespace pgdiode::replay {
namespace {

// Up to 18, a pin by hint does not count as a use. A page that has cooled below this takes the usual path,
// or the hottest pages would be evicted.
constexpr uint32 kLeastUsageForHint = 3;

std::array<void (*)(XLogReaderState*), RM_N_BUILTIN_IDS> stock_redo;
Guesses guesses;
HugePages huge_pages;
Lookahead lookahead;
StandIn stand_in;
DiskWatch disk_watch;
bool started = false;

// Tells PostgreSQL where each page probably is. Returns a bit for each block that we have no good guess for.
uint64 GiveHints(DecodedXLogRecord& record) {
  uint64 unknown = 0;
  for (int id = 0; id <= record.max_block_id; ++id) {
    DecodedBkpBlock& block = record.blocks[id];
    if (!block.in_use || block.forknum != MAIN_FORKNUM) continue;
    block.prefetch_buffer = InvalidBuffer;  // The hints of recovery_prefetch ignore the usage count.
    const Buffer guess = guesses.For(block);
    if (guess == InvalidBuffer || HeaderOf(guess)->tag.blockNum != block.blkno ||
        FileNumberOf(HeaderOf(guess)->tag) != FileNumberOf(block)) {
      unknown |= uint64{1} << id;
    } else if (BUF_STATE_GET_USAGECOUNT(pg_atomic_read_u32(&HeaderOf(guess)->state)) >= kLeastUsageForHint) {
      block.prefetch_buffer = guess;
    }
  }
  return unknown;
}

void RedoWithHints(XLogReaderState& reader) {
  DecodedXLogRecord& record = *reader.record;
  uint64 unknown = GiveHints(record);
  stock_redo[record.header.xl_rmid](&reader);
  for (int id = 0; unknown != 0; ++id, unknown >>= 1) {
    if ((unknown & 1) == 0) continue;
    const Buffer buffer = guesses.Learn(record.blocks[id]);
    if (buffer != InvalidBuffer) huge_pages.Cover(buffer);
  }
}

void Start() {
  MemoryContext before = MemoryContextSwitchTo(TopMemoryContext);
  guesses.Start();
  huge_pages.Start();
  stand_in.Start();
  MemoryContextSwitchTo(before);
  started = true;
  ereport(LOG, errmsg_internal("pgdiode looks ahead in the WAL"), errhidecontext(true));
}

void MakeCurrent(XLogReaderState& reader, DecodedXLogRecord* record) {
  reader.record = record;
  reader.ReadRecPtr = record->lsn;
  reader.EndRecPtr = record->next_lsn;
}

#ifdef X_DIRECT
void Direct(const TakenInsert& t) {
  DecodedBkpBlock b; b.forknum = MAIN_FORKNUM; b.blkno = t.insert.block; memcpy(&FileOf(b), t.insert.file.data(), 12);
  Buffer g = guesses.For(b);
  bool ok = g && HeaderOf(g)->tag.blockNum == b.blkno && FileNumberOf(HeaderOf(g)->tag) == FileNumberOf(b);
  if (!ok || BUF_STATE_GET_USAGECOUNT(pg_atomic_read_u32(&HeaderOf(g)->state)) < 3) g = 0;
  Buffer buf = XLogReadBufferExtended(FileOf(b), MAIN_FORKNUM, b.blkno, RBM_NORMAL, g);
  if (!buf) return;
  if (!ok) guesses.For(b) = buf;
  LockBuffer(buf, BUFFER_LOCK_EXCLUSIVE);
  Page p = PageOf(buf);
  XLogRecPtr end = t.lsn + MAXALIGN(t.insert.record_bytes());
  if (end > PageGetLSN(p)) {
    if (!PageAddItem(p, (Item)t.insert.tuple.data(), t.insert.tuple_bytes, t.insert.place, false, false)) abort();
    PageSetLSN(p, end);
    MarkBufferDirty(buf);
  }
  UnlockReleaseBuffer(buf);
}
#endif

void Redo(XLogReaderState* reader) {
  DecodedXLogRecord* const record = reader->record;
  if (started) {
    while (TakenInsert* taken = lookahead.Advance(*reader, guesses, disk_watch.Tick(*reader))) {
#ifdef X_DIRECT
      Direct(*taken); continue;
#endif
      MakeCurrent(*reader, stand_in.For(*taken));
      RedoWithHints(*reader);
      MakeCurrent(*reader, record);
    }
  } else {
    Start();  // Like PostgreSQL, we do not read past the first record before it is replayed.
  }
  RedoWithHints(*reader);
}

// Whether the running program has this string among its constants.
bool ProgramHas(const char* text) {
  std::string_view wanted(text, strlen(text) + 1);
  const auto search = [](dl_phdr_info* program, size_t /*size*/, void* argument) {
    const auto [bytes, size] = std::pair(static_cast<std::string_view*>(argument)->data(),
                                         static_cast<std::string_view*>(argument)->size());
    for (int i = 0; i < program->dlpi_phnum; ++i) {
      const auto& part = program->dlpi_phdr[i];
      if (part.p_type != PT_LOAD || (part.p_flags & (PF_R | PF_W)) != PF_R) continue;
      // NOLINTNEXTLINE(performance-no-int-to-ptr)
      if (memmem(reinterpret_cast<void*>(program->dlpi_addr + part.p_vaddr), part.p_filesz, bytes, size))
        return 1;
    }
    return -1;  // The first object is the program, and the libraries do not count.
  };
  return dl_iterate_phdr(search, &wanted) == 1;
}

[[gnu::constructor]] void Install() {
  // Structures may differ between any two builds, even in a minor release. These two strings name the
  // release, the package's revision, the platform, the compiler and the options.
  if (!ProgramHas(PG_VERSION_STR) || !ProgramHas(CONFIGURE_ARGS)) {
    dprintf(STDERR_FILENO, "pgdiode fits only %s\n", PG_VERSION_STR);
    return;
  }
  for (const RmgrIds id :
       {RM_HEAP_ID, RM_HEAP2_ID, RM_BTREE_ID, RM_HASH_ID, RM_GIN_ID, RM_GIST_ID, RM_SPGIST_ID, RM_BRIN_ID}) {
    stock_redo[id] = RmgrTable[id].rm_redo;
    RmgrTable[id].rm_redo = Redo;
  }
}

}  // namespace
}  // namespace pgdiode::replay
