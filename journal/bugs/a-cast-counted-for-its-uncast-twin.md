# A cast counted for its uncast twin

**Found by** a model-run test of the hub's latest fixes.

**How it showed.** `n` was an integer on one plant and `numeric` on another. `SELECT n::numeric / 10, count(*) OVER (PARTITION BY n / 10)` gave 1 for the plant's 9.

**Cause.** By the hub's types both expressions are the same, so the parser kept only the first. The hub never checked the second.

**Fix.** The hub finds the keys that the parser has merged with another expression. A cast counts only if both have it, so this query fails with 42804.

**Cost.** A hub with a widened column walks a query's text once more.

**What failed.** Dropping only the marks of needless casts was rejected, since `n / 10::numeric` is merged with `n / 10` too.

**Test.** None is left, since [one definition](../one-definition-for-the-hub.md) has replaced this check.
