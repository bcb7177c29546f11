# An export blamed a clone for a gap

**Found by** CI, in one run of five. The fault was never released.

**It showed** as `export --for-plant` asking whether the WAL beyond a gap was a clone's, with `--plant-run` and `--partial` as the only cures. It did not say that the missing WAL could be imported, or be on another mirror.

**Cause.** The sender's beacons name its runs in turn, so receivers vouch for a backfill a second or so after its first frames. The plant was lost within that second. Any run that nobody had vouched for then replaced the message about the gap, although the operator's word would not have closed it.

**Fix.** There is one message, which always has the cures for a gap. It adds `--plant-run` if there are such runs.

**Tests.** `test_an_export_does_not_stop_at_a_gap_in_silence`. Its case `moved` forces the moment, since no node vouches for a new machine. The test also slows the patch down, which would have closed the gap if it had crossed first.
