# A start followed a clone past its proof

**Found by** simulator seed 43001624, with `--clones 100`.

**It showed** as a new database, built from a sibling, that took a megabyte of a clone's WAL just after an operator had named the real plant. The sibling had used the start of the clone's run, which the plant had too, to fill a hole.
A mirror that restarts at such a place takes the same path.

**Cause.** A database that starts keeps to its last run as far as readers may have seen that. Until the receivers have said how far, `Recorder` fetched that run as far as a lost tail can reach.
That went round `Holdings::Limit`, which follows a run that was taken on proof only as far as the proof.

**Wrong guess.** That the sibling's branch had lost its `proven_until` on the way. It had not.

**Fix.** Until the receivers have been heard, a start that would change runs fetches nothing. Then it keeps to its run as far as they say that it was shown.

**Cost.** Up to a second at such a start, if a receiver is silent.

**Test.** `RecorderTest.AStartThatWouldChangeRunsFetchesNothingUntilTheReceiversHaveBeenHeard`. It was not shown on real processes.
The seed is pinned too. But by release 0.6.0 it passed without the fix, as it did with each of 76 other patterns of loss.
