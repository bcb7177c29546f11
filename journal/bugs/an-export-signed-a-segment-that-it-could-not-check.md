# An export signed an archived segment that it could not check

**Found by** a model-run test of exports.

**It showed** as a mirror with a row that only a drill had written. The drill had overwritten one segment of the plant's archive while the sender was away.

**Cause.** A sender has digests only of WAL that it has read. Any other segment was signed if its records linked up with the next one's.

**Fix.** `export` refuses a range with a byte that no digest covers, unless the directory is the `pg_wal` of a running server or the operator adds `--trust-archive`. Nothing in the files could tell the two servers apart.

**Cost.** Most exports from an archive after a lost slot need that option.

**What failed.** A second model-run test of exports got the drill's row past the first fix in two ways. A `pg_wal` was known by its `archive_status`, which a copy of it into the archive brings along. And a backfill's first digest was taken to cover the segment before it, whose hash it lacks. The next fix trusted any data directory, and a trial copied the archive into a backup's. Now it must have a `postmaster.pid`. A backup that kept that file still passes.

**Test.** `test_spliced_archive.py`.
