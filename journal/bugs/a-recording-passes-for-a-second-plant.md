# A recording of the fibre passes for a second plant (K23, open)

**Found by** reading the design, and then shown by a model-run test of history.

**It shows** as `stale: two_plants` on every node, raised by somebody with no key. He plays a recording of a clone that the nodes never heard, or of a sender whose clock ran ahead.

**Why no fix is possible.** A receiver can send nothing to the plant, so it can ask for no proof that a packet is new. All it has is the packets and when they come.
A recording that is played at its own pace gives the same packets, at the same times, as that clone would if it were running now with its clock set accordingly.
So any rule treats the two alike. What can be proven old is ignored already: the plant's own past, and whatever is behind by the very clock that the plant reads.

| Rule for the rest | Result |
|---|---|
| Ignore a run whose clock is wrong | A clone with a right clock is followed as `live` beside an original with a wrong one. The first rule in [two plants](../two-plants.md) did that, in seed 532038. It does not help against a clock that ran ahead |
| Ignore a newcomer beside a run that is vouched for | A clone that was heard alone for 2 s is never found out |
| End the alarm when the second run falls silent | A clone that was followed and then stopped leaves its rows as `live` |

Each trades a false alarm for a wrong answer. No code was changed. Mirrors that are on the plant's run go on following it, and `name-plant` bars the recording.

**Test.** `test_a_recording_of_a_clone_whose_clock_ran_ahead_is_not_a_second_plant`, marked `open_bug`.
