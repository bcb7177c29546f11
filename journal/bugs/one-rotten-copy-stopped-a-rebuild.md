# One rotten copy stopped a rebuild, though the vault had a sound one

**Found by** a model-run test of rebuilds.

**It showed** as a failure of `export --for-plant`, even with `--partial`, after one bit of the newest signed copy had changed.

**Cause.** The vault offered only its newest copy, and its WAL only together with that.

**Fix.** It offers every signed copy, and the WAL of every period to any copy. The export warns of a copy that fails, and tries the next.

**Cost.** The export opens every period, and pins every signed copy while it runs.

**Test.** `test_a_plant_is_rebuilt_despite_rot_in_the_newer_of_the_vaults_two_copies`.
