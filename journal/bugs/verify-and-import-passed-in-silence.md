# `verify` and `import` passed in silence

**Found by** a model-run trial of the operator's tools.

**How it showed.** `verify` exited with 0 after bits had flipped in a halted mirror's waiting WAL, and after a whole spool file had been overwritten with noise. `import --from` with one digit too many imported nothing, and exited with 0.

**Cause.** `verify` did not enter `waiting-wal`, and took an unreadable index for an empty one. `import` took an empty offer for success.

**Fix.** `verify` reads that spool too, and reports an index that is neither sound nor all zeros. An import with nothing to offer fails.

**Left.** A file that is all zeros looks like a new one. Its WAL still shows as a `GAP`.

**Test.** `tests/e2e/exports/test_what_verify_reads.py`, and the last in `test_tools_that_misreport.py` there.

**What failed.** The first fix took any index that did not parse for damage. A receiver may write a sound record that lists nothing, so the record's checksum now decides.
