# The check of widened columns listed what was unsafe

**Found by** model-run trials of the fixes, and a test of generated arithmetic.

**How it showed.** Where a column's type differed between plants, a hub gave other answers than the narrower plant for `round(n / 2.0)`, `sum(value)`, `value::text` and `value > $1`.
So it did for `sum(n) / 2` of a column that is `integer` on one plant and `bigint` on another. It refused `n::numeric / 2` in a view, and `coalesce(value, -999.9) > 50`.

**Cause.** The check refused three known differences and let all else through. It read casts from the query's text while planning, when a view has none.

**Fix.** A widened number may be used where the plant would convert it to the hub's type first, or in a listed operation that gives the same in both types. Every other call fails.
Casts, and parameters without a type, are now marked in the tree as it is analysed, so views keep the marks. Such a parameter beside a `real` is checked when it has a value.

**Cost.** A sum, product or text of such a `real` now needs a cast, as does `sqrt(n)` of an integer that is `numeric` elsewhere. While a hub has a widened column, it parses most statements twice.
The code is longer than before.

**What failed.** A domain over the wider type would keep casts by itself, but clients would not know its arrays, so it was not tried.
PostgreSQL overwrites the types that a client has declared, so the hub reads them from the Parse message. If the statement's encoding was converted, that is out of reach, and all parameters count as untyped.
A `real` that is only shown, by itself or in its row, is the same number with the digits of a `double precision`. To refuse that would fail every `SELECT *`.
The sixteenth digit of a quotient or an average can differ too, and so can whole numbers beyond 2^53 if the wider type is a float.

**Test.** `tests/e2e/hub/test_widened_columns.py`. [One definition](../one-definition-for-the-hub.md) has since replaced this check.
