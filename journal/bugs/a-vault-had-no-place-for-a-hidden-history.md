# A vault had no place for a hidden history

**Found by** a model-run review of the known issues. If one cut hid two forks, or the plant was restored to a point beyond the vault's end, the abandoned WAL crossed later and was never stored.

**Cause.** Periods have one order, and the recorder had to guess beforehand where to leave a number free.

**Fix.** Any WAL that no period has, and that the digests prove to leave one, becomes a branch outside that order. See [the design](../a-recorder-without-clocks.md).

**Tests.** `BranchTest` and `HiddenForksTest` in `late_wal_test.cc`, and `test_abandoned_history_that_comes_late.py`.
