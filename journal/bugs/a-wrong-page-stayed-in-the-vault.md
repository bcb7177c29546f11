# A wrong page stayed in the vault

**Found by** a model-run test of restores.

**How it showed.** A page rotted under a right checksum and entered a snapshot. Siblings outvoted it and the mirror was rebuilt, but restores still gave a sum of 1064 for 1000.

**Cause.** No later finding reached the vault.

**Fix.** When the standby withholds a page, each snapshot that holds those bytes is marked. It then counts as unproven for restores, new snapshots and expiry.

**Cost.** Such moments replay from an earlier snapshot, and are refused if there is none. A period can have a `doubts` directory, which 0.5.0 ignores.

**Limits and rejected ideas.** Marking every snapshot that has the page was rejected: rot in a cold page would discard weeks of sound ones. So with `full_page_writes` off, an earlier form of the wrong page is found only by a drill. A copy of the vault lacks the marks until it is copied again.

**Test.** `tests/e2e/past/test_what_a_vault_loses.py`.
