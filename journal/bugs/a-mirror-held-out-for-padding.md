# A mirror held out for padding that a dead run never sent

**Found by** reading the code, and noted in [what `live` means](../what-live-means.md). It was never seen on real processes.

**How it showed.** In a unit test. A run ends in the padding after a switch of segments, and the mirror restarts there. It refuses every other run, and so halts at a gap.

**Cause.** A standby is given a switch once 8 MB of its padding have come. `minRecoveryPoint` can then be the segment's end, which is beyond the tip. The mirror
took that for WAL that its spool had lost, which only the run on record may bring back.

**Fix.** It reads the tip's segment from its own spool. If the tip is in the padding after a switch, the files hold nothing beyond it. If that cannot be read, it still assumes the worst.

**Cost.** One segment is read, only at a start whose files are ahead of the tip.

**Left.** A spool that has rotted where no receiver has that run any more still costs a rebuild. Nothing else holds that WAL.

**Test.** `AnyRunMayBringThePaddingAfterASwitchThatTheStandbyHasReplayed` in `follower_test.cc`.
