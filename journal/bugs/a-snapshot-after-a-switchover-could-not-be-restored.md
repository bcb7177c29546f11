# A snapshot after a switchover could not be restored

**Found by** a model-run trial that recorded clients' requests under faults.

**How it showed.** Each restore from that snapshot died of "PANIC: invalid lp", and history stopped there.

**Cause.** A queue's page was empty in the parent, and empty again after the snapshot's start. The digest leaves out the LSN, so the snapshot took over the parent's page. Replay applied the `DELETE`, which had no image, to that page again.

**Fix.** A table's page is taken over only if its LSN is not after the snapshot's start. That needs no image at all.

**Test.** `APageThatHasChangedSinceTheStartKeepsItsOwnLsn`.
