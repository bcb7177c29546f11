# A power cut left a sender over its quota

**Found by** simulator seed 598, once imports at a full receiver had changed its course.

**Cause.** A power cut brought back evicted segments. Upkeep evicts only what has had its repair, so the spool stayed over its quota until the next frame.

**Fix.** Upkeep holds the spool to the ceiling that writers heed, repaired or not.

**Test.** That seed, which `SimulatorSeeds` runs.
