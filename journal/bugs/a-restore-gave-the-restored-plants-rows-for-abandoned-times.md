# A restore gave the restored plant's rows for abandoned times

**Found by** reading, and then a test with a real plant. Behind a cut of the fibre, the plant was backed up, worked on, and was restored. A restore of a time in between gave the backup's rows.

**Cause.** The restored plant simply continued the vault's period, which took the lack of commits for an idle plant. Nothing in the vault showed the fork until the abandoned WAL had crossed, which it may never do.

**Fix.** Such a fork leaves a restart in the WAL. A time between the commits around a restart is refused, unless one run of the sender looked before it and went on after it. See [the design](../a-recorder-without-clocks.md).

**Tests.** `RestartTest` in `vault_test.cc`, and `test_abandoned_history_that_comes_late.py`.
