# A full receiver evicted a new base copy after an import

**Found by** a model-run test of the operator's tools. After an import that was shorter than the gap, `resend --copy` and `reseed` did not end the halt. [The fix for a moving gap](an-import-moves-the-gap.md) caused this.

**Cause.** For 10 minutes, all WAL after the import outranked every copy, whether or not a mirror could reach it.

**Fix.** That rank counts only where room is made for the import itself. Otherwise the usual order holds, in which WAL that a mirror can read already outranks copies.

**What failed.** With that alone the test still failed once in two runs. A halted mirror has replayed less than it has received, so its statement lay in the import,
and all later WAL counted as needed. A position that leads only to the hole at which the import's readers wait no longer counts.

**Tests.** `test_copy_after_an_import.py`, `RetentionTest.AMirrorThatAnImportLeftAtAGapCrowdsOutNoCopy`.
