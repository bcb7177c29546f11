# A historian that was held back crossed anyway

**Found by** a model-run test of the operator's commands.

**How it showed.** South was prepared with `--no-start`. Preparing north reloaded the sender, and south's rows crossed.

**Cause.** The option only left out `systemctl`. The file was already where the service reads it.

**Fix.** The file is named `NAME.toml.held` until the command is repeated for that historian without the option.

**Cost.** Starting the service by hand no longer takes it up.

**Test.** `test_no_sender_takes_up_a_historian_that_is_held_back` in `tests/e2e/postgres/test_pg_prepare.py`.
