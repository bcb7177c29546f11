# A small step of the clock hid commits

**Found by** a model-run test of restores.

**It showed** after the plant's clock was set back by 0.9 s. A time just after a commit was restored without it.

**Cause.** A step of under 1 s was taken for commits out of order, and the search stopped at the first later commit.

**Fix.** The search looks 1 s further. An earlier commit time alone proves nothing, since a session can stall between reading the clock and writing its commit.
But if that transaction wrote another record after the later commit, the clock went back. The time is then refused as ambiguous, with both positions.

**Cost.** A restore reads about 1 s more of WAL. A step that no transaction proves in this way still goes unseen, and the time then means its first occurrence.

**Tests.** `tests/e2e/past/test_times_with_two_meanings.py`, which also restores moments between commits that are merely out of order.
