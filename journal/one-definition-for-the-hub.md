# One definition for the hub

## The problem

Up to 0.5.1, a hub promised each plant's own answer. It parsed a query by its own catalogs, and then searched it for anything that some plant might do otherwise:
a narrower type, another version, an overload, a cast, a search path. That is a blacklist over all of PostgreSQL, and three things showed that it could not be finished.

- It kept missing cases. The README still listed wrong answers for `age()`, `width_bucket()`, a zone's abbreviation in a parameter, a hidden `pg_proc`, and a collation of the same name.
- It refused sound queries, such as `sum(value)` of a column that is `real` on one plant, and `tag::text = 'x'` beside a domain's operator.
- The plants' own report functions did not work at all.

And it missed the first mistake that people make. A plant's own join, pasted into the hub, pairs one site's tag numbers with another's readings. In a trial it gave 400, another site's kV, as a peak of 100 MW.

## The decision

> A hub answers as one PostgreSQL of its own version would, over the `UNION ALL` of the plants' tables. A plant's own function, operator or cast runs on that plant, or the query fails.

A test can hold the hub to that, by comparing it with a plain database that has the union. A difference of types or versions is then no fault, and its search can go.
For the rest, the hub's catalog tells the truth, so PostgreSQL's own parser finds a plant's `round(real)`.

Options without a figure were judged by argument and by PostgreSQL's source, and were not built.

| Matter | Chosen | Rejected, and why |
|---|---|---|
| The plants' functions | Stubs, which the deparser sends | Copying bodies would run a plant's code on the hub, without its tables. Sending whole statements cannot merge historians |
| A stub's volatility | `STABLE`. A call without a column gets one more argument when it is planned | The planner runs a `STABLE` call of constants to estimate a condition, hence that argument. A `VOLATILE` stub is put off until after a sort, where it cannot be sent |
| A function that returns rows | A foreign table, with the arguments in a condition | A C function that asks the mirrors would need its own choice of historians, single moment and pushdown |
| A default | A marker, and the argument is left out | The expression is the plant's code, and can differ between plants |
| A cast | Never implicit, and the built-in conversion in a query of no plant | A cast has no schema. The well-known implicit cast from `integer` to `text` makes `1 \|\| 'a'` ambiguous, also in the hub's own SQL and in what psql sends |
| A domain with its own operator | A domain on the hub too | Following values back to such columns refused `tag::text = 'x'`. An opaque column would refuse all that works today |
| Settings that a function makes | The mirror's transaction is rolled back | `RESET ALL` leaves the role. A new login for each statement takes about 50 ms |
| A plant's change before the sync | A digest of each definition, compared only under the names that the statement uses | One digest of the whole catalog would fail every query after any `CREATE FUNCTION`, and for hours on an audit mirror that holds replay back |
| A hidden catalog | The plant is refused, with the `GRANT` | Each fallback, through `pg_depend` or `pg_rewrite`, left a narrower wrong answer |
| A join that mixes historians | An error with the missing condition, and a setting | A warning is invisible in Grafana and Excel. Adding the condition silently would break the definition |

## What failed

The first version chose a cast's fallback while planning, by whether the query named a plant's table. But `'at ' || noon` calls an SQL function that casts its argument.
PostgreSQL would not inline that strict function around a stub that was not strict, and planned its body as a query of no plant. So the hub gave `12:00:00` for the plant's `12:00`.
Now such stubs are strict, and the fallback is chosen when the cast runs, by whether any open query reads a plant.

The extra argument was at first the column `historian`, which kept the call before a sort. But the planner does not say where a call stands, and `LIMIT factor()` crashed on a column that had no row.
It is now a volatile value, which is taken out of the select list again.

## What it costs

I expected a point look-up to get faster without the searches. It got slower, since each statement now has a mirror plan queries of four catalogs.
These are the best times of 1,000 look-ups in a table of nine rows, in ms, for three runs each. The machine was overloaded, and the runs were not alternated.

| Build | Best | Median |
|---|---|---|
| 0.5.1 | 0.68, 0.69, 0.74 | 1.0, 1.2, 1.2 |
| Digests in each statement | 1.68, 2.13, 1.85 | 3.3, 3.6, 3.1 |
| Digests only if a plain query finds a candidate | 1.12, 1.21, 1.21 | 1.8, 2.0, 2.0 |

The rest would go if the mirror's extension kept the digests until a catalog changes. That was not built.

## What a tie is

