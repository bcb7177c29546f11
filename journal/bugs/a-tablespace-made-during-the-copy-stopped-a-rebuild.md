# A tablespace that was made as the base copy began stopped a rebuild

**Found by** a model-run test of rebuilds.

**It showed** as a failure of PostgreSQL's recovery in `restore --for-plant`.

**Cause.** The copy had the tablespace as a directory in `pg_tblspc`, and its WAL had the record that makes it. Replay puts a link there, and removes only an empty directory for that.

**Fix.** The restore removes that directory first. All that was in it is later than the record, so replay writes it again.

**Cost.** None. Like any later tablespace, it needs its empty directory at the old path.

**Test.** `test_rebuild_after_the_plant_changed.py`.
