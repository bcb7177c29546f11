# A restarted sender reopened a database with an unlike locale

**Found by** a model-run trial of the core at its limits. With 100 databases, index scans gave 0 rows for 1,000 for 19 s after each restart of the sender.

**Cause.** A new sender's first inventories lack the digests of the databases that it has yet to visit, and the mirror took a missing digest for agreement.

**Fix.** The mirror keeps the plant's last digest of each locale. The inventory says whether visits are outstanding, and meanwhile a database with no verdict is refused if one of its locales has no digest.

**Not chosen.** Holding the first inventory back until all visits are done would make every mirror of such a plant `stale` for that long.

**Tests.** `test_a_database_stays_refused_while_the_sender_has_yet_to_look_into_it`.
