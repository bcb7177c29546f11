# Four seeds that still fail

**Found by** simulator seeds 46,000,001 to 46,036,000. One has since been fixed.

| Seed | How it showed | What is known |
|---|---|---|
| 46005883 | A false `two_plants` | The sender came back twice with an old disk, after its clock had run 3 hours ahead, and a receiver came back with an old disk. This seed has passed since changes to timing, with no fix. Seed 90001211 has the same faults and fails in the same way, on 0.4.0 too, so it is pinned instead |
| 46029975 | The same | Not traced |
| 46008094 | A halt at a gap whose WAL the sender still had | The receiver raised its floor above the mirror's position, and lowered it 14 ms later. Scratch files had left it under a third of its quota. The mirror's statement lay just under the floor, and probably a lower fetch hid its own, since `LogNeeds` keeps only the lowest of 2 s. To keep them all would change what every full receiver evicts, so it was not tried. The seed passes since [the window](../small-spools.md) changed its timing. Nothing changed `LogNeeds`, and no other seed is known that shows it |
| 46026907 | A receiver was 2 kB over a quota of 1.5 MB | [Fixed](an-import-beside-a-repair-passed-the-quota.md) |

Seed 91370520 was found later, and is [fixed](a-clones-last-beacons-came-in-a-lump.md).

Seed 97200445, with `--clones 100`, fails with or without that fix. A clone starts just as the plant crashes, while over half the packets are lost, and a mirror takes the clone's WAL
1.1 s later. The checker does not excuse that. Its beacons have not been traced.

**Test.** `PinnedScenarioTest.SeedsOfOpenBugsAreExpectedToFail`.
