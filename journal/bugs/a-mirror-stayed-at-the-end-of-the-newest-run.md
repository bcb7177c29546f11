# A mirror stayed at the end of the newest run

**Found by** a model-run test of the link.

**It showed** when a sender with an empty disk shipped again from the slot, and the fibre was cut. A mirror that was behind stopped where that run ended, though its receiver held the rest in the run before.

**Cause.** An older run stood in only for a hole in the newest, and the newest stayed the live one however long it was silent.

**Fix.** It also stands in once the newest has fallen silent short of where the plant's WAL ended, unless the sender has found a fork since. To take it while the newest is heard would
lead a mirror into a history that a restored plant has left.

**Tests.** `TwoPlantsTest.AnOlderRunLeadsOnWhereTheNewestHasFallenSilent`, `test_a_mirror_goes_past_the_newest_runs_end_if_an_older_run_has_more`.
