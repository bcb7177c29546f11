# A page whose LSN is ahead of the WAL is called damage (open)

**Found by** model reasoning about false alarms (K29), and kept as the real mistake that `test_pg_sound_copies.py` needs. `test_needless_alarms.py` shows it on a lone mirror.

**How it shows.** A plant without checksums has a page whose LSN is ahead of its WAL, as after `pg_resetwal`. A row of it is locked. One mirror halts with `damage` and rebuilds, and then all warn of `pgdiode's mistake`.

**Cause.** The record has no image, and replay skips it since the page looks newer. The manifest keeps only a hash of each LSN, so it cannot foresee that, and expects the record's.

**Not fixed.** Accepting any sound page whose LSN is beyond the record would also accept a page from another history, which is what the check is for.
A sound fix stores the whole LSN of each page that is ahead of its base copy's end. That changes the manifest's format, and the test of mistakes would need another one. It was not built.
