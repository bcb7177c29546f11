# An interrupted first packing left a hole

**Found by** a model-run trial of history.

**How it showed.** A mirror was killed in its first packing, and stayed down while the plant dropped three more days. Those had no rows and no dispute.

**Cause.** While the list had no step, the packing took the vault's newest moment again.

**Fix.** It goes on at the moment of its first listed slice. If the vault has lost that, it disputes the days that the plant may have dropped since. An upgrade disputes such holes of 0.6.0.

**Test.** `AFirstStepThatWasInterruptedGoesOnAtItsMoment` and `AnUpgradeDisputesHolesAndTakesTheNoteIn`.
