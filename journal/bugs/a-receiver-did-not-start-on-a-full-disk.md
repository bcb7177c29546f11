# A receiver did not start on a full disk

**Found by** a model-run test of the operator's tools. It exited with "cannot create .../scratch", so it served no mirror and evicted nothing.

**Cause.** It removed its two scratch directories, and had to make them again.

**Fix.** That may fail. The first write makes the directory.

**Cost.** None.

**Test.** `test_a_receiver_starts_on_a_full_disk`.
