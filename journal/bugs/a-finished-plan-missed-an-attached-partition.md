# A finished plan missed an attached partition

**Found by** a model reading [the check of plans](a-plan-missed-a-migration-that-it-waited-for.md). One commit moved a row into a new partition, and a `READ COMMITTED` statement summed 4, where the total was 7 before and 34 after.

**Cause.** `ATTACH PARTITION` and `INHERIT` lock nothing that a plan reads, so they can be replayed between the plan and its snapshot. That is a moment for a client's statement. It is as long as you like for a later statement
of an SQL function up to version 17, and on any version for a stored plan in PL/pgSQL after an assignment that waits.

**Fix.** A plan carries its query, and the children that the planner knew for each parent, pruned or not (`preload/known_children.cc`). If a catalog may have changed, a starting statement compares those with `pg_inherits`
as its snapshot sees it. If an unknown child has rows, `preload/stale_plans.cc` plans the query again for that one run. So the statement answers, also if it would have pruned the child.

**Cost.** Each query is copied before it is planned, now under `REPEATABLE READ` too, and a stored plan of a parent is larger by its query and 8 bytes a child. After a commit to a catalog, each statement of an older transaction
reads its parents' links once more. An SQL function with a stale plan is planned again at each call until its query ends, which took 2 to 4 ms a call among 100 partitions on a loaded machine.
Beside an extension that sets `get_relation_info_hook`, the statement fails with 40001 and is not planned again. No such extension was tried.

**Tried, and wrong.** The first draft only read its invalidations before the new plan. Under 100 attachments it failed 7 of 33,000 statements, probably since replay shows a commit to snapshots before it sends those.
A second try now drops the session's caches first. The same load then had no failure and no wrong answer in about 100,000 statements, on versions 14 to 18.
It also looked for rows in a child that had been dropped, and failed with XX000, which an existing test showed.

**Left.** A table with no child at all is planned as a plain one, so a finished plan misses its first `INHERITS` child. To cover that, every plan would have to carry its query (`test_a_finished_plan_has_a_first_child`).
By reading, a finished plan also keeps a partition whose concurrent detach begins before it starts.

**Test.** `test_a_finished_plan_has_a_child_that_comes_before_it_starts`.
