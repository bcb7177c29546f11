# An export for a plant left out commits that some node knew of

**Found by** model-run tests of rebuilds.

**It showed** as `export --for-plant` exiting 0, and a plant with 0 of 11 commits that a sibling had, with 100 of 1,000 rows after the sender's clock went back, or with a `DELETE` that the plant had undone.
After a rebuild by `--partial`, the next export followed the old run to its dead end.

**Cause.** The sender's clock decided which WAL was newer, and histories were compared only by the segment before. No mirror was asked how far it had got. The walk never went back to a fork.

**Fix.** Each receiver's runs, each mirror and the vault say where their WAL ends. Each such end must have the export's digest there, be of a run that came before the base copy's, or be across a fork from a run that came later.
The order is that in which receivers heard runs, mirrors followed them and the vault stored them. While anything is left, the export tries the other side of the fork, or another copy. What is then left needs `--partial`.

**What remains.** A run that no node can place, such as an imported one, counts as older if both its position and its time are. Commits that only a beacon told of are not counted, or every plant that died under load would need `--partial`.

**Wrong guess.** That the walk could always turn into the newer run. A drill's run is newer too, and a dead end.

**Cost.** A new request on the channel. A sibling of 0.5.0 does not answer it, so the export then needs `--partial`. Each further attempt reads the copy and the WAL again.

**Tests.** `test_what_a_rebuild_lacks.py`, `test_export_for_plant_after_a_clock_step.py`, `test_export_of_an_abandoned_history.py` and `known_wal_test.cc`.
