# A removed spool folder stopped a node until its restart

**Found by** a model-run test that removed the folder under a running sender or receiver. Only a start made it.

**Fix.** A write that finds no folder makes it, for a receiver's scratch and blends too. It does not make `data_dir`, which may be a disk that is no longer mounted.

**Test.** `test_a_node_goes_on_when_its_spool_is_removed`.
