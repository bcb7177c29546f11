# A frozen stream delayed the takeover

**Found by** CI, twice, under load.

**How it showed.** The working sender's WAL stream was frozen while it kept its place in the line. Commits took 3.15 s to reach the mirror, and 2.3 to 2.7 s in most runs. The promise is 3 s.

**Cause.** Three waits followed each other: 0.7 s of silence before the sender was not ready, 1 s before it gave way, and 0.5 s for its lease to end.

**Fix.** The silence counts towards the second wait, once a fit spare has heard the primary alone for 0.25 s. That condition covers a stall of the whole plant, after which either sender may hear it first. The lease is unchanged, so two senders still never transmit at once.

**Cost.** The roles now change after 1 s of silence on one stream, where it took 1.6 s.

**What failed.** The first version counted all 0.7 s. The wait begins at the last reading at which the sender was ready, so it gave way after 0.9 s.

**Test.** `ASenderWhoseStreamFreezesIsReplacedAsSoonAsOneThatLosesPower` and `AShortSilenceOrOneThatBothHearChangesNoRoles` in `src/sender/duty_test.cc`.
