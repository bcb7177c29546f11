# The ordinary port passed over the freshest mirror

**Found by** a model-run check of clients' records. A mirror was restarted while the plant was shut down, and the balancer then sent everybody to one that was 17 s behind.

**Cause.** Its standby began at the shutdown checkpoint and replayed no commit, so its status had no `data_from_ms`, and an unknown age lost to any known one.

**Fix.** A mirror that has replayed all it holds, and no commit, gives the time of its last frame. Going by the log alone was rejected, since that would favour the abandoned side of a fork.

**Still open.** `pg_last_xact_replay_timestamp()` is null in that state, as on any standby.

**Cost.** None. **Test.** `test_the_ordinary_port_leads_to_the_freshest_mirror`.
