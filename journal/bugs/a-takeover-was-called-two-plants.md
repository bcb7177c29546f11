# A takeover was called two plants

**Found by** simulator seeds 23046050, 29000241 and 29006376 with `--twins`, and then by a model-run test on real processes.

**It showed** when a spare took over as the primary restarted, and the quicker of two fibres lost the other's last beacons. Every node said `two_plants` until an operator came.

**Cause.** Across two clocks and two lives, runs were held to speak over each other if their beacons arrived together. The slow fibre brought the old run's after the new one had begun.

**Fix.** A beacon counts as of when the quickest path would have brought it, which the delay gauge knows whatever the clocks. A clone is named later by as long as a delay has just grown, and no mirror moves to it meanwhile.

**Tests.** `TwoPlantsTest.ASpareInAnotherLifeIsNoSecondPlant*`, and the seeds are pinned.
