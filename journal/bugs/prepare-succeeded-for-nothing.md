# `prepare` succeeded for nothing

**Found by** a model-run test of the operator's commands.

**How it showed.** With `PGPORT` set, the sender never found the primary. A `--hub-role` that was a group already gave the hub nothing. A schema stayed closed, unmentioned, because one table had brought a grant along.

**Cause.** The check used the shell's variables, and nothing looked at what the SQL had passed over.

**Fix.** The variables that find and verify the server go into the sender's file, and the checks run with none. A hub's role must be a reader with `LOGIN`. Each database and schema that stays closed is named.

**Cost.** None.

**What failed.** Opening such a schema was tried earlier, and [opened tables that the plant had closed](a-second-prepare-undid-a-revoke.md).

**Test.** `test_a_sender_that_was_prepared_with_pgport_streams` in `tests/e2e/sites/test_commands_that_accept_too_much.py`, and `test_a_schema_that_stays_closed_is_named` and the next in `tests/e2e/postgres/test_pg_prepare.py`.
