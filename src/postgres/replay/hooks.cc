// The entry of the library that speeds up replay. docs/replay.md has the design.
//
// The loader puts it into the postmaster, where it wraps the functions that replay tables and indexes.
// PostgreSQL still applies every record itself, in order. We change no page, and no shared structure.
#include <link.h>
#include <unistd.h>

#include <array>
#include <string_view>

#include "postgres/replay/cache_warmer.h"
#include "postgres/replay/disk_watch.h"
#include "postgres/replay/guesses.h"
#include "postgres/replay/huge_pages.h"

namespace pgdiode::replay {
namespace {

// Up to 18, a pin by hint does not count as a use. A page that has cooled below this takes the usual path,
// or the hottest pages would be evicted.
constexpr uint32 kLeastUsageForHint = 3;

std::array<void (*)(XLogReaderState*), RM_N_BUILTIN_IDS> stock_redo;
Guesses guesses;
HugePages huge_pages;
CacheWarmer warmer;
DiskWatch disk_watch;
bool started = false;

// Tells PostgreSQL where each page probably is. Returns a bit for each block that we have no good guess for.
uint64 GiveHints(DecodedXLogRecord& record) {
  uint64 unknown = 0;
  for (int id = 0; id <= record.max_block_id; ++id) {
    DecodedBkpBlock& block = record.blocks[id];
    if (!block.in_use || block.forknum != MAIN_FORKNUM) continue;
    block.prefetch_buffer = InvalidBuffer;  // The hints of recovery_prefetch ignore the usage count.
    const BufferTag tag = TagOf(block);
    const Buffer guess = guesses.For(tag);
    if (guess == InvalidBuffer || HeaderOf(guess)->tag.blockNum != tag.blockNum ||
        FileNumberOf(HeaderOf(guess)->tag) != FileNumberOf(tag)) {
      unknown |= uint64{1} << id;
    } else if (BUF_STATE_GET_USAGECOUNT(pg_atomic_read_u32(&HeaderOf(guess)->state)) >= kLeastUsageForHint) {
      block.prefetch_buffer = guess;
    }
  }
  return unknown;
}

void Redo(XLogReaderState* reader) {
  DecodedXLogRecord& record = *reader->record;
  if (started) {
    warmer.Advance(*reader, guesses, disk_watch.Tick(*reader));
  } else {  // Like PostgreSQL, we do not read past the first record before it is replayed.
    MemoryContext before = MemoryContextSwitchTo(TopMemoryContext);
    guesses.Start();
    huge_pages.Start();
    MemoryContextSwitchTo(before);
    started = true;
    ereport(LOG, errmsg_internal("pgdiode looks ahead in the WAL"), errhidecontext(true));
  }
  uint64 unknown = GiveHints(record);
  stock_redo[record.header.xl_rmid](reader);
  for (int id = 0; unknown != 0; ++id, unknown >>= 1) {
    if ((unknown & 1) == 0) continue;
    const Buffer buffer = guesses.Learn(TagOf(record.blocks[id]));
    if (buffer != InvalidBuffer) huge_pages.Cover(buffer);
  }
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