Pushdown needs proof that all of a join's rows come from one historian. A refusal needs the opposite: good reason to think that the author forgot.
So `ties.cc` takes any condition that names both historians as a tie, even `<>`, and any equality with a constant or a local column as a choice.
It lets rows meet a subquery's one time, and totals of the whole fleet that are not grouped or are grouped by time alone, since time means the same everywhere. Totals by tag number are no such thing.

That first rule let four mistakes through, each of which gives another site's tag. It took `t.historian = t.historian` for a choice, and `r.historian = 'north' OR t.historian = 'north'` for a tie.
A second use of a CTE inherited the choice of the first. And two tables that were each limited to a local list of sites counted as chosen, though they were joined by a tag's number.
Now a local column passes a tie on, as an origin of its own. Tables that separate lists choose may still meet by time, as when two assets are compared, but not by an equality of keys.

## What stayed, against the plan

- **The check of text.** The plan was to delete it, and let the catalog refuse: give a column a collation that cannot be used. But `texteq` also looks its collation up, so equality and joins would fail with the order.
  Taking the nearest locale would sort a report otherwise in silence. So order and letters are still checked. Bytes, lengths and named collations are now the hub's.
- **Text search.** Under the definition it is the hub's. But a plant that has added `unaccent` to `french` finds rows that the hub would miss, so a changed configuration still fails. Stems of another version do not.
- **An enum's labels.** `enum_range()` would lack a new label for as long as the hub waits to follow, so labels have digests too.
- **Parameters without a type.** After analysis, nothing tells `value > $1` of a driver that gave `float8` from that of one that gave no type. Only the Parse message does, so the code that reads it stays.

## What a trial found

A trial of about 140 queries found a leak and three kinds of wrong answer.

- **`STABLE` does not make a function harmless.** Through `crosstab2`, a person without a route ran `set_config` and read another tenant's rows. Now such a person can call only what is compiled and `IMMUTABLE`, or has a parsed body that reaches nothing else but built-in functions that are not `VOLATILE`. The mirror checks that in each statement, so a new body counts at once.
  The price is that a harmless function in PL/pgSQL, or in SQL with a quoted body, needs `direct` too, since nothing checks that it is as `IMMUTABLE` as it says.
  Advice to revoke `EXECUTE` left the leak open by default. The first fix had the survey search functions' texts for dangerous names. Such a list is never complete, and it missed a new body until the next survey. A guard on `set_config` in the mirror's extension would protect no mirror of 0.5.1, and would still let the person run other SQL.
- **A function ignored the session's custom settings.** The search for code that may read one began only at the scanned table. It now begins at the called functions too.
- **A function that returns rows mixed historians in a select list.** It must now be a plain item of `FROM`, where the check of ties sees it.
- **`HAVING to_kv(id) = 6` counted parts of groups.** The planner moves such a condition below the grouping, since it takes a function to be the same for all rows. A call on a group's value is now refused before planning.

## Plants that hide their catalogs, until their upgrade

The refusal came with the hub's upgrade, and so closed a plant that 0.5.1 served, where nobody may visit for months. It now begins with that plant's sender, whose age the mirror shows as a setting.

| Option until then | Outcome |
|---|---|
| Keep the searches of 0.5.1 for such plants | Not built. That is a second hub |
| Let the mirror show a hub the hidden catalogs | Not built. The plant has hidden them, and a hub shows its stubs to everybody |
| Put an empty table of the same name in a `WITH` clause before each query of the catalogs | Chosen. The queries are the same for all plants |

Two fallbacks came back, since a plant of any age can revoke `pg_get_ruledef` or `pg_lock_status`: judging a view by `pg_rewrite` alone, and seeing a replaced function in either of two catalogs.

With empty stand-ins, the hub took the built-in `round()` for the plant's `round(real)`.

| Option | Outcome |
|---|---|
| Refuse each name that `pg_depend` shows to be overloaded for built-in types | Built first. It missed an overload for one of the plant's own types, a cast if `pg_cast` was hidden, and everything if `pg_depend` was. It also refused calls with other arguments |
| Ask the mirror to explain each call with and without `pg_catalog` before its name | Not built. It shows no cast, since that changes both alike |
| **Fill the stand-ins with the rows that overload something built in** | Chosen. The mirror's extension reads them whatever the grants, and the hub's usual checks then apply |

That shows a hub's people the signatures of such overloads, though the plant hides its catalogs. Its own readers can find the same by trying each built-in name. No other function's name crosses, and no code.

## A column that is a name on some plants

One PostgreSQL gives `name UNION ALL text` the type of whichever comes first, so the union does not say whether a long value is cut. The hub's column is the wider type. It refused a constant of over 63 bytes, and let a parameter miss its row. One guard now wraps both, and looks when the value is known.
