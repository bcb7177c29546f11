# An accent in a setting of a LATIN1 database halts a mirror

**Open.** **Found by** a model-run test of clients. `ALTER DATABASE ... SET search_path` with an accent got that database refused, or the whole mirror halted.

**Cause.** The mirror cuts and tries the value in a UTF-8 database, which rejects its bytes.

**Not tried.** Splitting `setconfig` in our own code, and trying each value in its own database.

**Test.** `test_settings_in_other_encodings.py`, which is expected to fail.
