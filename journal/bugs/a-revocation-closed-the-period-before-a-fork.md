# A revocation closed the end of the period before a fork

**Found by** a model-run test of the vault.

**It showed** after a restore of the plant and a rotation of its key: a restore of the earlier period needed "WAL that is signed by a revoked or unknown key".

**Cause.** The revocation recorded the plant's present position. The abandoned history had gone further.

**Fix.** It also records the furthest position of the plant's other runs that the receiver holds. That counts only for vaults, `verify`, and the restoring of a plant. Receivers and mirrors go by the present position.

**Still open.** The receiver may have evicted that history while a vault keeps it. `keys revoke` knows of no vault, and a receiver does not keep its evictions on disk. It would need a lasting record of how far each key has signed.

**Cost.** Two more values in a key file, only after such a fork. Release 0.5.0 refuses that file.

**What failed.** The first fix recorded one position, the further. A model-run trial found that nodes would then take new WAL under the old key, until the plant got there.

**Test.** `test_key_rotation_after_a_fork.py`, whose second case is the open one.
