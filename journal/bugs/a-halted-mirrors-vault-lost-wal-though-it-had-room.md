# A halted mirror's vault lost WAL though it had room

**Found by** a model-written review. It was a known limit.

**How it showed.** While a mirror was halted at a gap, its vault lost the moments whose WAL outgrew the receivers and half of the mirror's free disk.

**Cause.** WAL that no period could take waited only on the mirror's own disk.

**Fix.** While the vault stores nothing, `HeldWal` copies that WAL by its runs to the vault's disk, sealed, if that is another disk. The recorder, the late writer and a rebuild read it as they do a receiver. It goes once the vault has caught up.
It takes at most a third of the vault's room, since the vault needs as much again to store it. It passes through the mirror's disk, which so needs about 320 MB to spare.

**Test.** `HeldWalTest`, and `test_at_a_gap_that_outlasts_the_room_on_the_mirrors_own_disk`.
