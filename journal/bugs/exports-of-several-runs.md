# An export gave up at a rotten frame, and an older export was imported out of order

**Found by** a model's reading of the change that made exports go upwards. Unit tests with real spools and files then showed both.

**Cause.** An export chose each part's run before reading it, so no older run stood in for a rotten frame. Release 0.3.0 wrote the newest run first,
so a full receiver's mirrors could not read that import as it came, and the `--from` that it named skipped the lower part.

**Fix.** An export chooses the run for each frame. After rot it compares the runs again, which 0.3.0 did not, so a contradicted run does not stand in. An import goes upwards whatever the file's order.

**Tests.** `ExportTest.AnOlderRunStandsInForARottenFrameUnlessItIsContradicted`, `ImportTest.ItGoesUpwardsWhateverTheOrderOfTheFile`.
