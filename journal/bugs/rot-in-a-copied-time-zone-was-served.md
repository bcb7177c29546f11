# Rot in a copied time zone was served

**Found by** a model-run test of damaged mirrors.

**How it showed.** A bit was flipped in the mirror's copy of `Europe/Berlin`. Sessions gave 12:51:44 for 14:00:00, also after the mirror had put the file right.

**Cause.** The standby read the copies from the disk, unchecked.

**Fix.** They are posted in the bulletin, as the configuration is, and are never on the disk. So are abbreviations, the marks of withheld files, and the extension's lists.

**Cost.** None was measured. Files that 0.5.0 left in `pgdata/pgdiode` stay there unused.

**What failed.** Nothing.

**Test.** `tests/e2e/pages/test_copied_time_zones.py`. It replaces a test that waited for the file to exist.
