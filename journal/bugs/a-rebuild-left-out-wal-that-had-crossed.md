# A rebuild left out WAL that had crossed

**Found by** a model-run trial of the operator's tools.

**How it showed.** An export exited with 0 and one row of six, if nobody had named a plant that had moved. After a long halt, it could not use the copy and the WAL that the mirror kept.

**Cause.** Runs that nobody vouched for did not count as known WAL. The export did not read the waiting WAL or the vault's inbox.

**Fix.** Such a run is known WAL unless an operator has named another plant, so the export proves it abandoned or fails. `name-plant` needs a run that is still heard, so `--plant-run` gives the operator's word. `MirrorStores` lists a mirror's stores. A sibling tells the last frames of its own, and one of 0.6.0, which cannot, gets a warning.

**Test.** `test_rebuild_has_all_that_crossed.py`.
