# An export took a clone's WAL, or another cluster's

**Found by** two model-run tests of the operator's tools.

**It showed** as a far site's mirror with the row of a clone that it had never heard, and as an export of the cluster from before a dump and restore.

**Cause.** `export` filled its range from any run in the spool, newest first. `import` vouches for what it is given. `resend` counted the same runs as held.

**Fix.** `PlantLog` keeps the runs that are vouched for, of the present cluster, and from after the last fork. Where an older run is needed,
`verify`'s comparison drops it if a newer one contradicts it. `export` refuses while two plants are unnamed, and `import` refuses a run that its receiver has disowned.
WAL from before a fork can no longer be exported from a spool.

**Tests.** `MediaTest`, `ExportTest`, `tests/e2e/exports/test_signed_history.py`, `test_a_receiver_exports_no_other_clusters_wal_for_a_gap`.
