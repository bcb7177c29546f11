# An import forgot a mirror after a week

**Found by** a model's reading of the manual's limits. `import` exited 0 at a receiver with no room for the export, though a mirror that had been down for eight days needed just that WAL. The operator could then discard the file.

**Cause.** A week of silence made a mirror count as retired, so that a machine which is gone does not fail every later import.

**Fix.** A receiver no longer forgets a mirror, and tells its peers of them all. One that has been silent for a week counts if the export has the WAL that it needs next.
So a retired mirror fails only imports of the gap at which it stopped.

**Cost.** Such an import exits 1 and names that mirror, after it has served the others. No format changed.

**What is left.** No receiver can wait for a mirror that neither it nor its peers have heard. A peer of 0.5.0 still leaves out its silent mirrors.

**Tests.** `test_an_import_fails_for_a_mirror_that_has_been_down_for_over_a_week`, `ImportTest.ItFailsForAMirrorAtTheGapHoweverLongThatHasBeenSilent` and `KnownMirrorsTest`.
