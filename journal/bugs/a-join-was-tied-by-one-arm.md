# A join was tied by one arm of a condition

**Found by** model-run trials of the hub and of everyday work.

**How it showed.** A dashboard's filter, `$1 IS NULL OR (r.historian = $1 AND t.historian = $1)`, let a join pair one site's readings with another's tags when no site was chosen. The total was 660 for 30.
A recursive walk of an asset tree added one site's load to another's, and `tag IN (SELECT unnest(array_agg(id)) FROM tags)` passed for a total of the fleet. None was refused.

**Cause.** The check looked for any mention of both historians, wherever it stood. It excused an arm of `OR` that used no table, gave a recursive query's use of itself no origin, and took every aggregate for a total.

**Fix.** The check now proves a tie. Under `OR` or `CASE`, every arm that can hold must tie the same origins. `NOT` is pushed down, and any other wrapper, such as `COALESCE`, ties nothing that is within it.
The condition of an outer join or a subquery cannot tie two tables whose rows it does not remove. A recursive arm is read with the rows of the arms before it, and again until it brings nothing new.
Only `min`, `max`, `mode` and aggregates that give a number, a time or a truth are totals.

**Cost.** `t.historian = r.historian OR t.historian = 'north'` was accepted, and is now refused. It does mix historians.

**Wrong guess.** We first meant to work a parameter's value into the check, so that the filter would pass while a site is chosen. But PostgreSQL tries a generic plan at the sixth run, so a prepared statement would have begun to fail then.

**Test.** `tests/e2e/hub/test_mixed_joins.py`.
