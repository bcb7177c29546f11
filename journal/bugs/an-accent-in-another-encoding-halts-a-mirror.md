# An accent in a setting of a LATIN1 database halted a mirror

**Found by** a model-run test of clients. `ALTER DATABASE ... SET search_path` with an accent got that database refused, or the whole mirror halted.

**Cause.** The mirror cut and tried the value in a UTF-8 database, which rejects its bytes. The sender searched the same catalog with `ILIKE`.

**Fix.** Both cut an escaped form, which is ASCII. A value that the trial's database cannot hold is no rejection, unless it names a locale.
Trying it in its own database was not needed, and a role's value has none.

**Cost.** None. **Test.** `test_settings_in_other_encodings.py`.
