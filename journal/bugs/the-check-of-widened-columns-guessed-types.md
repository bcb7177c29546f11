# The check of widened columns guessed types

**Found by** a model-run trial of the fixes.

**How it showed.** A hub refused `n::numeric / 2` and `sum(n * price) / sum(n)`, and gave other answers than the plant for `n / '2'` and `CASE value WHEN '99.9'`.

**Cause.** The check went by a list of functions. PostgreSQL's parser also drops a cast to the type that a value has, and forgets quotes.

**Fix.** The hub works out each value's type as the narrower plant would, with PostgreSQL's own choice of operators. It reads casts and quotes from the query's text.

**Cost.** A query of a widened table is parsed twice, and the check is longer than before.

**What failed.** A view and an inlined function have no text, so there `n::numeric / 2` and `n / 1e3` are refused. A parameter without a type cannot be told from one that has the wider type, and to refuse both would fail every float that a client sends. No code was tried for these two, which are open bugs.

**Test.** `tests/e2e/hub/test_widened_columns.py`.

**Later.** Another model-run trial of the fixes found that 20,000 rows of `VALUES` planned for 29 to 75 s, since each value was looked for among all casts. Casts and values are now kept in buckets.
It also found `sum(wh) / 1000` refused, since a `bigint` was taken for an `integer`. They are now told apart. Its other finds were [fixed later](the-check-of-widened-columns-listed-what-was-unsafe.md).
