# The downtime before a fork had the backup's rows

**Found by** a model-run trial of the vault.

**How it showed.** After a plant was restored from a backup, its last second and its downtime were restored with the backup's rows.

**Cause.** The new period began with a commit from before the backup, and so claimed all the time since.

**Fix.** A period has no time between its last commit before an earlier period's end and its first commit or beacon after it. Comparing the two periods' WAL was rejected, since the backup can be older than all that the earlier one still has. A receipt keeps that end after expiry. `AbandonedRuns` writes the same receipt when abandoned WAL comes that has no period.
The cost is that a restored plant's idle time before its first beacon in the vault is refused.

**Test.** `RestoredPlantTest`.
