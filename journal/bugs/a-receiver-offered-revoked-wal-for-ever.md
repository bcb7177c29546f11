# A receiver offered revoked WAL for ever

**Found by** a model-run test of the operator's tools. A receiver stored WAL between `keys revoke --now` and the arrival of its new key file. A mirror that lacked that WAL said `catching_up` for good, and an import of the range exited 0 and changed nothing.

**Cause.** The receiver listed all that it had stored. The mirror refused the frames and asked for the same run again. It lets another run stand in only at a hole.

**Fix.** A receiver ends each reply before a frame that is beyond its key's revocation. It then finds that key's last frame in the run by bisection, and leaves the stretch out of its catalog. It treats the stretch like one that it refused [off the fibre](wal-under-a-revoked-key-passed-for-a-hole.md), so the mirror halts at a gap and an import fills it. Peers and base copies go through the same replies. The frames stay on disk, and are offered again once `--again` moves the position.

**Cost.** One key lookup for each frame served. No format changes. After a restart the receiver lists the stretch until somebody asks for it. A mirror that still has the old key file no longer gets those frames from a receiver that has the new one.

**What lost.** Dropping the frames would make `--again` depend on the sender's spool. Scanning the spool at each change of keys would read all of it, since no index names keys.

**Tests.** `test_revoked_wal_that_a_receiver_holds.py` and `RevokedFramesTest`. Neither has a peer or a base copy.
