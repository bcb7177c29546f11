# Repair kept the old payload size

**Found by** a model-run test of the link.

**It showed** as a mirror that stayed `repairing` after `link.max_payload_bytes` was lowered for a small MTU.

**Cause.** Each old segment was repaired in its own symbol size, which the link dropped.

**Fix.** At a start, such WAL is signed again in smaller symbols, and such a base copy is owed again. That start takes as long as
rewriting the spool. A frame that would pass 255 symbols cannot be split, so its segment is kept for export and is no longer
offered, and a mirror that lacks it halts.

**Tests.** `SenderTest.AfterThePayloadIsLoweredOldWalIsRepairedInSmallerPacketsAndTheCopyIsOwed`,
`tests/e2e/shipping/test_repair_turns.py`.
