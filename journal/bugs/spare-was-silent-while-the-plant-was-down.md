# A spare was silent while the plant was down

**Found by** a model-run test of failovers and spares.

**How it showed.** A row was committed during a cut, and then the working sender died with the primary. The spare had the row in its spool, but sent no packet.

**Cause.** Only taking the lead ended a spare's silence, and the line of senders is on the primary.

**Fix.** A spare with no stream that has not read the line for 3 s is cut off, as a working sender would be. It sends beacons, and repairs at 1% of the link. It is still the slower to return to the line, so a restart of the primary seldom changes the roles.

**Cost.** A spare that alone has lost the plant sends that 1% for nothing. The working sender already left room for it.

**Test.** `test_a_spare_repairs_from_its_spool_while_the_primary_is_down` in `tests/e2e/histories/test_wal_skipped_after_a_failover.py`.
