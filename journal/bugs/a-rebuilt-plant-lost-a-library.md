# A rebuilt plant lost a preloaded library

**Found by** a model-run test of an engineer's everyday work.

**It showed** as a `postgresql.conf` without `pg_partman_bgw`, so the plant would make no partitions.

**Cause.** The rebuild wrote a mirror's choice of libraries, which has only those that are named after an extension.

**Fix.** Recovery keeps that choice, and the final file has the plant's whole list.

**Cost.** The inventory does not tell the shared list from the sessions' list, so both go in `shared_preload_libraries`.

**Tests.** `tests/e2e/past/test_settings_of_written_restores.py`.
