# No machine could rebuild a plant whose glibc was updated after the base copy

**Found by** a model-run test of rebuilds.

**It showed** as a refusal by `restore --for-plant` on the very system that the plant last ran.

**Cause.** The machine's locales were compared with the copy's inventory, and again with the last.

**Fix.** Only with the last. Replay compares no text.

**Cost.** A machine with the wrong locales is refused only once the export has been read.

**Test.** `test_rebuild_after_the_plant_changed.py`.
