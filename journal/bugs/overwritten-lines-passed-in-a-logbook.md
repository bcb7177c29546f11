# Overwritten lines passed in a logbook

**Found by** a model-run test of the vault and its evidence.

**How it showed.** With all lines but the first replaced by dashes, `pgdiode logbook` exited with 0.

**Cause.** Any line that was no entry counted as torn by a crash.

**Fix.** A line for which no later entry vouches counts as torn only if it is the start of an entry, or zeros.

**Cost.** None.

**Limits and rejected ideas.** Allowing only one torn line would fail a sound logbook after two crashes. Lines that are cut off the end still show only by the last hash.

**Test.** `tests/e2e/past/test_evidence_that_passes.py`.
