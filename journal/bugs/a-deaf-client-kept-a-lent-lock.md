# A client that had stopped reading kept a lent lock

**Found by** a model-run test of [lent locks](a-lock-outlasts-the-link.md). No release had it. Once the link was back, a live mirror's replay stood for as long as that client stayed.

**Cause.** Replay is sent no WAL while it takes its locks back, and with nothing owed it counted as content. So no reader ever overstayed.

**Fix.** Replay that waits for a reader is never content. That alone did not cure it: replay takes the locks inside its wait for WAL, and went on reporting that wait. The mirror now goes by the state of the loan.

**Cost.** None. **Test.** `test_lent_lock_and_a_deaf_client.py`.
