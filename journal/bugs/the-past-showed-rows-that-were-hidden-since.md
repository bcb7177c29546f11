# The past showed rows that were hidden since

**Found by** a model-run test of readers' rights, and the manual's own known issues.

**How it showed.** On a server of the past, views with `GROUP BY` or `DISTINCT ON` showed a row that a later row had withdrawn. A view or a policy with `WHERE NOT secret` showed a row that was marked since.

**Cause.** The code listed the forms that read a table twice, and opened all others. Joins, `WITH` and windows had been added to that list one by one.

**Fix.** The list is now of what is safe: columns of one relation, passed on as they are, under a condition that looks at no column. Any other view needs a reader who may read its tables in full, and any other policy needs `--allow`. The counting of reads and the search of functions' bodies for names are gone.

**Cost.** Most row security now needs `--allow`, and so does a filtering view for a reader who may not read its table. Readers who may read every table lose no view.

**What failed.** The first plan kept filters on a row's own columns open. Those leak after a plain `UPDATE`, and nothing cheap proves that a table has had none. `test_pg_past.py` expected such a policy to be open, and now names it with `--allow`. A model-run trial of the fix found three more leaks: two through a relation that had moved to another schema, of which one was new, and one through a materialized view over a view that calls a function. A moved relation now closes its views too, and functions are sought in every view below a materialized one (`owners_loss`, `inner_moved`, `stored_call`). A second trial found a materialized view of `pg_stats`, so system catalogs no longer count as pure (`stored_sample`).

**Test.** `test_the_past_shows_nothing_that_the_plant_has_since_hidden` in `tests/e2e/postgres/test_pg_closed_in_the_past.py`: `grouped`, `distinct`, `latest`, `offset`, `filtered`, `masked`, `nested` and `own_row`.
