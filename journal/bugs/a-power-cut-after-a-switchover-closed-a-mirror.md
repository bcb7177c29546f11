# A power cut after a switchover closed a mirror for good

**Found by** a model-run trial that recorded clients' requests under faults.

**How it showed.** The standby died of "PANIC: invalid lp" at every start. The mirror asked no sibling, and blamed its disk.

**Cause.** A torn page was made blank if any later record gave it whole. After a promotion, records without an image can come first, and replay applied them to the blank page. No repeated panic counted as damage unless its words were on a list.

**Fix.** `Manifest::CanRebuild()` goes by the first record that really follows. Any other torn page is damage, which a sibling repairs. Replay tells the mirror which record it died of, and the second death there is damage of that record's page. See [the decision](../pages-that-replay-needs.md).

**Test.** `ATornPageIsLeftToReplayOnlyIfItsFirstRecordGivesItWhole`, `ABlankPageCountsAsTornOnEitherSide` and `test_pg_missing_images.py`.
