# A sibling with refused WAL was copied over and over

**Found by** a model-run test of [the fix for a refused base copy](a-first-build-waited-for-a-refused-copy.md), which caused it.

**It showed** as load on a serving mirror. A key had been revoked with `--everything`, and both the receiver's base copy and the sibling's WAL were under it. An empty mirror copied the sibling's whole database every few seconds.

**Cause.** A sibling sends its WAL after its files, so the refusal comes last. The seeder then left that sibling alone for only 2 s, as if it were down.

**Fix.** It leaves that sibling alone for a minute, as after a copy that halts. Other sources are tried meanwhile.

**Cost.** A sibling whose WAL has become acceptable is copied up to a minute later. Until then, it is still copied once a minute.

**Test.** `test_sibling_with_refused_wal.py`.
It first waited for the mirror to refuse the base copy. A receiver no longer offers those frames, so it waits for the sibling's WAL to be refused.
