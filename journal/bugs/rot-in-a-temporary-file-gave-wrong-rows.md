# Rot in a temporary file gave wrong rows

**Found by** a model-run test of damaged mirrors.

**How it showed.** A bit was flipped in a cursor's sort file, and the report got `kV=950000` for `kV=150000`.

**Cause.** PostgreSQL's temporary files have no checksums, and the shim did not know them.

**Fix.** The shim keeps each such file's length, and a CRC-32C of each 2 kB, in memory. A read that contradicts them fails with SQLSTATE 58030.
That memory is shared, since parallel workers read each other's files. Servers of the past load the same shim, and a hub's has this part too.

**Cost.** About 2 MB of memory for each GB of temporary files, and up to twice that as the tables fill. It is kept until the standby stops.
On a million rows in a tmpfs, a sort, a hash join and a materialized query were no slower, in three runs on a busy machine. A window function that reads and writes by turns took 1.2 s for 0.6.

**What failed.** Nothing in code. A CRC within the file was rejected, since it passes a lost write, and a sort uses its blocks again.

**Test.** `tests/e2e/postgres/test_pg_temporary_files.py` and `tests/e2e/hub/test_temporary_files_of_a_hub.py`.
