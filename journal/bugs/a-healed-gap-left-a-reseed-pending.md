# A gap that had healed left a reseed pending

**Found by** a model-run test of the operator's tools. With `at_a_gap = "reseed"`, a gap was cured by an import. At a later fork the mirror replaced its database unasked, and with it the only copy of the lost rows.

**Cause.** The wish to reseed did not record why it had come, and only a new database or `--cancel` ended it.

**Fix.** A wish that a gap has raised, by the setting or by `reseed --all`, ends when the mirror is `live` or meets a fork. An operator's plain `reseed` stands, as before.

**Cost.** One more byte in `notes` while such a wish stands. **Test.** `test_a_mirror_that_passes_gaps_keeps_its_rows_at_a_later_fork`.
