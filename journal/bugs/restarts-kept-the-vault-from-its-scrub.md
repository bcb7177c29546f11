# Restarts kept the vault from its scrub

**Found by** a model-run test of restores.

**How it showed.** A mirror that restarted more often than `scrub_hours` never found a damaged file in its vault.

**Cause.** The scrub slept a whole period after each start, and saved no progress.

**Fix.** Its clock, place and findings are kept in `vault.scrub` in the `data_dir`.

**Cost.** One small file. An existing vault is scrubbed at the upgrade.

**Limits and rejected ideas.** The clock alone would not do, since a pass may take a week.

**Test.** `tests/e2e/past/test_what_a_vault_loses.py`.
