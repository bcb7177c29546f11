// Limits the memory of each process that works for a reader. work_mem bounds only what can spill to
// disk, and a reader may raise it. Past this limit malloc() fails, so the query ends with "out of memory"
// before the kernel has to kill a process, which would restart the standby.
//
// Only PostgreSQL's own code is handed that failure. A library such as libxml2 may take it for bad input, or
// crash, so there the session ends instead.
#pragma once

#include <cstdint>

namespace pgdiode {

// It also calls GuardRefusals(), without which a function could hide the limit.
void DefineReaderMemory();
// Call in a reader's backend or in a parallel worker.
void LimitReaderMemory();
int64_t ReaderMemoryMb();
// The bytes of dynamic shared memory that this process has attached.
int64_t SharedMemoryMapped();
// Whether it may make a segment of that size. A parallel query's count against its processes in equal parts.
bool MayShareWithinLimit(int64_t bytes);
// Call before a statement succeeds. PostgreSQL passes over some failed allocations. It takes one for a time
// zone that has no file, and keeps that belief for the session.
void EndIfMisledByLimit();

}  // namespace pgdiode
