# An order from before an upgrade passed a fork

**Found by** a model-run test of upgrades.

**How it showed.** A mirror was upgraded while a reseed that `at_a_gap` had begun waited for a copy. The plant was then restored. The mirror reseeded with no order, and dropped the only copy of the lost rows.

**Cause.** [The fix for forks inside gaps](a-fork-was-taken-for-a-gap.md) withdraws only the setting's orders. 0.5.0 did not store who gave one, and the missing byte was read as "an operator".

**Fix.** On a mirror with that setting, such an order counts as the setting's.

**Cost.** An operator whose own order was under way on such a mirror at the upgrade must give it again.

**Test.** `AnOrderOfUnknownSourceIsTheSettingsIfThatSkipsGaps` in `src/mirror/succession_test.cc`, and `tests/e2e/reseeds/old_order_check.py`, which needs the program of 0.5.0.
