# Verify joined two histories

**Found by** a model-run test of the operator's tools.

**It showed** as "the signed, unbroken log" for two exports from either side of a restore, which met inside the same bulk load.

**Cause.** `verify` had its own comparison, which took a frame with no anchor to mean that a commit was near. It can also mean that none is known.
And an unproven overlap did not count if it ended beyond `--to`.

**Fix.** It reads with `LogHasher`, which finds the commits, and judges with the mirror's `Compare()`.

The first try called sound runs a fork where the files begin inside a segment, since no commit can be found there. The next segment's frames tell of it.

**Tests.** `VerifyRecordsTest`, `tests/e2e/exports/test_signed_history.py`.
