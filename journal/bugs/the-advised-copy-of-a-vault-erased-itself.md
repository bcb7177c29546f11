# The advised copy of a vault erased itself

**Found by** a model-run test of what the code assumes of other programs. After the vault's disk was lost, the manual's `rsync --delete` emptied the only copy, and the mirror gave no warning.

**Cause.** To rsync a loss looks like expiry, and to the mirror a lost vault looked like a new one.

**Fix.** The command deletes and overwrites nothing. Dropping `--delete` alone would mix two vaults in one directory, which then does not open, so the directory is named after the vault's first period and the month.
The mirror keeps its last period's name in its `data_dir`, and warns while the vault lacks that.

**Cost.** A whole copy each month, and the operator removes the old ones. If the `data_dir` is lost with the vault, nothing warns.

**Test.** `test_backups_by_the_manual.py`, which runs the manual's command.
