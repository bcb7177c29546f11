# A reseed outlived a gap that healed in silence

**Found by** a model-run test of the operator's tools, aimed at [the first fix](a-healed-gap-left-a-reseed-pending.md).

**It showed** as a mirror that passed a gap with no order. `reseed` had been ordered at an earlier gap, which an import then healed while the fibre was cut.

**Cause.** The order was withdrawn only once the mirror was `live`.

**Fix.** It is also withdrawn once the mirror has all the WAL that it knows of: what the last beacon names, and what the receivers hold.

**Wrong guess.** That the beacon would do. A copy that is imported while the fibre is down lies beyond the last beacon, and the order for it would have been withdrawn at once.

**Missed at first.** While the primary is down, beacons name no position, and a model-run test of the fix got past a second gap that way. Then the receivers' WAL alone decides.

**What that broke.** If the mirror then restarts and its receivers have lost their spools, nothing shows the gap, and the order is withdrawn. The mirror halts again and needs another, which is the lesser harm.

**Left**, by reading: a gap that heals while the last beacon is of another run, or names WAL that never came, leaves the order in force. Both were [fixed later](a-reseed-was-not-tied-to-its-gap.md).

**Cost.** None. **Tests.** `test_reseed_for_an_earlier_gap.py`, `test_reseed_for_a_gap_healed_while_the_plant_is_down.py`.
