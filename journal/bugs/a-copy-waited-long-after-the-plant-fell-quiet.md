# A copy waited long after the plant fell quiet

**Found by** a model-run test of a recorded load. Ten passes were abandoned, and the mirror came 255 s after the plant fell quiet.

**Cause.** The pause doubled with each failure, whatever the plant did next.

**Fix.** The sender sees restarts and file copies during the pause too. It tries again after a lull of twice its longest try, and half a second for each failure. Interruptions that keep their pace leave no such lull, so they cost the plant no more reading.

**Still open.** No copy ends while the interruptions go on. `BASE_BACKUP` cannot begin in the middle, and reading the part already sent any faster would pass `copy.max_mb_per_s`. A file copy inside a backup would need replay to take the new database from the backup, and not from its template. That was not built.

**Tests.** `copy_retry_test.cc`. `test_copies_that_start_again.py` is expected to fail.
