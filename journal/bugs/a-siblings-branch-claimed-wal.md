# A sibling's branch could claim WAL that nobody had checked

**Found by** the fuzzer `mirror_branch`, within two minutes.

**How it showed.** A branch parsed, and then every `Follower::Maintain` failed. Its tip lay in a segment whose start no leg covered.

**Cause.** The product was wrong. A sibling sends an offshoot, whose tip is a segment's start with no frame yet. But any tip was taken, with its digest, on the sibling's word.

**Fix.** A sibling's branch that is no offshoot is refused, like any other bad copy. Every release has sent only offshoots, so it costs nothing.
The fuzzer now enters as a sibling does. It still follows a refused branch, which may then be reported but must crash nothing.
Random edits then found that a leg which ends inside a frame aborted the mirror. That is now an error.

**Tests.** `ASiblingsBranchIsTakenOnlyIfItClaimsNoWalOfItsOwn` and `ALegThatEndsInsideAFrameIsAnError` in `follower_test.cc`.
