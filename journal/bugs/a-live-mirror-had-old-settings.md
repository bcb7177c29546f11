# A `live` mirror had the settings from before a gap or a copy

**Found by** a model-run test of the operator's tools, in two ways. After `export --wal-dir` and `import`, and after a copy whose checkpoint was slow, a `live` mirror gave 2026-12-31 for 2027-01-01 for up to a minute.

**Cause.** The inventory crosses when it changes, and once a minute. A mirror that never took the frame with the change could not know.

**Fix.** Each beacon has the CRC of the inventory that its run last carried, and counts towards `live` only if the mirror has that one. A change is also repeated after 1 s, 2 s, 4 s and so on.

A CRC in every frame would have put notes on a commit's path. Marking exported frames would have missed the copy, and delayed every import by a minute.

**Cost.** 4 bytes in a beacon, and six more inventories after each change. Such a mirror is `catching_up` for up to a minute. Under a sender of 0.3.0 the bug remains.

**Tests.** The two `test_..._has_the_plants_settings`.
