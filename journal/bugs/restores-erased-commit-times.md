# Restores erased commit times

**Found by** a model-run test of restores.

**It showed** as an error from `pg_xact_commit_timestamp()` after `--out`, and as NULL on a plant that had switched the times on after its base copy.

**Cause.** PostgreSQL removes the times if recovery ends without `track_commit_timestamp`. `--out` never set it, and `--for-plant` went by the base copy.

**Fix.** Both take the last value in the WAL, or else that in `pg_control`.

**Cost.** None.

**Tests.** `tests/e2e/past/test_settings_of_written_restores.py`.
