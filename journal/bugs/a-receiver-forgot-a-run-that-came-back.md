# A receiver forgot a run that came back

**Found by** simulator seed 25035397, with `--clones 100`.

**It showed** as a receiver that held a run and no longer vouched for it.

**Cause.** A run left the roll as soon as none of it was held. A crowded receiver dropped the last of one, and collected it again a moment later. Two plants were
waiting to be named, so no beacon could vouch for it again.

**Fix.** A run stays on the roll for an hour after it was last held, or after a start. That costs 24 bytes a run in each catalog.

**Tests.** `TwoPlantsTest.ARunStaysVouchedForWhileItIsGoneForAWhile`, and the seed is pinned.
