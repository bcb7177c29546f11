# The ordinary port passed over the freshest mirror

**Found by** a model-run check of clients' records. A mirror was restarted while the plant was shut down, and the balancer then sent everybody to one that was 17 s behind.

**Cause.** Its standby began at the shutdown checkpoint and replayed no commit, so its status had no `data_from_ms`, and an unknown age lost to any known one.

**Fix.** A mirror that has replayed all it holds, and no commit, gives the time of its last frame. Going by the log alone was rejected, since that would favour the abandoned side of a fork.

`pg_last_xact_replay_timestamp()` was null in that state too, as on any standby. The mirror now notes the time and its position in `pgdata/pgdiode/last-commit`
when commits cease or the standby stops, and its library gives that time until a commit is replayed. The last frame's time would not do, since it can be later than the data.
A mirror that was built meanwhile, or lost the note in a power cut, [gives the checkpoint's time](a-new-mirror-had-no-time.md).

**Cost.** None. **Tests.** `test_restart_while_the_plant_is_down.py`.
