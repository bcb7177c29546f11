# A first build waited for a copy that it refused

**Found by** a model-run test of [an heir's comparison](an-heir-waited-for-a-refused-copy.md).

**It showed** as an empty mirror that stayed without a database beside a sound sibling. A receiver held a whole base copy under a key that had been revoked with `--everything`.

**Cause.** The seeder left a copy only if it could not be completed, or if another source ranked higher. A whole copy ranks first.

**Fix.** If the next frame is refused and nothing else comes for a second, it tries its other sources, if it has any. The pieces that it has are kept.

**Cost.** None. **Test.** `test_heir_beside_a_refused_copy.py`.
