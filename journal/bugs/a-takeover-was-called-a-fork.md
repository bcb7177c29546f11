# A takeover was called a fork

**Found by** a model-run test that cut the power of the working sender and the synchronous standby together. Mirrors halted in 4 of 6 takeovers, and advised a reseed.

**Cause.** A beacon gives the end of the WAL that its sender has seen confirmed, and the spare's word was older than the other's last frame.
The mirror dated that word by the beacon, and not by the primary's answer, which can be 2 s older.

**Fix.** Only a word that the primary gave after the mirror's last frame proves a fork or a gap. The change is in the mirror, so it holds for a 0.3.0 sender too.
A real halt comes later by the age of that word, usually 0.2 s.

**Tests.** `test_a_takeover_is_not_called_a_fork`, and `AWordThatThePrimaryGaveBeforeTheLastFrameProvesNoFork`.
