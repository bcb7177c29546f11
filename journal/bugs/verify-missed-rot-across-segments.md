# Verify missed rot across segments

**Found by** a model-run test of the operator's tools.

**It showed** as an export that `verify` passed and `import` refused for a record's CRC.

**Cause.** Each run's part of each WAL segment had a prover of its own, so no record that crossed a segment's end was checked,
and nothing of a run that began inside a segment.

**Fix.** The prover goes with the digest from run to run. Segments are still read in parallel, and each reader follows its last record
into the segments after, so their first frames are read once more.

**Tests.** `VerifyRecordsTest`, `tests/e2e/exports/test_signed_history.py`.
