# A handback abandoned a copy

**Found by** a model-run test of recent fixes. No release had it.

**How it showed.** A new sender sent a copy, and the fibre was out for its last seconds. The older sender had returned meanwhile. The mirror stayed without a database.

**Cause.** The new sender gave way as soon as its copy had left, and a spare repairs nothing.

**Fix.** A sender that holds its last copy keeps the work for ten minutes more. That is the earliest time at which the other would repeat it. The ledger has no date for a patch, so that counts while the spool holds it.

**Cost.** WAL that only the spare holds waits as long for repair.

**What failed.** Nothing. We did not wait for a whole copy's eviction, which can take weeks on a quiet plant.

**Test.** `test_a_new_sender_repairs_its_copy_before_it_gives_way`.
