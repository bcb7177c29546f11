# A mirror and a copy of its directory voted twice

**Found by** a model-run test of the operator's tools. A mirror with a lost write was copied to replace another, and the two condemned the only sound one.

**Cause.** Only seeding over the channel marked a database as inherited.

**Fix.** A database records the name of the mirror that runs it. Under another name it counts as inherited up to its tip. Inodes were weighed, but a clone of a whole disk keeps them.

**Cost.** One small file. A mirror that is renamed counts as its siblings' kin for older pages. A copy that was made under 0.3.0 is not noticed.

**Test.** `test_a_mirror_and_its_copy_do_not_outvote_a_sound_one`.
