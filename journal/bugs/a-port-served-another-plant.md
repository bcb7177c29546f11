# A port served another plant

**Found by** a model-run test of the operator's commands.

**How it showed.** After a historian's table was deleted, `site add` gave its number to the next. Two numbers could also be swapped. Readers then got another plant's rows as `live`.

**Cause.** Only today's file said whose a number was.

**Fix.** Each machine remembers whose each number and each address for readers is, and `site add` takes a number that none has had. A historian that was not retired cannot vanish.

**Cost.** Reusing a number takes `--force`.

**What failed.** For a while the swap seemed fixed, but it failed only because the ports were in use.

**Test.** The first two in `tests/e2e/sites/test_commands_that_accept_too_much.py`, and `applied_record_test.cc`.
