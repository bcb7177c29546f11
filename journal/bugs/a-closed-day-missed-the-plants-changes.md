# A closed day missed the plant's changes

**Found by** a model-run review of the known limits.

**How it showed.** After an `UPDATE` or a `DELETE` of a closed day, SQL gave the old rows for good. A row that came for such a day was missing until midnight.

**Cause.** A step compared only a count and a sum of times, and then only added rows. A scan looked only at the days after the cut.

**Fix.** A step reads each changed day again, and a scan compares each changed day with the plant. An update that covers the plant's oldest day is a rewrite. [The design](../which-days-have-changed.md) has the costs.

**Test.** `test_changes_at_any_age_are_right_or_refused_and_need_no_decision` in `tests/e2e/lake/test_history_of_days.py`.

**What failed.** The first fix took any small removal for a correction. A model-run trial then lost rows to a retention that spares open alarms, and to a monthly purge of one kind of reading, both of which 0.6.0 had kept. In a day older than `plant_keeps_days`, nothing tells the two apart, so that day is now disputed. The seeded test of changes at any age therefore removes rows only from younger days.
