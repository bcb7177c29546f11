# The memory limit changed a time zone

**Found by** a model-run trial of [the fix for libraries](the-memory-limit-misled-libxml2.md).

**How it showed.** A reader at `reader_memory_mb` got a time in `EST5EDT` that was an hour out, with no error.

**Cause.** PostgreSQL takes a failed allocation in `tzload()` for a missing file, reads the name as a rule, and keeps that for the session. A failure in the server counted only if an error followed.

**Fix.** Each failed allocation of up to 1 MB must be followed by an error 53200. Otherwise the session ends before another statement succeeds. Hubs have the same code.

**Cost.** A reader also loses its session where PostgreSQL gives the failure another SQLSTATE.

**What failed.** Two ideas were dropped. Counting every failure would end sessions whose memory context got a smaller block at its second try. Knowing `tzload()` by its address fails if a build inlines it, and covers no other caller.

**Test.** `tests/e2e/settings/test_zones_at_the_memory_limit.py`.
