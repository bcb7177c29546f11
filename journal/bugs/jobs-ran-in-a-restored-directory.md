# Jobs ran in a restored directory

**Found by** a model-run test of restores.

**It showed** a minute after a directory from `--out` was started, when a job of pg_cron deleted 900 of its 1,000 rows.

**Cause.** The plant's libraries were preloaded, and only subscriptions were switched off.

**Fix.** The directory has `max_worker_processes = 0`, which stops every extension's scheduler without a list of them. The libraries stay, since data may need them.
A rebuilt plant does run its jobs, since it is the plant.

**Cost.** No parallel queries there, until the operator removes the line.

**Tests.** `tests/e2e/past/test_settings_of_written_restores.py`. TimescaleDB was not tried.
