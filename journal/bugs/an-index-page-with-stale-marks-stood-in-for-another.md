# An index page with stale marks stood in for another

**Found by** a model-run test of restores. After `restore --out`, a primary key found 0 of 300 rows, and accepted a duplicate.

**Cause.** A snapshot shared any page that matched under its mask. The mask hides a B-tree's marks on dead entries, and a table that is emptied, vacuumed and filled again gets the same keys and addresses.
A standby ignores those marks, so a drill passed.

**Fix.** Only a table's page is masked. Others must match byte for byte. Adding the page's LSN to the digest would not quite do, since a database that is copied again has the same LSNs.

**Cost.** An index page is stored again when its LSN or free space differs. In [one run](snapshots-lost-committed-changes.md) that added under 0.1%. It is more if the first snapshot builds on a copy that the mirror was not built from.

**Test.** `test_snapshots_lose_nothing.py`.
