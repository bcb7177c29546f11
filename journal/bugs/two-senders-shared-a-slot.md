# Two senders shared a slot

**Found by** a model-run test of the operator's commands.

**How it showed.** While north's sender was down, `prepare` set up a second historian of the same server. Its sender moved north's slot on, and north's mirror halted at a gap.

**Cause.** Every slot was named `pgdiode`, and the check objected only while the slot was in use.

**Fix.** A historian with no key has never had a slot. So `prepare` gives it a slot of its own if `pgdiode` exists, or if another file on the machine names it. This is a fix in part: a sender whose file was written by hand, or prepared on another machine before either had started, still takes the slot that its file names.

**Cost.** A machine that is replaced with a new key gets a new slot, and `prepare` says to drop the old one. With its old key, it needs `--slot`: the first fix took such a historian for the slot's owner, and a model-run trial showed that it need not be.

**What failed.** A slot has only a name and a position, and a sender that has lost its disk must take its slot back. Three ways to mark the owner were weighed, and none was built. A second, idle slot as a label would set off plants' alerts on inactive slots. A default name for each historian would break the documented name. A tag in the low bits of the slot's position is invisible to users and is the one left to try, but the sender already gives that position a meaning.

**Test.** `test_a_new_historian_gets_no_slot_that_is_anothers` in `tests/e2e/postgres/test_pg_prepare.py`. The open part is `tests/e2e/bugs/test_slot_of_another_sender.py`.
