# A mirror with an old disk stayed closed

**Found by** a model-run test that recorded clients' requests under faults.

**How it showed.** A mirror's disk was put back to before the receivers' oldest WAL. It halted at a gap, stayed closed and built nothing. With an empty disk, it answered in two seconds.

**Cause.** Only a database that was damaged or had never been shown could be replaced unasked. The old disk's notes said that its database was in service.

**Fix.** A database that a gap keeps from the high-water mark is treated as a damaged one. A new one takes its place if its WAL includes the mark, or if the primary is proven not to have left this history. It must also begin within the WAL that leads on from the mark. If the first new database has neither proof, a sibling's is tried. If the missing WAL turns up first, the old database stays.

**Cost.** The mirror's vault and archive do not get the WAL of that gap, as after an empty disk. With no proof, the mirror builds up to two databases and then waits for `pgdiode reseed`. It also waits while a receiver is silent.

**What failed.** Treating the old disk as an empty one was weighed. It would pass a fork that the gap hides, and readers would lose rows with no order. If neither the machine nor any receiver remembers the mark, an old disk looks like a true gap, and still needs an order.

A model-run trial of the fix found that the new database could at first begin anywhere after the mark, so an old disk took a halted mirror past a true gap with no order. It also found a needless rebuild while the receiver with the WAL was down.

**Test.** `tests/e2e/reseeds/test_old_disk_at_a_gap.py`.
