# A hub did not follow a restored plant

**Found by** a model-run test of the hub's answers.

**It showed** after a plant was restored and its mirror reseeded. The hub called the historian stale, and kept its old tables until the new WAL had passed the old position.

**Cause.** The supervisor's session, like any other, refused a mirror that was behind the position that it had seen.

**Fix.** The supervisor accepts an earlier position if its last commit is over 1 s later than any that it has seen. A sibling that only lags has no such commit.
Dropping the check would have let that sibling take a new table away again.

**Still open.** A reader's session that stays open across the fork sees the new history without an error, once that has passed the position that it saw.
Only a mirror knows that its history has changed, and it does not yet tell its sessions.

**Tests.** `tests/e2e/hub/test_restored_plant.py`, of which the second is expected to fail.
