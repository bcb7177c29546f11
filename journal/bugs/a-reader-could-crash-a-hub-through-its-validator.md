# A reader could crash a hub through its validator

**Found by** a model-run test of the hub's answers.

**It showed** as the end of every session, after `SELECT pgdiode.validator('{user}', 'pg_user_mapping'::regclass)`.

**Cause.** The function read the value of an option that had none, and PostgreSQL lets everybody call a new function.

**Fix.** Such an option is an error, and readers may call only the C functions that their queries need. It costs nothing.

**Test.** `test_a_reader_cannot_call_the_wrappers_own_functions` in `tests/e2e/hub/test_plans.py`.
