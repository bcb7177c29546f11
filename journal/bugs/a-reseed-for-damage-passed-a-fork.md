# A reseed for damaged files passed a fork that the status did not show

**Found by** a model's reading of the rule for orders, and then shown on real processes.

**It showed** in three ways. In the first two, the only database with the rows that the plant had lost was removed.

- The status said `damage`, which hides a fork, and an order passed that fork.
- The order came first. Then the plant was restored, its copy arrived, and the fibre was cut. The mirror started, could not see the fork, and took it for a gap.
- If it did see the fork then, it kept its files, but stayed closed and never asked for an order.

**Cause.** An order had leave for what the mirror knew, and not for what it showed. And a database replaces a damaged one without being live, so nothing need have looked for a fork by then.

**Fix.** An order covers a fork only if the state is a halt at a gap or a fork, or the status asks for the order. A damaged mirror that does not hear the plant, and knows of no gap, counts as being at a fork.
It asks for the order as soon as the new database is consistent.

**Cost.** A damaged mirror at a fork needs the order after the status asks for it. So does one that does not hear the plant, unless its new database is proven to continue the old, even with `at_a_gap = "reseed"`.

**Guessed wrongly.** That such a mirror's log would be `stale`. Its standby fails to start, so the state is soon a halt of replay, and the test caught that.

**Left**, by reading: a fork takes a beacon or two to show after the plant is heard again, and an earlier order could pass it in that time. That was [fixed later](a-reseed-for-damage-passed-a-fork-after-a-restart.md).

**Test.** `test_reseed_for_damage_at_a_fork.py`.
