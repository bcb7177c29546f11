# A restored mirror accepted a revoked key

**Found by** a model-run trial of the operator's tools. A mirror's machine was backed up between a rotation of the channel key and the revocation, and was restored. A hub with only the revoked key read new rows again.

**Cause.** A node remembered revocations only in its own `data_dir`.

**Fix.** A mirror that starts with several channel keys tries each on each receiver. Every key file has all earlier keys, so one that a receiver refuses while it accepts a newer one has been revoked. The mirror takes it out of use, and warns. That needs no new message, so it works with older receivers, and a stolen old key cannot revoke the new one.

**Costs.** During a rotation, a receiver that is frozen delays a mirror's start by 5 s.

**Left.** A restored receiver asks nobody. Neither does a mirror that is restored with its memory.

**Test.** `test_restored_mirror_with_a_revoked_key.py`, and `channel_test.cc`.
