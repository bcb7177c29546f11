# A wider column changed another plant's answers

**Found by** a model-run test of an engineer's everyday work.

**It showed** once south had changed a column from `real` to `double precision`. On a hub, `value IN (0.1, 99.9)` then counted 0 of north's 500 rows.

**Cause.** The wider type holds all values, but has other operators and reads constants otherwise. An integer that became `numeric` was divided otherwise too.

**Fix.** Before it plans a query, the hub refuses what the wider type would change: a constant that a `real` would round, a cast of a `real` to `numeric`, and a division of integers.
To leave the column out would have failed every query of it while plants are upgraded one by one. To convert by text would have put `IN` right and `value > 99.9` wrong.

**Cost.** Those queries fail with 42804, even if they ask only plants with the wider type.
A `real` is still written and summed as a `double precision`, and a parameter without a type is taken as one. A first version also refused casts to text, but that failed `to_jsonb()` of any whole row.

**Test.** `tests/e2e/hub/test_types_that_a_plant_changes.py`.
