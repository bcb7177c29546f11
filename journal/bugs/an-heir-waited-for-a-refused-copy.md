# An heir waited for a copy that it refused

**Found by** a model-run test of the fix that compares a database from a sibling with the plant's copy before it opens.

**It showed** as a sound mirror that stayed closed. An operator had revoked a key with `--everything` while a receiver still held a base copy under it.

**Cause.** The comparison waited for as long as a receiver had the copy's next frame, though the mirror refused that frame each time.

**Fix.** A copy whose next frame is refused, and of which nothing else comes for a second, is of no use for a comparison.

**Left.** A first build may wait in the same way before it asks a sibling. That was [fixed later](a-first-build-waited-for-a-refused-copy.md).

**Cost.** None. **Test.** `test_heir_beside_a_refused_copy.py`.
