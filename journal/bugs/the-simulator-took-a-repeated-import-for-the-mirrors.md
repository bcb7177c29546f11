# The simulator took a repeated import for the mirror's own

**Found by** simulator seed 543000098, which reported a needless halt.

**Cause.** The plant was restored to before the mirror's base copy, and repeated an import byte for byte. With no commit near the mirror's tip, that tip fitted both histories, and the checker chose the newer.
The mirror's copy was of the older one, so its halt on a fork was right.

**Fix.** The checker looks for a mirror's tip only in the histories that have its base copy. The product is unchanged.

**Test.** `PinnedScenarioTest.TheCheckerTellsAMirrorsHistoryByItsCopyWhereAnImportWasRepeated`.
