# A tag with one reading a day was rewritten unseen

**Found by** a model's reading of the rule for a rewrite.

**It showed as** no rewrite, in a test of the rule, after an `UPDATE` of a tag that has one row in the plant's oldest day. Its dropped days would have kept the old units.

**Cause.** A key counted only if at least two of its rows had changed.

**Fix.** One is enough, if the key has no other there.

**Test.** `ShelfTest.SoIsAChangeOfAKeyThatHasOneRowADay`.
