# A dump took up a renamed label

**Found by** a model-run test of readers. The plant renamed an enum's label while `pg_dump` read a table from a mirror. The dump had 1,121 rows with the old label and 10,879 with the new one, and exited 0.

**Cause.** `COPY` of a table runs without the executor, so its labels were checked only as it began. Each fetch of a TOASTed value takes a lock, at which the session hears of changes to catalogs.

**Fix.** `COPY` notes its table as a query does, and gets the same check at its end (`preload/running_queries.cc`). The rows have been sent by then, but the command fails with 40001, and so does `pg_dump`.

**Cost.** One look at the table's column types after a `COPY` during which a catalog changed.

**Open.** By reading, a label that is renamed and renamed back within one `COPY` or query passes that check.

**Test.** `test_a_dump_has_one_version_of_a_label_or_fails`. Its case `harmless` guards against false alarms.
