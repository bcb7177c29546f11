# A wrapper for all historians

## The problem

A query across 14 historians needed 14 connections. `postgres_fdw` under a `UNION ALL` was tried first. It took 761 ms for a top 20 where each mirror
waited 50 ms, since ordered scans run one after another. It pulled whole tables for `now() - interval`. With a fibre cut it counted 10 rows of 20 without
a word, and since it forces GMT, a policy showed a row that the mirror hides. PL/Proxy was fast, but needs a function for each query.

A prototype wrapper of 516 lines took 58 ms. It held answers in memory, hung on a frozen mirror, trusted types, and took 530 ms for a join
that took 10 ms with its tags listed. These are the decisions that made a product of it. [The hub](../docs/performance.md#the-hub) has the figures.
An option without a figure was rejected by reasoning, and not built.

## Values cross in binary

Text needs `DateStyle`, `IntervalStyle` and `extra_float_digits` set on the mirror, which changes what a plant's view with `ts::text` returns.
The binary form depends on no setting, so the mirror's session is left alone. Constants are binary parameters too, so no value is ever quoted.
Two traps came with it. `textrecv` converts from the encoding of the hub's *client*. And an infinite interval of PostgreSQL 17 is a valid, finite one in 16.

PostgreSQL's own deparser leaves out `pg_catalog`, which is right only if the search path is forced, and that broke a plant's function. So the wrapper has its own.
It sends a list of functions rather than all immutable ones, since a hub of 18 has functions that a mirror of 14 lacks.

## Joins

| Option | Verdict |
|---|---|
| Pull the table | 2,100 ms at 14 historians, through `postgres_fdw` |
| A parameterized scan under a nested loop | One round trip for each asset, one after another |
| A join node of our own | It would repeat PostgreSQL's outer, semi and anti joins |
| The scan runs a second copy of the local side's plan, and sends arrays of keys | **Chosen.** 18.5 ms, beside 20.5 with the tags listed |

The local side runs twice, so it must give the same rows twice. The first version ran that copy in the scan's own memory context. A hash join in it built its table
there, the scan freed it, and the backend crashed. The generated queries found that in their first run.

## Aggregates

SQL cannot return a transition state. Rewriting `avg` as `sum / count` would have to imitate the scale of each numeric division. So mirrors return counts and sums, and the
wrapper writes them in the format that parallel workers use. PostgreSQL's own final functions then give the same digits as a local table.

Two mistakes needed thousands of generated queries to show. A NaN was counted both as a value and as a NaN, so the deviation of a lone NaN was NaN in place of null.
And one query in 40,000 came back empty: it grouped by its own condition on `historian`, so the planner made that condition read the grouping column, which is
still null when historians are chosen. Now the hub computes whatever depends on `historian` alone, and the generator often repeats an expression within a query.
The generator also met two faults of PostgreSQL's own, which it now avoids: the rows of a `ROLLUP` are not sorted by a key that seems constant, and a lone `min()` can fail `WITH TIES`.

## Time zones

The first version sent the zone's name. That gave wrong answers with stock servers: release 2026c of the time zone database keeps Vancouver on summer time
in November 2026 and 2025b does not, so a day began an hour apart on the hub and on two of three mirrors.

| Option | Result |
|---|---|
| Keep such expressions on the hub | Not built. Every daily report would pull its table |
| Compare the rules, and fail if they differ | Not built. One upgrade of a package would fail every such query, also over years on which both agree |
| Send the hub's offsets, and look them up with `width_bucket` | **Chosen.** It equals PostgreSQL's own functions in 601 zones, around changes of offset |

Medians of five runs over 500,000 rows in Europe/Berlin, on a busy machine and not in turn, by name and by offsets: days took 189 and 291 ms, hours 171 and 122,
and `ts::date` 183 and 145. Days cost more because the local time is worked out twice. A plant's index on an expression with a zone's name no longer serves.

Years outside 1800 to 2099 first fell back to the zone's name, and so could still differ silently. Such dates are not rare: 9999-12-31 is a common "valid until".

| Option | Result |
|---|---|
| Fail outside those years | Not built. One such row would fail every daily report on its table |
| Always send 400 years more, and fold later dates into them | Not built. About 35 kB more for each mirror and query, for a case that few queries meet |
| Make the mirror fail, and then ask again with every year up to 10000 | **Chosen.** It costs other queries nothing, and no zone's name is sent any more |

## A frozen mirror, and Ctrl-C

A time limit cannot tell a frozen mirror from a long report, and a frozen process's kernel still answers keepalives. Health from a supervisor would make
every answer depend on a second program. So after a second of silence the wrapper opens an empty connection, which a running server closes.

`PQcancel` waits without limit for a frozen server, and its replacement needs libpq 17. Closing the connection alone left the prototype's mirror working for 4.5 s.
With `client_connection_check_interval` it stops in 100 ms, also if the hub crashes. The price is a new login after every cancelled or failed attempt.

## Never back in time

The position is read before the query and compared with the session's, and read again after it and kept. That is not quite enough: replay makes a commit
visible a moment before it moves the position. So if a mirror had received more than it had replayed, a sibling must be strictly beyond it.
Requiring that always would make a failover on an idle plant wait up to a second for the next heartbeat.

## Drift

A column that is `integer` at one plant and `text` at another could be read as text, but then the maximum of 9 and 10 turns into 9 for everybody. It is left out.
A column that only some plants have is kept, since a migration reaches the plants one by one. Its absence is checked by each query, or its nulls would hide new values.

Enums were first read as text. Then `level > 'low'` silently missed `high`. So the hub makes an enum of the same labels, and mirrors only test labels for equality.

Composite values were first read as text too. That text was in each plant's date style, sorted as text, and was not `IS NULL` when all its fields were. Now the hub makes
the same composite type. A record's binary form has no field names, so each query has the mirror describe `(column).*`, which catches two fields that have swapped names.

## Three runs

The machine was shared, and never idle. These are the wrapper's medians in milliseconds. The second run ended early, on a fault in the benchmark.

| Load on 32 cores | Top 20 at 14; at 200 | Aggregate | First query |
|---|---|---|---|
| About 35 | 55; 80 | 55; 82 | 82; 1,120 |
| About 55 | 58 | 61 | 120 |
| About 60 | 61; 76 | 62; 90 | 126; 1,276 |

## Why an aggregate of 200 misses 80 ms here

With the machine's load at 50 to 180, its median ranged from 76 to 102 ms, and its best runs took 64. The hub spends 21 ms of CPU on it, and each mirror 1.05 ms. But here one
machine does all 200 mirrors' work at once. In a median run of 78 ms, the hub's process waited 21 ms for a core, by `/proc/PID/schedstat`. Mirrors on machines of their own should
therefore meet the target, but that has not been measured.

Preparing the two fixed statements, for the state and the position, once for each connection saved 6% of a mirror's CPU. In two rounds of 40 runs in turn, the medians went
from 87.8 to 85.1 and from 86.1 to 83.9. That is 0.07 ms on a mirror with its own machine, so it was not kept.
