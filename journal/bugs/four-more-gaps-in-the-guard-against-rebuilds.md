# Four more gaps in the guard against rebuilds

**Found by** a model-run test of clients. The first three gave too few rows, with no error.

| Cause | Fix |
|---|---|
| A purge that was open when the standby started had deleted rows in WAL that the finder never read. A BRIN summary then dropped them | The first list of running transactions says which may have begun earlier. Such a commit counts as a deletion anywhere, and as a rewrite if it drops a file |
| A vacuum that squeezes a hash bucket skips entries that are marked dead, as a split does | Its two records count as a split |
| The rebuild of a catalog counted for nothing, but a query that names one reads it with the transaction's snapshot | It is posted like any other. Replay does not wait with it, since everybody may need that catalog |
| After `ROLLBACK AND CHAIN`, a transaction counted as old as the first, and failed for ever | Its age is noted at each transaction's end too |

**Cost.** For up to 15 s after a standby starts, until that list comes, every commit counts so. A squeeze names no table, so it counts after a deletion in any.

**Tests.** `test_what_rebuilds_still_hide.py`, `RebuildsTest.ARewriteThatBeganBefore...` and `RebuildsTest.ReplayNeverWaits...`.
