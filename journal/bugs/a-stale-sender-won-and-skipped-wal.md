# After a switchover the stale sender won, and skipped WAL that the spare held

**Found by** a model-run storm of faults, with a checker of what clients saw.

**It showed** as mirrors that halted on a gap for as long as both senders ran. The one that had been away for longer had started first.

**Cause.** The line was by arrival alone, and the spare counted the gap as sent once the other had passed it.

**Fix.** A sender ranks itself as unable, unfit or fit, and gives way to a higher rank. One whose log begins after a break, or at a slot that no sender
has placed, keeps that position in its ledger until the other has reached it. Meanwhile nothing that it says counts as sent, and it is unfit beside one that stands before it.
An empty disk with a placed slot is no skip, or a spare that had been away would win and repeat days of WAL.

The notice fills `application_name`, and a 0.3.0 sender must still see it during an upgrade, or both would work. So the new fields share its last four bytes.
A 0.3.0 spare that takes over from a later sender puts off the next base copy that would merely pay.

**Cost.** If the current sender returns only after mirrors were reseeded, and the plant still has its WAL, that WAL is sent first.
On a quiet plant the stale one stays unready until the next WAL segment, since its log begins there and a takeover would leave a gap.

**Tests.** `test_the_sender_that_holds_the_wal_gets_the_work_after_a_switchover`, and `duty_test.cc`.
