# A sender on a hung disk said `live`

**Found by** a model-run test that stalled the sender's disk. Nothing was shipped, the sender had no trouble, and mirrors blamed the primary.

**Cause.** Only an error made trouble, and a call that never returns gives none. The sender's status also ignored the age of the primary's word, by which every other node judges it.

**Fix.** The sender judges its own beacon by the same rule. It saves its ledger five times a second, so a round of that which has lasted 5 s is the trouble
"the sender's disk has not answered". That crosses in beacons, and makes a sender unfit even if only its syncs hang.

**Tests.** `test_a_sender_whose_disk_hangs_does_not_say_that_all_is_well` and `test_a_sender_whose_disk_hangs_names_it_and_gives_way`.
