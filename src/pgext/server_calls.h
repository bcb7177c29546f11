// What several parts of the library ask of PostgreSQL.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <new>

// PostgreSQL's own, which are the same in versions 14 to 18.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
[[gnu::weak]] extern int XactIsoLevel;
[[gnu::weak]] extern int ParallelWorkerNumber;
[[gnu::weak]] bool ActiveSnapshotSet();
[[gnu::weak]] void* GetActiveSnapshot();
[[gnu::weak]] bool XidInMVCCSnapshot(uint32_t xid, void* snapshot);
[[gnu::weak]] uint64_t ReadNextFullTransactionId();
[[gnu::weak]] char* get_rel_name(uint32_t relation);
[[gnu::weak]] void* palloc(size_t bytes);
[[gnu::weak]] void pfree(void* memory);
}
// NOLINTEND(readability-identifier-naming)

namespace pgdiode {

inline bool KeepsOneSnapshot() {
  constexpr int kRepeatableRead = 2;
  return XactIsoLevel >= kRepeatableRead;
}

inline bool Sees(uint32_t commit) {
  // One that seems to be in the future is from before the IDs wrapped around.
  return !XidInMVCCSnapshot(commit, GetActiveSnapshot()) ||
         static_cast<int32_t>(commit - static_cast<uint32_t>(ReadNextFullTransactionId())) >= 0;
}

}  // namespace pgdiode
