# A test took a vacuum for granted

**Found by** CI: `test_a_page_that_a_power_cut_tore_costs_no_rebuild_but_one_that_rotted_does` failed on 14. On a busy machine it failed 5 times in 93.

**Cause.** The test was wrong. It tears a page that a vacuum has made all-visible, but in one failure that was examined the vacuum had marked none. PostgreSQL sets no hint for a commit while a later one
in its group of 32 is unflushed, and the sender's heartbeat is such a commit. The mirror was right to call a settled page with a bad checksum damage.

**Wrong guesses.** The mirror's 3 s of patience at a stop: the whole step took less. A snapshot of the sender's that held the vacuum back: `pg_stat_activity` showed none.

**Fix.** `make_visible` vacuums until every page is marked. Three other tests that assumed the same use it too. No assertion changed, and the test then passed 48 times of 48.
