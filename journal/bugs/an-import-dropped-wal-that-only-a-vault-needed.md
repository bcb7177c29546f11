# An import dropped WAL that only a vault needed

**Found by** a model-run trial of the operator's tools.

**How it showed.** After a reseed, a gap's WAL was imported at a full receiver while the vault's mirror was down. The import exited with 0, and kept 9 MB of 185.

**Cause.** An import asked only whether the mirrors were beyond its WAL.

**Fix.** If they all were so at its start, it succeeds only once somebody has read all that the receiver does not keep. It waits 30 s for each read, and then names the rest.

**Still open.** A receiver does not know which mirror has a vault. If one mirror reads the export while the vault's mirror is already beyond it, the import does not wait for the vault.

**Test.** `WalThatAllMirrorsHavePassedIsSafeOnlyOnceAVaultHasReadIt`.
