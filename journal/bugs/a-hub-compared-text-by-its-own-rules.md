# A hub compared text by its own rules

**Found by** a model-run test of the hub, and one that tried other systems' public bug reports.

**It showed** on a plant in `en_US.UTF-8`, where a filter on text from JSON counted 3 rows for 6. `ILIKE` missed rows if `LC_CTYPE` was not `LC_COLLATE`. Another version of ICU gave another order,
and so did WIN1252, whose lengths and hashes were wrong too. No text of a plant in LATIN1 could be compared at all. Where plants differed, text was silently in an order that none of them had.

**Cause.** The hub's database was always in UTF-8 and `postgres.locale`. Only columns got a plant's collation, which was known by the name of its order alone.

**Fix.** A collation is now its order and its letters, each with provider, version and encoding. The hub runs `initdb` again with the plants' encoding and commonest default collation, and creates their other collations.
What still differs is recorded on each column and table. Before a query of such a table is planned, each sort and each function that uses those rules is traced back to its columns, and fails if one is marked.

**What did not work.** Making such columns opaque would have refused equality too. Staying in UTF-8 would have refused `left()` on a site that is all in `SQL_ASCII`.
But a hub in LATIN9 shut out a person named Jürgen, because PostgreSQL does not convert a login's name. So such a name keeps the hub in UTF-8. The first trace missed the later branches of a `UNION`.
The first supervisor ended sessions to take a locale that it already had.
A model-run trial of the fix found that the trace expanded a recursive SQL function until the stack ran out. It now enters a function only once on each path.
The trial also found that a hub in UTF-8 refuses `ILIKE` on a plant in LATIN1, and said that it lacked the locale. The message now names the encoding.
The refusal is still open. It cannot simply be lifted, since `upper('ÿ')` does differ. See `tests/e2e/hub/test_one_plant_needs_no_choice.py`.

**Cost.** Unless the plants are in `C.UTF-8`, a start makes the database twice. In one run on a busy machine with 1,000 tables, it took 9.3 s for 3.5 s, and following a change took 1.1 s for 0.7 s. Each query is walked once more.
A hub that learns of another default while it runs ends its sessions. A refusal goes by all plants that have the table, even if the query asks only one.

**Test.** `tests/e2e/hub/test_text_rules.py`.
