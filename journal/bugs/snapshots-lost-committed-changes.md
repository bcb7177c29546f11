# Snapshots lost committed changes

**Found by** a model-run test of restores. With no fault, restores kept 100 and 113 of 130 updates. In a smaller case, `drill` and `verify` both passed.

**Cause.** A snapshot took a MiB from its parent if the WAL before its own start had left that alone, but stored the file's present change time. That time could cover a write from after the start.
The next snapshot saw the same time, took the stale file, and began its replay after the change.

**Fix.** A change time is stored only for a file that was read whole.

Nothing shows which snapshots of 0.5.0 are wrong, so new ones have version 2, and the version is part of the file's key. `IsProven()` decides what is restored from, built on, and kept in place of others.
Earlier moments come from a signed copy. Without one they are refused, unless the operator gives `--unproven`. Proving an old snapshot would need that same copy.

**Cost.** The upgrade reads the whole database once, and stores all that differs from the signed copy. Earlier moments may replay days of WAL. Release 0.5.0 refuses the new snapshots, and then expires nothing.
With a million rows, two indexes and three snapshots, a vault took 35.40 MB where it had taken 35.39, and a restore 0.7 to 0.8 s as before. That is one run with checksums, and one without agreed.

A drill still cannot tell that a snapshot is wrong.

**Tests.** `test_snapshots_lose_nothing.py`, `test_restores_match_the_plant.py`, `snapshot_test.cc`, `format_test.cc`. In `old_vault_check.py`, the program of 0.5.0 makes the mistake and is then upgraded.
