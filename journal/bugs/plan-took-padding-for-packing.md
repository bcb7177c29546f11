# `plan` took padding for WAL that packs

**Found by** a model-run trial of an operator's tools. With an `archive_timeout` that left about 2 MB in each segment, `plan --wal-dir` measured a packing of 99 for 16. For a busier hour it then gave a sixth of the spool and a fifth of the link.

**Cause.** The sample counted the zeros after each switch of segments as WAL.

**Fix.** The sample leaves them out. They still count towards `max_slot_wal_keep_size`, which they do fill.
The same trial had found a forecast of 0.41 of the spool at one commit a second. The plan had taken the sender's heartbeat to replace a commit, and now adds it.

**Test.** `test_plan.py`.
