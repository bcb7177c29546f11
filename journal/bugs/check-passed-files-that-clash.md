# `check` passed files that cannot run together

**Found by** a model-run test of the operator's tools. Two files shared a `data_dir` or a status port, or differed in `[link]`. `status` then showed one node for both.

**Cause.** Each file was checked alone, and `status` had nothing to hold the answer against.

**Fix.** `check` compares the files' ports and directories, and runs the sender's own test of their links. `status --config` compares the answer with the key file's role and historian, if it can read that.

**Cost.** Senders that will share a fibre from separate processes, at different rates, must be checked one at a time until they run.

**Test.** `test_check_and_status_notice_files_that_cannot_run_together`.
