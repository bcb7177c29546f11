# One answer starved a hub's other logins

**Found by** a model-run test of the hub.

**How it showed.** One historian sent a million `json` rows. Another, whose mirror answered a login 0.5 s late, "cannot be reached".

**Cause.** The hub read one mirror for as long as rows came, while the 10 s of the other logins ran out.

**Fix.** Each mirror is read for about 10 ms at a time.

**Cost.** One more `poll()` for each turn.

**What failed.** Nothing.

**Test.** `test_a_large_answer_does_not_make_another_historian_unreachable` in `tests/e2e/hub/test_large_queries.py`.
