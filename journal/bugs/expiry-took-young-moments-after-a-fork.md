# Expiry took young moments after a fork

**Found by** a model-run trial of the vault.

**How it showed.** The moments between a fork and its base copy became a gap while they were still within `keep_days`.

**Cause.** Each period was trimmed by its own snapshots, but those moments start from the earlier period's.

**Fix.** Expiry finds those snapshots as a restore does, and keeps them with the WAL that leads on, until a later period has an old and fit snapshot.

**Test.** `ExpiryKeepsTheSnapshotFromWhichTheMomentsAfterAForkAreRestored`.
