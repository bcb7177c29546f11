# A lone mirror that a copy had contradicted was rebuilt from an older one

**Found by** CI on a busy machine: `test_a_write_that_the_plant_lost_neither_closes_a_lone_mirror_nor_rebuilds_it_twice`. It then failed 14 times in 48.

**It showed** as a new database with the same page as before. No page costs a mirror two databases, so the difference stayed.

**Cause.** The comparison ends with the copy's last file, a moment before the receivers are known to hold all of it and its WAL. A reseed prefers any copy that is ready.

**Wrong guess.** That the plant's index had marked entries as dead, which a standby ignores. The log named the copy.

**Fix.** The mirror yields only once the newest copy is no longer arriving. The page is withheld meanwhile, and heard again every 2 s.

**Cost.** The rebuild can begin 2 s later.

**Test.** That one. It now waits for the rebuild before it queries the plant: in 5 runs of 60 that query logged the page whole within those 2 s, which mended the mirror with no rebuild.
