# A rebuild replayed minimal WAL

**Found by** a model-run test of restores.

**How it showed.** After a spell of `wal_level = minimal`, the rebuild exited 0, and a table had 0 of 200,000 rows.

**Cause.** A rebuild uses crash recovery, which accepts such WAL. Only mirrors looked for it.

**Fix.** `SignedChain` refuses the frame that lowers the level, so the export ends before it, and only with `--partial`.

**Cost.** Earlier commits in that one frame are left out too.

**Test.** `test_no_rebuild_goes_through_a_spell_of_minimal_wal` in `tests/e2e/past/test_what_a_rebuild_lacks.py`.
