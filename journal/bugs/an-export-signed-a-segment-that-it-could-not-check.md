# An export signed an archived segment that it could not check

**Found by** a model-run test of exports.

**It showed** as a mirror with a row that only a drill had written. The drill had overwritten one segment of the plant's archive while the sender was away.

**Cause.** A sender has digests only of WAL that it has read. Any other segment was signed if its records linked up with the next one's.

**Fix.** `export` refuses a range with a byte that no digest covers, unless the directory is a `pg_wal` or the operator adds `--trust-archive`. Nothing in the files could tell the two servers apart.

**Cost.** Most exports from an archive after a lost slot need that option.

**Test.** `test_spliced_archive.py`.
