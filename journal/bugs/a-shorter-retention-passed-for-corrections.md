# A shorter retention passed for corrections

**Found by** a model-run review of the known limits.

**How it showed.** A plant that kept a few tags for three days lost them from history, with no warning.

**Cause.** Each day was judged alone, and any removal of up to 1% was a correction.

**Fix.** A file of removed rows has its day's age. A removal that recurs at one age is disputed, and the earlier ones are brought back. An upgrade does the same for the days from which 0.6.0 let all of a key's rows go.

**Test.** `ARemovalThatRecursAtOneAgeIsDisputedHoweverSmall`, `AShorterRetentionOfOneTagIsDisputedTheSecondTime` and `AnUpgradeBringsBackAShorterRetentionThatPassedForCorrections`.
