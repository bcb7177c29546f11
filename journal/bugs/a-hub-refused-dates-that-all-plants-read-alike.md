# A hub refused dates that all plants read alike

**Found by** a model-run trial of the hub's checks of settings and versions. No release refused these queries.

**How it showed.** Where plants differed in the order of day and month, `ts > now() - interval '1 day'` failed. With mixed versions, so did `interval '1.5 years'`, an alias `ist`, and any text search of a plant on 14.
Yet `'08:00 CST'` in a parameter or a column was read by the hub's version, 14 hours off.

**Cause.** Literals and parameters are values before any hook sees them. So the hub went by the query's types and words, and not by the text that was read.

**Fix.** In the hub's own database, the input functions of dates, timestamps, `timetz` and `interval` are the wrapper's. Each checks the text and then calls PostgreSQL's.
Where no order is chosen, a date must be the same in all three. An abbreviation or a fraction of a year must be the same in all the versions. That covers literals, parameters, casts, arrays, ranges, JSON and SQL files.

PostgreSQL 14 has Snowball 2.1, and 15 to 17 have 2.2. By Snowball's notes, only `german2` differs between them, which PostgreSQL lacks. So they now count as the same.

**Cost.** Such a text fails even in a query that reads no plant, or in an SQL file. Where no order is chosen, each date is parsed four times.

**What failed.** Reading a literal's text at its place in the query was rejected. It would have missed parameters, columns and views again.

**Test.** `test_settings_that_drivers_send.py`, `test_hub_of_another_version.py` and `test_sound_queries_that_a_hub_refuses.py`, in `tests/e2e/hub`.
