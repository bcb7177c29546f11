# A halted vault ignored a new cluster

**Found by** a model-run trial of the operator's tools.

**How it showed.** After `pg_upgrade`, the vault of a halted mirror stored nothing, and the status had no warning.

**Cause.** A beacon of another cluster was taken for a sender that is not heard, so the vault waited for more of the old cluster's WAL.

**Fix.** Positions are compared only within the period's own cluster. Whatever the cause, the mirror warns once the receivers have held later WAL for 10 s while the vault stored none, and `past.behind_seconds` counts that time.

**Test.** `test_vault_goes_on.py`.
