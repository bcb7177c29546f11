# Snapshots are slow on a busy machine

**Found by** a run of the long tests beside other work.

**How it showed.** A mirror that was killed twice under load stored 0 to 3 snapshots, where the test needs 4.

**Cause.** With the lab on two cores, a pass took up to 3.7 s, of which under 0.4 s went on reading. Most of the rest was in the writer, which hashes, packs and seals pages in one thread. A restart loses an unfinished snapshot.

**Fix.** None has been tried. The bug is open.

**Test.** `test_snapshots_under_load_and_kills_restore_every_row` fails when it is confined to one core.
