# A half-built copy was believed

**Found by** a model-run test of base copies. It stopped a mirror in the middle of a copy and zeroed a page in `building/`. The mirror opened `live` with 149,880 rows for 150,000.

**Cause.** Only the positions fetched were saved. After a restart the manifest was learned from whatever lay on the disk, so no scrub could ever disagree.

**Fix.** `building/sums` has a CRC of each piece as the signed copy gave it, and the listing. It is synced before the progress that counts on it. `ProveCopy` holds every file against it before
anything is learned, and removes what is not listed. A difference discards the copy, which is fetched again. A resumed pass that does not fit gets a second try too, since this disk may be the cause.

Keeping the page tags instead was weighed. They cover neither `backup_label` nor `pg_control`, and would have to be saved whole each half second.

**Cost.** A whole copy is read once more before it opens, even with no restart. One more small sync each half second. A copy that 0.3.0 had begun has no sums, and is finished as before.

**Tests.** `PatchTest.AfterARestartEveryFileIsHeldAgainstWhatThePlantSigned`, and the test of a half-built copy in `tests/e2e/bugs`.
