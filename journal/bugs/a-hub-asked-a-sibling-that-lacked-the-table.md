# A hub asked a sibling that lacked the table

**Found by** a model-run trial of history.

**How it showed.** Both mirrors kept one table, and only the first kept another. Seven of 16 sessions got 400 rows for 640.

**Cause.** A session knew only the kept tables of the mirrors that it had happened to ask.

**Fix.** Each mirror notes the tables that its siblings keep, and refuses those that it lacks, so the hub asks the sibling. A survey by the hub would have left routes and direct sessions short.

**Test.** `ASiblingsTablesAreForgottenOnlyOnceAllHaveAnswered`, and `test_a_new_history_answers_for_earlier_times_only_once_its_siblings_have` in `tests/e2e/lake/test_history_of_days.py`.
