# Four seeds that failed for a long time

**Found by** simulator seeds 46,000,001 to 46,036,000. All are now fixed: see [the false alarms](a-set-clock-made-two-plants.md) and [the halt](a-hopeless-fetch-hid-another.md). This is what was known before.

| Seed | How it showed | What is known |
|---|---|---|
| 46005883 | A false `two_plants` | The sender came back twice with an old disk, after its clock had run 3 hours ahead, and a receiver came back with an old disk. This seed has passed since changes to timing, with no fix. Seed 90001211 has the same faults and fails in the same way, on 0.4.0 too, so it is pinned instead |
| 46029975 | The same | A new run's gauge showed 2.2 s more delay than the last run's, so the two seemed to overlap. One clock still proved their order, until it was set back. Keeping that proof ended the false alarm, but the mirror then stayed `stale` on the false delay, so it was not kept. The gauge was probably handed over from an older run |
| 46008094 | A halt at a gap whose WAL the sender still had | The receiver raised its floor above the mirror's position, and lowered it 14 ms later. Scratch files had left it under a third of its quota. The mirror's statement lay just under the floor, and probably a lower fetch hid its own, since `LogNeeds` kept only the lowest of 2 s. The seed passes since [the window](../small-spools.md) changed its timing. `LogNeeds` now [keeps them all](a-hopeless-fetch-hid-another.md). No other seed is known that shows it |
| 46026907 | A receiver was 2 kB over a quota of 1.5 MB | [Fixed](an-import-beside-a-repair-passed-the-quota.md) |

Seed 91370520 was found later, and is [fixed](a-clones-last-beacons-came-in-a-lump.md).

Seed 97200445 is [fixed](a-passed-on-beacon-made-a-takeover.md) too. [The batch for 0.5.0](../simulator.md#the-batches-for-050) has later ones.

In seed 90001211, two emptied receivers could not see a delay of 4.5 s, and passed the old run's beacons on as fresh. The third dated the next run rightly, so to it
two runs with different clocks and lives spoke together. An original with a slow clock and its clone would look the same to that node.
