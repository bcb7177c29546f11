# Swapped files of tables that were loaded without WAL passed

**Found by** a model-run test of damaged mirrors.

**How it showed.** Two tables were loaded with `wal_level = minimal`, and their files were swapped on a mirror. Each showed the other's rows.

**Cause.** A page's tag was a hash of its LSN, and all those pages have the LSN 0.

**Fix.** The tag of a page whose LSN is 0 or 1 covers its checksum too. A tag that 0.5.0 stored passes, and is replaced when the page is next checked.

**Cost.** A mirror of 0.5.0 takes such a tag from an upgraded sibling for damage.

**What failed.** The first version covered all LSNs up to 1,000. Every cluster has such pages from `initdb`, so no mirror of 0.5.0 could have been built from an upgraded sibling.

**Test.** `tests/e2e/pages/test_unlogged_pages.py` and `comparison_test.cc`.
