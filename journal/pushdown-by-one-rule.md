# Pushdown by one rule

## The problem

A hub's copy was 0.3 s old, but asking it took seconds. Up to 0.5.1, the wrapper sent one table's conditions, its first rows and its aggregates. Everything else pulled the rows:
the latest value of one named tag took 2.5 million of them. Of 26 everyday queries, 5 came within twice the *floor*, which is the plant's own form sent to all mirrors at once.
A hand-written `postgres_fdw` union was three times as fast.

## The decision

The largest part of a query whose rows each come from one historian runs whole on the mirrors. [Inside a hub](../docs/internals/hub.md#parts) has the rule.
Citus asks the same of its distribution column. It learns the ties from a trial run of the planner, whereas a walk of the query's tree needs none.

Options without a figure were judged by argument and by PostgreSQL's source, and were not built.

| Matter | Chosen | Rejected, and why |
|---|---|---|
| Where to decide | A hook before the planner, on the rewritten query | A wrapper's join and upper paths see one level at a time, after subqueries have become plans. They cannot send a window over a join, or `LATERAL ... LIMIT` |
| Who writes the SQL | Our own writer, over the deparser that the plain scans have | A prototype used `pg_get_querydef`, and met the traps below. It also needed a second list of what may be sent |
| How a part runs | As a table does, with its conditions and keys | A function scan stores all rows once more, and takes no conditions. A part that was cut from a view then lost those around it: 1,033 ms for 13 |
| Second halves | Ordinary aggregates over sums and counts, and four small SQL functions | 0.5.1 forged PostgreSQL's serialized states, which only an upper path can take, and whose format had to be checked for each version |
| One historian, without `GROUP BY` | The mirror computes any aggregate, and the hub takes the one row | Sending the query whole would give no row if the historian is left out or does not exist, where `count(*)` must be 0 |
| Local rows | Arrays, for up to 10,000 rows by the planner's estimate | The prototype left them on the hub, and pulled 120,933 rows for 60. A mirror can have no temporary table |
| A condition on `historian` for some tables only | The part is not cut | A test for each table and historian would be more code for a rare query. Ignoring it would ask a plant for a table that it lacks |
| The check of mixed joins | It keeps its own, lenient walk | It must pass whatever has thought of the historians, while this rule must prove an equality |
| `pgdiode.each()` | A part whose text is the reader's. Its connection is closed afterwards | `DISCARD ALL` saves a login, but leaves a custom setting defined as empty, and whatever a library has kept. In the prototype, `set_config('app.tenant', ...)` outlasted its statement |

## The prototype

It had 1,400 lines, for PostgreSQL 15. Its 14 historians of 720,000 readings shared three overloaded cores. Times are medians in ms.

| Query | Floor | 0.5.1 | Prototype | `postgres_fdw` | Rows pulled, before and after |
|---|---|---|---|---|---|
| Point look-up | 0.8 | 3.6 | 3.6 | 23 | 1, 1 |
| Top 20 | 44 | 54 | 63 | 271 | 2,016, 280 |
| Newest of each site | 7.4 | 943 | 28 | over 10,000 | 14, 14 |
| Trend by name, one site | 1.4 | 138 | 4.9 | 163 | 51,841, 360 |
| Panel by name | 15 | 2,492 | 37 | 2,323 | 725,788, 2,016 |
| Fleet's average by kind | 389 | 3,730 | 832 | 5,122 | 727,776, 336 |
| Latest, `DISTINCT ON` | 66 | 485 | 81 | 585 | 120,960, 2,016 |
| Latest, `LATERAL` | 22 | 1,963 | 41 | over 10,000 | 4,032, 2,016 |
| Jumps, by `lag()` | 512 | 3,803 | 574 | 4,406 | 725,760, 139 |
| Over its limit | 186 | 2,651 | 218 | 4,661 | 727,776, 700 |
| `NOT EXISTS` | 11 | 118 | 28 | 74 | 30,016, 56 |
| `IN`, with a median | 15 | 4,840 | 41 | 4,912 | 2,903,054, 14 |

By geometric mean, 0.5.1 took 24 times the floor, and the prototype 2.2. Its traps were all in `pg_get_querydef`:

- It leaves out `pg_catalog`, so a plant's own `>` gave 0 rows for 3. The call that empties the search path is gone in PostgreSQL 17.
- `NULLIF`, `IS DISTINCT FROM`, `CASE x WHEN` and `USING` look for `=` in the search path whatever one does.
- Text was ordered by the plant's collation, zones went by name, and `$1::int` was worked out behind its guard.

It also tried other ways to carry 10 million rows. `COPY` took 39.6 s as it is, 35.5 s if streamed, and 13.2 s if the mirrors wrote the rows and the hub relayed them. One PostgreSQL took 13.1 s.
Streaming gave a cursor its first rows after 112 ms for 2,052, but failed with 40001 after a pause of 3 s beside a vacuum.

## The 26 queries

`scripts/bench-everyday --tags 200 --beside PROGRAM_OF_0.5.1 --fdw` ran three times on PostgreSQL 15, with a load average of 80 to 175 on 32 cores. These are the medians of the three runs' medians, in ms.
The first row is not one of the 26.

| Query | Floor | Hub | 0.5.1 | `postgres_fdw` | Rows pulled, now and by 0.5.1 |
|---|---|---|---|---|---|
| `point_lookup` | 0.14 | 0.81 | 1.15 | 0.66 | 1 and 1 |
| `trend_by_id` | 2.2 | 4.1 | 4.3 | 4.2 | 1,440 and 1,440 |
| `trend_by_name_one_site` | 2.5 | 4.9 | 464 | 121 | 1,440 and 287,578 |
| `trend_by_name_all_sites` | 11.3 | 26 | 2,775 | 686 | 5,760 and 1,150,312 |
| `grafana_panel_by_name` | 10.0 | 13.7 | 835 | 30 | 576 and 286,316 |
| `grafana_panel_no_join` | 131 | 158 | 151 | 620 | 288 and 288 |
| `newest_reading_of_each_site` | 1.39 | 3.1 | 107 | 60 | 4 and 4 |
| `latest_by_distinct_on` | 155 | 165 | 949 | 730 | 800 and 286,308 |
| `latest_by_lateral` | 5.5 | 8.3 | 481 | 457 | 800 and 1,600 |
| `latest_of_one_named_tag` | 0.58 | 1.83 | 1,921 | 4.3 | 1 and 1,007,578 |
| `stale_tags` | 6.6 | 8.7 | 201 | 110 | 8 and 95,840 |
| `gaps` | 104 | 105 | 1,054 | 520 | 12 and 286,308 |
| `hourly_rollup` | 100 | 146 | 184 | 1,281 | 9,576 and 9,576 |
| `hourly_load_by_kind` | 140 | 139 | 2,816 | 529 | 96 and 1,150,388 |
| `bad_quality_share` | 68 | 77 | 76 | 292 | 4 and 4 |
| `tags_reporting` | 55 | 65 | 661 | 109 | 4 and 574,308 |
| `top_20_of_the_fleet` | 76 | 78 | 78 | 176 | 80 and 800 |
| `top_3_transformers_of_each_site` | 40 | 42 | 1,244 | 147 | 12 and 574,388 |
| `percentiles` | 171 | 184 | 1,040 | 472 | 800 and 574,308 |
| `time_weighted_average` | 95 | 100 | 2,687 | 280 | 40 and 1,152,040 |
| `over_the_limit` | 61 | 75 | 1,308 | 109 | 104 and 575,108 |
| `sequence_of_events` | 2.0 | 4.8 | 21 | 14.7 | 82 and 882 |
| `readings_around_each_trip` | 2.5 | 4.9 | 11,244 | 350 | 180 and 4,030,326 |
| `frequency_nadir_of_each_site` | 6.3 | 8.7 | 517 | 22 | 4 and 240,084 |
| `ignition_trend_across_months` | 11.2 | 23 | 1,842 | 36 | 3,456 and 691,204 |
| `ignition_hourly` | 143 | 101 | 889 | 943 | 288 and 691,200 |
| `extract_half_a_day` | 243 | 1,120 | 956 | 1,334 | 574,308 and 574,308 |

**The extract misses its target of three times the floor.** One process decodes, stores and writes every row, at 1.05 µs each, while the floor has four. In a profile, 45% was PostgreSQL itself, with the output of floats and timestamps on top,
30% was libpq and the C library, since libpq makes a result for each row, 12% the kernel, and 10% the wrapper. I made no attempt on it: only a relay of the mirrors' own output gets past the first share. [Later attempts](extracts-through-a-hub.md) have an entry of their own.
The table makes the extract look slower than in 0.5.1, but there the hub always runs straight after the floor. When the two hubs changed places, it took 888 ms against 932, and 607 ms of processor time against 632.

With the 4 historians listed 50 times each, the latest value of a named tag at all 200 took 35 to 45 ms as a median, of which the hub computed for 14 ms. That includes the mirrors' own time.

## The cost of each statement

[Performance](../docs/performance.md#the-hub) has the current figures. These are from `scripts/bench-everyday --tags 200` on PostgreSQL 15, with a load average of 55 to 130 on 32 cores.

| Change | The 26, as a geometric mean of the ratio to the floor | A point look-up, ms | Its processor time on the hub and the mirror, µs |
|---|---|---|---|
| The rule | 1.74 | 1.38 | 451, 975 |
| Checks that have passed are skipped | Not run | 0.84 | 357, 422 |
| The fixed statements are prepared too | 1.51 | 0.72 | 330, 289 |

The same look-up takes a mirror about 110 µs when it is asked directly. Most of the rest went into planning the queries of the catalogs that compare the plant's definitions with the hub's.
A mirror's session now shows the count of invalidation messages that it has had, and skips them while that stays the same. The count is read before the check's snapshot, so a change can only cause a check too many.

- A guard that fails the pipeline would spare sending the check's text. But a plant that makes a temporary table every second would then cost a second round trip each time.
- The checks of columns and collations stay, since they must run under the table's lock.

## What failed, and wrong guesses

- **I took the new rule to cover all that the old paths did.** It did not. The planner merges a view with the query around it, so `LIMIT` and `GROUP BY` were sent although the view computed `upper(historian)`.
  A part must be written whole, so such a view stopped it. `plain_form.cc` now merges simple subqueries first.
- **A larger part can be worse.** With `WHERE lower(a.name) = lower(b.name)` left on the hub, the mirrors would send all pairs of rows. Such a join is now not cut, nor is a cross join with local rows that reduces nothing.
- `GROUP BY historian` keeps a mirror from finding `max()` by an index, even though the key is a constant there. So does `HAVING count(*) > 0`. It gets `HAVING max(ts) IS NOT NULL OR EXISTS (...)`.
- `GROUP BY ()` rules out a parallel aggregate, so it is written only where no aggregate is left.
- `COLLATE "C"` on both sides of every comparison of texts, as plain scans have it, would keep a join on a tag's name from its index. Only a column with a collation of its own gets it.
- `OFFSET 0` no longer keeps work on the hub. One test relied on that.

Generated queries found five faults in the first version, in over 18,000 queries. All five gave errors:
an empty list after `DISTINCT` or `DISTINCT ON`, a key of `DISTINCT` that only the hub computes, a subquery in a key that was written twice under other aliases, arms of `UNION ALL` with unequal widths, and a `varchar` that stood for the historian.

About 260 queries written by hand found what the generator could not, since it compares rows without their order, and its expressions never fail:

- **Two wrong answers, both from the order of `DISTINCT ON` in a subquery.** Its keys were sorted by their bytes, which showed in an array of an enum's labels. And with a join inside it, the query around it was cut too,
  so that a `LIMIT` or a `string_agg` saw one historian after another.
- A local view's `100 / rating` was worked out for every row before it travelled, and failed for a spare asset that no reading has. Such a view is now merged first, as PostgreSQL does.
- A subquery under `CASE` or `OR` was sent to a plant that lacks its table, although none of that plant's rows reach it. Doing the same for a lost column was dropped, since one unused column would then have kept the latest values from being sent.
- `pgdiode.each()` could not give a whole row, and escaped the checks of historians' names and of untied joins.

## Breaking the rule on purpose

Eight checks were taken out in turn: of nulls, of groups, of windows, of `DISTINCT`, of `LIMIT`, of `NOT IN`, that all origins are tied together, and that each row stems from a plant's.
At first, 800 generated shapes missed three of them, since the top of a query is seldom cut when a subquery is wrong in just that way. So half of them now stand under a plain aggregate,
and `awkward_queries.sql` has one query for each check. Then each of the eight failed `test_answers.py`.

## A guard that stays on the hub

In `SELECT * FROM (SELECT historian, name, sum(1 / v) ... GROUP BY 1, 2) g WHERE name ILIKE 'kv'`, PostgreSQL filters before it sums. Parts are cut before the planner moves that condition, so the mirrors summed every group, and one could fail.

| Option | Verdict |
|---|---|
| After such an error, plan again with no parts | Every query that really fails would first pull all its rows |
| Always move the condition down | A filter by `ILIKE` on any roll-up would pull the raw rows |
| **Copy it down only if the groups work out something that can fail** | Chosen. `guards.cc` lists what cannot, so a function that it lacks costs only speed |

## A table's first rows

DBeaver opens a table with no `LIMIT`, and limits the rows through its driver. The hub pulled every row first, so a table of 1.1 GB failed at `max_pull` after 6 to 16 s.

| Option | Verdict |
|---|---|
| Stream the one query | The mirror's query then waits for the client, and cannot be repeated after a conflict |
| Ask with `LIMIT`, and later for all but those rows | A view with `random()` or the clock never gives them again |
| **A cursor on each mirror, read in three batches** | Chosen. Each batch is a later scan of the statement, so a new transaction can take over if it gives the same rows |

`FETCH 200` of that table then took 65 ms in a new session, with its login at the mirror, against 12 ms on the mirror. That is one run, on a loaded machine.

Batches made a cursor fail if its mirror stopped, where 0.5.1 had already pulled every row. A sibling now takes over by the same test as a new transaction: it is no older, and gives the same rows for each earlier batch.
Mirrors have the same pages, so it does unless those rows have changed. With only one mirror, the cursor still fails. Pulling the rest in the background would cure that, but each click on a table would then cost a whole scan again.

## A join across 200 historians

One series on 14 cores took 90 ms over a floor of 44, which met the target of 50 ms more than the floor. On 32 cores the floor fell to 22 ms, and three runs took 103, 93 and 73.
So more cores help the mirrors and not the hub, whose one session asks all 200. That has not been profiled.
