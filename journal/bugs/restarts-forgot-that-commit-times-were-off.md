# Restarts forgot that commit times were off

**Found by** a model-run test of a mirror's answers.

**How it showed.** The plant switched `track_commit_timestamp` off, and a mirror restarted twice. It then built a new database for nothing. Or, once times were on again, it gave old times where the plant gave NULL.

**Cause.** Two parts guessed whether times are kept. [The extension](commit-times-outlived-their-files.md) went by a record that a start at a stand-in does not replay. The manifest went by a file, which PostgreSQL writes back from a dirty buffer after it has removed it.

**Fix.** Both go by the stored setting. Each start empties the range of known times if `pg_control` says that none are kept. The manifest expects a commit's time only while its head says that they are.

**Cost.** One more read of `pg_control` at a start.

**What failed.** The earlier fix kept the switch in a variable of the startup process. That code is gone.

**Test.** `tests/e2e/settings/test_commit_times_across_restarts.py`.
