# `verify` misjudged vaults

**Found by** a model-run test of the vault and its evidence.

**How it showed.** It faulted a sound copy that was made just after a snapshot. It passed a vault without its last WAL file, without a period, or with a gap. It printed a key's 32-bit id, where auditors must compare the fingerprint.

**Cause.** A snapshot was published while its WAL was in a `.part` file. Nothing said where the WAL ends, and each period was verified alone.

**Fix.** The WAL file is finished before a snapshot is published. A receipt names the last finished file. `verify` reports a `GAP` between periods, and prints fingerprints.

**Cost.** One more WAL file for each snapshot. A vault with a gap exits with 1 until that has expired, as a spool does.

**Limits and rejected ideas.** A copy that lacks its first or last period whole looks like a later or an earlier copy. Only the times that `verify` lists show that.

**Test.** `tests/e2e/past/test_evidence_that_passes.py`, `tests/e2e/past/test_vaults_that_seem_sound.py` and `tests/e2e/past/test_what_a_vault_loses.py`.
