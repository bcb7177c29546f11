# A hub forgot the tables of a historian that was down

**Found by** the design of the hub, which accepted it.

**How it showed.** A hub restarted while one historian was down. That historian's own tables were missing, and so were the shared views of any SQL file that used one.

**Cause.** Each start makes a new database, from the historians that answer.

**Fix.** `known-tables.json` now has all that the hub has read of each plant's catalog, and not only names. A new database begins with it, so a hub that starts is as one that had kept running.

**Cost.** The file is larger. Plants whose table is the same share one entry.

**What failed.** Nothing.

**Test.** `tests/e2e/hub/test_start_without_a_historian.py`.
