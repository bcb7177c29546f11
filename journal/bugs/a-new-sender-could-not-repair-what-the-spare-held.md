# A new sender could not repair what the spare held

**Found by** a model-run test that checked a record of clients' requests.

**How it showed.** During a cut, the spare got an empty disk and then took over. Mirrors halted at a gap, though the other sender was running and held all that WAL.

**Cause.** Only the sender that works repairs. A sender was fit once the other had sent all WAL before its own, but what is sent has not always arrived.

**Fix.** A spare's notice says how far back its unbroken WAL reaches. The sender that works gives way to a fit spare that reaches further. It does not while it sends a copy, or once its own unbroken WAL fills half of its spool.

**Cost.** One more handover when the sender with the longer history returns. The notice is full, so the length takes a field that was unused in a spare's notice. It is rounded down, by up to 64 MB at 1 GB, so two senders never hand the work back and forth. Beside a spare of 0.5.0, a sender may give way once for nothing.

**What failed.** One test demanded that a sender with an empty disk keep the work. It now demands that until the other has caught up, and that no backlog is repeated. We did not let a spare repair, since two senders could overload the link.

**Test.** `test_handover_to_a_new_sender.py`, and `DutyTest.ANewSenderGivesWayOnceToOneThatCanRepairOlderWal`.
