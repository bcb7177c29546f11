# A restored directory lacked the plant's settings

**Found by** a model-run test of an engineer's everyday work, and another of what the code assumes of other software.

**It showed** as a text search that found 0 rows of 500, and a sum of money that was a hundredth of the plant's.

**Cause.** `--out` wrote four settings, so that the directory would start on any machine.

**Fix.** It writes all that the plant has changed, except those that a mirror takes to be the server's own. `postgres -C` tries them before anything is copied. The command names any setting that it cannot write.

**Cost.** `--out` fails until a locale that a setting names is installed. Time zones and dictionaries are still those of the machine that runs the directory.

**Tests.** `tests/e2e/past/test_settings_of_written_restores.py`.
