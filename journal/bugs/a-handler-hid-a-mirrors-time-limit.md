# A handler hid a mirror's own time limit

**Found by** a model-run trial of [the fix for handlers](a-handler-hid-a-mirrors-error.md).

**How it showed.** With `lock_timeout` in a mirror's `postgres.settings`, a function gave its fallback of 0 where the plant would have waited and given 1,000. `statement_timeout` did the same.

**Cause.** Neither error counted as a refusal, since a reader's own limit gives the same one.

**Fix.** Such an error is a refusal if its timer ran for as long as the machine's configuration says. Hubs have the same code.

**Cost.** A reader who sets the very limit that the mirror has cannot catch it either.

**What failed.** Going by where the setting's present value came from was the first idea. A function can set `statement_timeout` after the timer has begun.

**Test.** `tests/e2e/serving/test_time_limits_in_a_handler.py`.
