# The proof took a mirror past a gap

**Found by** a model-run test of the changes that let patches prove pages and halted mirrors compare theirs, which caused it.

**It showed** in two ways, each with no order from an operator. A mirror that was outvoted at a gap restarted while its receiver was down, gave its database up, and built one from beyond the gap.
A lone mirror that a patch had contradicted had no whole copy to build from, so its reseed waited, and took the copy that followed the next gap.

**Cause.** The proof held back only while the state was `halted`, and a start learns of a gap only from a receiver. And it took for granted that a whole copy was at hand.

**Fix.** It gives a database up only while the mirror is `live`, or cannot answer because of the page. A lone mirror also needs a whole copy with no gap between that and its database. Otherwise the page stays withheld.

The first version asked that the newest copy be no patch. That would have left a mirror uncured that an older copy could mend.

**Left.** A later model-run test showed that any `unanswerable` counts as "no gap ahead" (`test_unanswerable_at_a_gap.py`). [One rule](a-new-database-passed-a-gap-unasked.md) now covers that.

**Cost.** A mirror that is behind, such as an audit mirror, withholds the page until it is `live`. A lone one may need `pgdiode resend --copy`.

**Test.** `test_outvoted_at_a_gap.py`.

**Two races in the tests of proofs** each failed one run of CI. A mirror answered rightly before it was rebuilt, probably because a late hint on the plant had sent the page's image. `harm` now has the plant set those hints first.
And a standby ended during the `CHECKPOINT` of `settle`, as the plant's copy outvoted its mirror. `settle` now accepts that of a mirror that the test has harmed, if a verdict of damage explains it.
