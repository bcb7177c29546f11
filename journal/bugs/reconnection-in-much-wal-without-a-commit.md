# A reconnection in much WAL without a commit left a gap

**Found by** the design of [the anchor](../proof-of-one-history.md), as a known limit. A model-run test of the link reproduced it.

**How it showed.** WAL with no commit passed three quarters of `max_slot_wal_keep_size`, and the sender restarted. Mirrors halted at a gap, though the slot held all that they lacked.

**Cause.** The slot had let go of the last commit so as not to be lost, and only a commit counted as proof of one history.

**Fix.** A restore takes the slot back with the WAL. So if the primary has not restarted, and the slot is where a sender placed it, the WAL before the slot is what was shipped.
When a comparison finds no commit, the sender takes the anchor at the slot from its own frame there, and compares all WAL from that on.

**Cost.** One more connection in that case.

**What was ruled out.** The primary's start time alone is no proof, since a snapshot with memory keeps it. Nor is the slot alone, since another copy of the sender may have moved it on a restored plant.
So it is still a gap if the primary restarts in such WAL, or if the last run's frames in the spool do not reach back to the slot.

**Test.** `tests/e2e/histories/test_much_wal_without_a_commit.py`, and `AnImportThatWouldCostTheSlotCostsTheProofOnlyIfThePrimaryRestarts`.
