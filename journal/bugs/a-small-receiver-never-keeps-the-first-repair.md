# A small receiver never keeps the repair that its mirror needs first

**Found by** a model-run test: a cut of 30 MB under a load of 3 MB/s, at a receiver of 48 MB. The mirror stayed `repairing` for 70 s and then halted on a gap.

**Cause.** Visits of several segments, and blends that it cannot use, take three quarters of the quota. A solve counts both its symbols and its frames.
To make that room, the receiver drops the very segment that is being solved or has just been.

**Tried**, each step on top of the last:

| Step | Outcome |
|---|---|
| Before needed WAL goes, give up all blends, decoded symbols, and symbols for later segments. Make room for a solve's frames after it has decoded | The mirror advanced, but halted after 10 s. With less scratch the spool passed 7/8 of its room, where needed WAL goes from its oldest end and gets a floor |
| While the lowest needed position is in a hole, drop the newest WAL instead | Healed in two runs of three. In the third, a segment that the mirror seemed to have read still counted as needed. It also broke the order of eviction in an import, which needed an exception |
| Never give up the symbols of a run's first open segment, and take a waiting mirror's position from its request | One run of two healed. The other was advancing, but still about 30 s behind, when it was stopped |

**Why none was kept.** The room is under three segments, of which one is arriving and one is scratch. What is dropped comes back only by a visit at twice its age, and visits have 3% of the link.
So a mirror that misses one round falls further behind. The new order would also let a hole push out the newest WAL at any full receiver, and the simulator had not judged that.

**Tried next: all the room for the lowest hole.** While the log from the mirrors' position on was longer than the room, the receiver collected only the segments that would be read
next. It refused later ones, even live, dropped all blends, and freed a visit's symbols before storing its frames.

| Case, at 3 MB/s and a sender of 256 MB | Healed before | With that rule |
|---|---|---|
| The test, with a draft that could pass the quota | | 4 of 4 |
| The test, within the quota | | 0 of 2 |
| Simulator: a cut of 6 s, a receiver of 50 MB | 2 of 4 | 2 of 4 |
| Simulator: a cut of 15 s, a receiver of 100 MB | 4 of 4 | 0 of 4 |

It was not kept, since it loses WAL that blends would have brought.

**What a cure needs.** Once the log since a hole is longer than the room, all that the receiver cannot keep must come again by visits, since each blend holds a part that it lacks.
Visits have 3% of the link for all ages together, and the test's log is that much by itself. So no order of eviction can catch up once their credit is spent.
The sender would have to spend more on visits, at a cost in CPU to every plant, or the mirror keep WAL from beyond the hole.

**Fix.** 0.5.0 only [warned](../quotas-that-are-too-small.md). Now a receiver refuses to run with room for under eight of the sender's largest segments: half of the sender's quota, or 128 MB if that is less.
It stops at the plant's first beacon, since nothing else tells it the sender's quota, and `check` fails. The cut above halted the mirror at 64 and 65 MB, and healed at 96, 97, 128 and 129 MB, in one run each.
The same rule ends a receiver of 16 MB that took twice its quota, since the segment that was arriving filled it and could not be evicted.

**Cost.** Such a receiver no longer runs, also where a slow or shared link makes segments smaller.
At first any beacon could stop it, and a model-run trial of the fixes showed that a takeover by a spare with a larger quota then stopped all receivers. Now only the first trusted beacon after a start counts, and later the status warns.

**What is left.** A receiver still cannot heal, under load, a cut whose WAL is near its whole quota. To refuse every quota below the sender's would stop sites whose cuts are all far smaller, so those are only warned of.

**Test.** `tests/e2e/shipping/test_small_quotas.py`.
