# A revoked key's made-up old WAL is accepted (K25, open)

**Found by** reading the design. A model-written test imports a clone's export after the key was revoked at a later position.

**Cause.** A revoked key vouches for WAL up to the recorded position, since spools, exports and base copies are full of it.

**Why it cannot be told apart.** No code was changed. To a node that lacks that WAL, the plant's frame and the thief's differ in nothing but content, and he chooses the run, the time and the digest.

| Proof | Why not |
|---|---|
| The new key's digests | They reach back one segment, or to the last commit. The thief keeps those and changes an earlier one, as in [a spliced archive](an-export-signed-a-spliced-archive.md) |
| A list of true runs in the revocation | He signs under a true run's name |
| A hash of all old frames, under the new key | The sender has evicted them, or was stolen. See [changing keys](../changing-keys-blind.md) |
| Refuse all that the node did not hold at the revocation | No hole could be repaired, and no new mirror built, until the next whole copy. That is `--everything`, which the operator has |

He still needs a link key or a channel key that is in force, or an operator who imports his file. A mirror that has the true WAL never replaces it.

**Test.** `test_wal_that_a_copy_of_the_plant_signed_is_refused_once_its_key_is_revoked`, marked `open_bug`.
