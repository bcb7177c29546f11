# An update of the plant's time zones took 100 s to cross

**Found by** reading the manual's exceptions. A `live` mirror answered by a zone's old rules for up to 100 s after the plant had the new.

**Cause.** The sender asked for 30 zones every 5 s, in turn. All 600 take the plant 1.3 s. After a restart it trusted its file of digests for a round too.

**Fix.** Each zone has a cheap sign, and one whose sign has changed is asked for at once, 120 at a time. On the plant's machine the sign is a digest of
the zone's file, and the directories' times are read at every look. Elsewhere it is the zone's rules for the nearest three years, read every 5 s.
The rules still come only through SQL and the round goes on, so a sign from the wrong files costs only time.
(That time was a wrong answer: see the-sender-watched-the-wrong-zones.md.) Signs are stored with the digests,
and 0.3.0 drops those lines as zones that the plant does not list.

**Cost.** On another machine, 0.11 s of one of the plant's cores every 5 s, beside 0.07. All zones are asked for once after an upgrade, and there also once in 388 days, as the years move on.

**Wrong guess.** That a build has its own zones or uses `/usr/share/zoneinfo`. conda's has `share/zoneinfo`, and the tests failed there. Only a superuser may read `pg_config`.

**Open.** A sender that cannot see the files needs 5 s, and up to 100 s if only distant years have changed. Two plants that differ in one week of one zone
give the same answer to every query that does not ask about that week, and no catalog or function shows a file's time to an ordinary role.
So each look would have to ask for everything, which takes longer than the time between looks.

**Tests.** `test_an_update_of_the_plants_zones_is_known_within_seconds`, `test_an_update_of_all_zones_needs_no_round`.
