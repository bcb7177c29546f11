# A revocation closed the end of the period before a fork

**Found by** a model-run test of the vault.

**It showed** after a restore of the plant and a rotation of its key: a restore of the earlier period needed "WAL that is signed by a revoked or unknown key".

**Cause.** The revocation recorded the plant's present position. The abandoned history had gone further.

**Fix.** It records the furthest position of any of the plant's runs that the receiver holds.

**Still open.** The receiver may have evicted that history while a vault keeps it. `keys revoke` knows of no vault, and a receiver does not keep its evictions on disk. It would need a lasting record of how far each key has signed.

**Cost.** A position names no history, so the key also vouches for the present history up to there, which may be ahead of the plant.

**Test.** `test_key_rotation_after_a_fork.py`, whose second case is the open one.
