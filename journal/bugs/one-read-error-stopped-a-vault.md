# One read error stopped a vault

**Found by** a model-run trial of the vault.

**How it showed.** One old WAL file that gave `EIO` failed every restore. After a restart, the vault stored nothing.

**Cause.** Only a failed seal counted as damage, and any other error ended the survey of the period.

**Fix.** A read error is damage too, under a code of its own. It may pass, so the writer never cuts a file or moves its end for it. If the last file stays unreadable for 10 s, a new period begins.

**Test.** `AFileThatCannotBeReadCostsOnlyTheMomentsThatNeedIt`, and `test_vault_goes_on.py`.
