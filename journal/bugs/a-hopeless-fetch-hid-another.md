# A fetch that was beyond hope hid another

**Suspected from** [simulator seed 46008094](four-seeds-that-still-fail.md): a receiver that was short of room for a moment said that it had evicted WAL for which a mirror was asking. The mirror halted, and repair then closed the gap.

**Cause.** `LogNeeds` kept only the lowest fetch of each run for 2 s. If that WAL could no longer be had, no fetch counted at all.

**Fix.** It keeps all fetches of the last 2 s, up to 4,096.

**Cost.** About 100 kB for a busy historian.

**Proof.** That seed no longer takes the same path. It fails at `35ee6659`, and passes there with only this fix added. No test with real processes shows it.

**Test.** `RetentionTest.AFetchThatIsBeyondHopeHidesNoOtherFromAPassingShortage`.
