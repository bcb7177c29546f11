# A test's vacuum met the sender's snapshot

**Found by** CI: `test_an_older_page_of_a_vacuumed_hash_index_is_found` found no page that had changed. It failed again in the next full run.

**Cause.** The test was wrong. It deletes a row and vacuums at once. Since the sender compares time zones, it holds a snapshot on the plant for about 5% of the time, and up to 0.11 s at once.
A vacuum under that snapshot removes nothing. Holding a snapshot by hand left the index unchanged in the same way.

**Wrong guess.** The failed run's checkpoint wrote 47 kB, as much as a probe's whose vacuum had worked, so the mirror's restartpoint was suspected. The probe had left out a query of the test's that logs hints.

**Fix.** `Primary.wait_for_snapshots`, which two tests already had copies of. Running all 53 files that vacuum or prune beside an unbroken chain of snapshots showed one more test that needed it, in `test_pg_readers.py`.
No assertion, limit or load changed.

The same full run showed a second race: `test_no_export_is_made_from_an_archive_that_has_rotted` read the end of its range after it had copied the archive, so a heartbeat could lie beyond the copy. It now reads it before.

At load 100, `test_a_mirror_yields_to_two_siblings` failed 1 run in 18: the mirror had found its forged page and built a new database before the set-up could see the wrong count. `assert_harmed` now accepts that, if the log shows both.
