# The operator could not enter a database of the past

**Found by** a model-run test of restores.

**How it showed.** The login that `restore` prints failed with `could not access file`, in a database that then preloaded a library which the vault's machine lacks.

**Cause.** That login took the database's settings and its login triggers.

**Fix.** The printed login has options that turn both off.

**Cost.** The operator's session has none of the plant's session libraries, unless it runs `LOAD`.

**Test.** `tests/e2e/past/test_operators_login.py`.
