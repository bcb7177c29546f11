# A spare's fork was called a gap

**Found by** a model-run test of recent fixes.

**How it showed.** A spare missed the last commit before a failover that lost rows, and then found the fork. The mirror halted at a gap, and advised an export.

**Cause.** [A fix](a-gap-was-called-an-earlier-fork.md) ignored a fork if the run that was left ended before the mirror's own. The spare's run did.

**Fix.** It is ignored only if it also lies before all WAL of the mirror's branch.

**Cost.** If the spare has been away since before that WAL, the halt is still called a gap. Neither is passed without an order.

**What failed.** Nothing.

**Test.** `test_fork_found_by_a_spare.py`.
