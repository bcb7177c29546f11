# A page in doubt was served again

**Found by** a model-run trial of a mirror's database. A mirror counted 999 rows for 1,000 after a new name, a wrong bit in `proof` or `pgdiode.withheld`, or a doubt on a full disk.

**Cause.** A damaged record loaded as an empty one. The prover then replaced the standby's list by its own disputes, which a new name had also cleared. Each save needed a new file.

**Fix.** Both are [bans](../bans.md). A start joins the two lists before the standby runs. A page whose witnesses are lost waits for the plant, which alone outweighs any one of them. A list with no sound copy is damage to the database.

**Tests.** `test_doubts_outlast_damage.py` and `DisputesTest.APageWhoseWitnessesAreForgottenNeedsThePlantOrAnImage`.
