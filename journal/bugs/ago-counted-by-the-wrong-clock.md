# "Ago" counted by the wrong clock

**Found by** a model-run test of what the code assumes of other software.

**It showed** on a plant whose clock was 40 s behind. 35 s after a `DELETE`, a restore of `45 seconds ago` lacked the rows.

**Cause.** The time was counted back from this machine's clock, and looked up by the plant's.

**Fix.** The command asks the receivers for the plant's clock. If they have no beacon, it goes by the accepted offset. A difference that nobody has accepted may be a delay, so it is refused.

**Cost.** "Ago" needs `--config` and a receiver that answers, and takes 0.1 s more.

**Tests.** `tests/e2e/past/test_times_with_two_meanings.py`.
