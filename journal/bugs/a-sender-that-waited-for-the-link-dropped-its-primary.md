# A sender that waited for the link dropped its primary

**Found by** a model-run test of the link, three times over.

**It showed** when more than half the sender's spool waited. Every node said `plant_down`. With a spare, the two swapped every 12 s, and the mirror
halted on a gap that its receiver held. A lone sender in a new life of the primary was vouched for only after its WAL was evicted: 0 of 288 MB were replayed.

**Cause.** The sender disconnected until a quarter of the spool was free, and only a beacon with a primary vouches, or tells a spare that its partner works.
A new run also told of no primary until it had read up to the end of the old one, which could be half a spool away.

**Fix.** The sender only stops streaming. Its connections stay, so the confirmer goes on dating the primary, and the stream resumes in the same life with nothing
to compare again. A new run tells of its primary from its first frame, with its own end for the furthest point. It costs one idle WAL sender meanwhile.

To leave the stream unread was rejected: a WAL sender that cannot write holds up a shutdown. So was to repeat the last beacon's word, which would hide a primary that stops.

The new scenario then showed a false gap on a spool that holds under 3 s of the link. Frames were evicted while their later waves had yet to leave,
and the beacon's account of the run called them lost. It now counts them as held. And mirrors said `repairing` for two thirds of any backlog, since its frames overtake each other.
They now do so only once the log has stood still for 2.2 s.

**Tests.** `SenderTest.ASenderThatWaitsForTheLink*`, `ScenarioTest.ABacklogBeyondTheSpool*`, and three in `tests/e2e/histories/test_vouching.py`.
