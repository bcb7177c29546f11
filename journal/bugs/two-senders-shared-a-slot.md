# Two senders shared a slot

**Found by** a model-run test of the operator's commands.

**How it showed.** While north's sender was down, `prepare` set up a second historian of the same server. Its sender moved north's slot on, and north's mirror halted at a gap.

**Cause.** Every slot was named `pgdiode`, and the check objected only while the slot was in use.

**Fix.** A historian with no key has never had a slot. So `prepare` gives it a slot of its own if `pgdiode` exists, or if another file on the machine names it.

That left a sender whose file was written by hand. So a sender now marks its slot as soon as it streams. A slot keeps whole segments, so the position within the segment is free: 16 bits come from the sender's first key, one says whether the sender has placed the slot, and the lowest is set, as in no record's position.
A sender refuses a slot whose mark is of no key in its file, or that its disk remembers. A slot with no mark, as one of 0.5.0, goes to the first sender that streams from it.

**Cost.** A machine that is replaced with a new key gets a new slot, and `prepare` says to drop the old one. With its old key, it needs `--slot`: the first fix took such a historian for the slot's owner, and a model-run trial showed that it need not be.
A replacement with a new key that names the old slot cannot be told from a stranger, so the operator must free the slot with one statement. One pair of keys in 65,536 has the same mark. A sender of 0.5.0 neither marks a slot nor respects a mark, and `check` does not look at marks.

**What failed.** A slot has only a name and a position, and a sender that has lost its disk must take its slot back. Three other ways to mark the owner were weighed. A second, idle slot as a label would set off plants' alerts on inactive slots. A default name for each historian would break the documented name. A mark from the historian's name would spare a replacement that statement, but would let in a second site that uses the same name.

**Test.** `test_a_new_historian_gets_no_slot_that_is_anothers` in `tests/e2e/postgres/test_pg_prepare.py`. Also `tests/e2e/plant/test_slot_of_another_sender.py`.
