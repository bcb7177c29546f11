# Older reports failed for nothing beside a change of children

**Found by** a model-run test of the check of newer catalogs.

| It showed as | Cause | Fix |
|---|---|---|
| 40001 for `FROM ONLY` after a child was dropped | The check ignored `ONLY` | It skips the children. The planner sets the same mark on a table that `ANALYZE` found childless, so it counts only while the table's row in `pg_class` is the snapshot's |
| 40001 beside a new partition, if any row of the default was updated or deleted | Each such row counted as moved | It counts only if it is outside the default's new bounds |
| 58P01 beside an unlogged default | The check opened a file that no standby has | 40001, so a retry succeeds |

**Guessed wrongly.** Following a row's updates to their end would miss one that was updated out of the new range and stayed in the default. Skipping an unlogged default would answer "no rows" for a range in which the plant may have had some.

**Also found.** `TRUNCATE` of the default and a later `ATTACH` gave an older snapshot null for 4, since its plan never opened the default. A default that was rebuilt now fails such a statement.

**Cost.** A default with changed rows is scanned twice. One that is itself partitioned still fails the statement at any changed row, since PostgreSQL may have cached older bounds for its parts.

**Tests.** `test_a_report_whose_rows_are_where_they_were_does_not_fail`, `test_a_range_that_an_unlogged_default_had_is_read_by_the_next_snapshot`, and the cases on the default in `test_pg_newer_catalogs.py`.
