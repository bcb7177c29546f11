# A spare forgot what copies were owed

**Found by** a model-run test of the link. A first copy that was lost before a takeover was not repeated. An ordered copy never came if its sender crashed and returned as the spare. After a takeover, lost WAL cost a whole copy in place of a patch.

**Cause.** `Duty::Follow` took the other sender's word that no copy was owed, and blanked what it knew of copies.

**Fix.** A spare keeps the time at which a copy was needed, so it repeats the other's copy as it would one of its own that had left the spool. The ledger keeps an order, and the spare asks until the other has sent a later copy. A sender that does not know the database's size chooses between patch and whole copy by the backup's own estimate.

**Cost.** A takeover can be followed by repeats of a copy. The ledger has one more field while an order stands.

**Fixed later.** A notice does not say whether a copy was a patch, so the other's patch met an order. Now only a copy that the other sent after it heard of the order counts, which can cost one copy too many. And the repeat of a partner's copy that is over a day old waits for the copy hours. `duty_test.cc` and `copy_schedule_test.cc` show both.

**Still open.** The repeat comes when the copy is ten minutes old or more. Meanwhile its sender [repairs it at 1% of the link](../spare-sender.md#a-spare-that-repairs). We first repeated it at the takeover, and took that out: a sound takeover must not begin a copy at once, and the plant cannot tell the two apart.

**Tests.** `test_copies_that_are_owed.py`, `test_patch_from_a_spare.py`.
