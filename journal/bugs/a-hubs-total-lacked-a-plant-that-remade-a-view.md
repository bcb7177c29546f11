# A hub's total lacked a plant that remade a view

**Found by** a model-run test of an engineer's everyday work.

**It showed** while one of two plants dropped a materialized view and made it again. The fleet's sum was 1,000 for 2,000, with no warning, and `pgdiode.last_query` said only `answered`.

**Cause.** The hub read a table that a plant lacked as empty, and a column as null, from its next look on. It could not tell a plant that never had one from a plant that had just dropped it.

**Fix.** The hub remembers for 24 hours what each plant has lost, and goes on asking for it. So the query fails, or leaves the historian out with a warning, and works again the moment the view is back.
The names are kept in `known-tables.json`, since each start makes a new database. `pgdiode.last_query` has a new column for what a historian lacks.

**What was rejected.** Keeping the old definition in the plant's catalog would have kept tables on the hub that every plant had dropped.

**Cost.** After a plant drops something for good, fleet-wide queries of it fail for a day. A hub that starts with an empty `data_dir` cannot know what was lost before.
A mirror's SQL shows no trace of a dropped table, so a fix needs the mirrors to keep such a list too.

**Test.** `tests/e2e/hub/test_lost_tables.py`.
