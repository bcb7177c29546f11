# A mirror stayed open without the plant's time zone

**Found by** a model-run trial of [an earlier fix](a-missing-zone-passed-for-bad-input.md). No release had it.

**How it showed.** The plant moved to `US/Eastern`, which the mirror's machine lacked. The mirror stayed open in the old zone, and a day had 24 rows for the plant's 29. If only a role had that zone, the status did not name the role.

**Cause.** A missing zone had become error 58000. The mirror reads back each zone that a setting names. That failed before it had checked the settings, so it raised no objection.

**Fix.** The mirror does not read back a zone that it refuses. In its own sessions, a missing zone that a setting names is left to PostgreSQL.
That rejects the setting, so the mirror closes or names the role. Readers get error 58000 for the zone.

**Cost.** On the node's private socket, such a zone still passes for bad input.

**What failed.** Counting error 58000 in the check of the settings as a rejection of `TimeZone` did not close the mirror. Nor did sparing the two queries that try settings. Both overlooked the reading back.
Leaving those zones to PostgreSQL in all sessions made them bad input in other readers' queries.

**Test.** `tests/e2e/settings/test_missing_zone_as_bad_input.py`.
