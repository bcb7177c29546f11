// Keeps all readers together within the memory that the machine has to spare. Each process claims what it
// allocates from one budget, which the mirror renews. Past that, allocations fail as in reader_memory.h.
#pragma once

namespace pgdiode {

// Call in the postmaster, once it has made its shared memory.
void ResetMemoryClaims();
// Call after LimitReaderMemory().
void ClaimMemoryFromBudget();

}  // namespace pgdiode
