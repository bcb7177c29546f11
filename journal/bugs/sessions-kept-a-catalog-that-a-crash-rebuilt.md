# Sessions kept the old file of a catalog that was rebuilt as the plant crashed

**Found by** a model-run test of crashes amid DDL. After a crash in `VACUUM FULL pg_class`, open sessions answered from a table's old name, as `live`. With `pg_authid`, the mirror's own session missed `ALTER USER ... SUPERUSER`, and that user logged in.

**Cause.** A mapped catalog's new file counts from the relation map's record. That record makes sessions read the map again, but no relation's cache entry. Those messages are in the commit, which the crash lost. The plant's sessions died, and a mirror's did not.

**Fix.** Before replay applies a shutdown checkpoint or the end of a recovery, it tells every session to forget every relation (`preload/outlived_sessions.cc`). It must be before: PostgreSQL releases the dead transaction's lock within that record.

**Not chosen.** Sending it with the map's record. Every session would then wait for `pg_class` until the commit, the gate's too, and the gate may be holding that commit.

**Cost.** After each restart of the plant, each session builds its relation cache and its plans again. No session ends.

**Tests.** `test_crash_as_a_catalog_is_rebuilt.py`, and `test_a_restart_of_the_plant_after_a_finished_move_ends_no_session` for open cursors.
