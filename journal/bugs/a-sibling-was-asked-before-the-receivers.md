# A sibling was asked before the receivers

**Found by** a model-run test of base copies. An emptied mirror built from its sibling in 6 of 6 starts though a signed copy was at hand, and so inherited a lost write.

**Cause.** The order of sources was worked out at the very start, from a catalog that no receiver had filled yet.

**Fix.** No source is chosen until every receiver has answered, or 3 s have passed since the start.

**Cost.** An empty mirror with a receiver down begins 3 s later.

**Test.** The test of an empty mirror's first source in `tests/e2e/bugs`.
