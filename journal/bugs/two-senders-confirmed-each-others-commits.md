# Two senders confirmed each other's commits

**Found by** a model-run test of the link. With a spare and a synchronous standby, an idle plant wrote over 100 MB of WAL a day.

**Cause.** A sender learns what the standby has by making a commit. That commit was new WAL to the other sender, which answered it.

**Fix.** While another sender streams, each puts the position that it has found confirmed in its session's `application_name`. If little WAL is new, a sender first reads that, and waits briefly while the other is in a commit. Only a role with `REPLICATION` is believed.

**Cost.** A few small queries for each such commit, and up to 20 ms for the sender that lets the other go first. Each sender still has its own heartbeat, so two that beat out of step write twice what one does. Without the head start, the commits overlapped and the plant wrote 25 to 36 MB. Beside a sender of 0.5.0 nothing is saved. Leaving the other's commit unshipped was weighed, but the stream is not read while WAL is held.

**Test.** `test_idle_plant_with_a_spare.py`.
