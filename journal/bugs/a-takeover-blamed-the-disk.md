# A takeover blamed the disk

**Found by** a model-run test that checked a record of clients' requests.

**How it showed.** A sender that became the spare during a base copy said "check the disk" until it next sent a copy itself.

**Cause.** A change of role breaks the copy's run, and any broken run was blamed on the disk. Only a finished copy cleared the trouble.

**Fix.** A copy that breaks with the log says that the log was interrupted. The trouble and the pause end when no copy is this sender's task.

**Cost.** None. A failed sync has a trouble of its own.

**What failed.** Nothing else was tried.

**Test.** `test_a_copy_that_the_spare_takes_over_leaves_no_trouble`.
