# A lost `owner` file stopped a node

**Found by** two model-run tests, of the operator's tools and of shortages. Each kind of node refused its own directory, and advised an empty one.

**Cause.** A list of the names that a node may have there had fallen seven behind.

**Fix.** The list is gone. A directory is ours if it has `commands/` and any sound record of ours.
That at first refused a node that had lost every file, as `test_disks.py` showed. So nothing but directories will do too.

**Cost.** None. **Tests.** `DataDirTest.ALostOwnerFileDoesNotEither...` and `test_a_node_that_has_lost_its_owner_file_starts`.
