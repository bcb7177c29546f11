# The vault gave up WAL that was being repaired

**Found by** a model-run test that recorded clients' requests under faults.

**How it showed.** A vault's mirror and its receiver lost their disks together. The receiver had all the WAL again after 14 s, but the vault lacked 37 s for good.

**Cause.** The recorder began a new period after 3 s, and never asked what the sender still held.

**Fix.** It waits while the sender can bring a receiver more of that WAL, by the rule that keeps a mirror from halting. It also waits while no sender is heard. The log and the logbook name any WAL that it gives up.

**Cost.** While it waits it stores no later WAL, and the status warns.

**Limits and rejected ideas.** A longer fixed wait would still lose to a slow repair. A silent receiver beside one that answers is still waited for only ten minutes, since it may never return.

**Test.** `tests/e2e/past/test_what_a_vault_loses.py`.
