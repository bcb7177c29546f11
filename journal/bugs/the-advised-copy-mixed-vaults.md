# The advised copy mixed vaults

**Found by** a model-run test of upgrades and backups.

**How it showed.** After a mirror returned with an old disk, the copy lacked later moments, and `verify` passed it. In a site, a new vault was copied into the copy of a lost one. After a vault was put back, `sha256sum --check` failed sound files.

**Cause.** A vault that goes back writes other WAL under names that the copy has, and `rsync --ignore-existing` skips those. The copy was named for the vault's first entry, which in a site never changes. The list of sums only grows.

**Fix.** The manual's commands take the first directory in which no file differs from the vault's. A new vault has another `vault.lock`. The check of sums accepts any sum that the mirror listed for a name. `verify` and the scrub fault a WAL file that does not continue the one before.

**Cost.** A whole new copy after such an event. Operators must replace their commands.

**Limits and rejected ideas.** Unique names would not do: the copy would hold two overlapping chains. Nor can a mirror always tell that its disk is old.

**Test.** `tests/e2e/past/test_vault_that_went_back.py` and `tests/e2e/sites/test_copy_of_a_sites_vault.py`.
