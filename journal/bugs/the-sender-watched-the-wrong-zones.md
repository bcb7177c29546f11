# The sender watched zone files that the plant does not read

**Found by** a model-run test of the fix in an-update-of-zones-crossed-late.md. The plant had files of its own, as in a container, and the sender reached
it over loopback on a machine that has PostgreSQL too. 25 s after an update of the plant's zones, the mirror was `live` with the old rules for today.

**Cause.** The sender guesses the directory of the zones. If that had any file, it skipped the signs that come through SQL, and only the round of 100 s was left.

**Fix.** It always asks for the nearest years through SQL. A file's digest is mixed into that sign, so a guess can only bring a change forward.

**Not done.** Skipping the query when the directory comes through `/proc/PID/root`. That proves the root, but not which directory the build reads,
and the shipped service may not look there anyway.

**Cost.** A sender on the plant's machine now takes the plant 0.11 s of one core every 5 s, as one elsewhere did, and asks for all zones once in 388 days.
That figure is from the earlier entry and was not measured again.

**Open.** Where the sender cannot see the files, a change to distant years alone still takes up to 100 s. The earlier entry says why.

**Test.** `test_zones_in_a_container.py`.
