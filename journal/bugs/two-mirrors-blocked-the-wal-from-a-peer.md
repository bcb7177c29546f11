# Two mirrors blocked each other's WAL from a peer

**Found by** a model-run test of peers. Two mirrors followed only a full receiver and started together at different positions. Each got one batch and then halted for good, though the peer held all their WAL.

**Cause.** There was one window. What the later mirror had read counted as unread until the earlier one passed it, and so left no room for the earlier one's next frame.

**Fix.** A frame from a peer waits only for unread WAL before it. What a peer brought for a mirror further on is evicted first once no reader is left for it, since it can be fetched again.
So a mirror at a gap that the peer cannot fill holds up no other either.

**Cost.** WAL that both mirrors need may be fetched twice.

**Tests.** `test_wal_passed_on_from_a_peer.py`, `RetentionTest.WalFromAPeerPassesThroughAFullSpoolForMirrorsThatAreApart`.
