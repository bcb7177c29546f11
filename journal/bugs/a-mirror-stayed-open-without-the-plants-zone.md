# A mirror stayed open without the plant's time zone

**Found by** a model-run trial of [an earlier fix](a-missing-zone-passed-for-bad-input.md). No release had it.

**How it showed.** The plant moved to `US/Eastern`, which the mirror's machine lacked. The mirror stayed open in the old zone, and a day had 24 rows for the plant's 29. If only a role had that zone, the status did not name the role.

**Cause.** A missing zone had become error 58000. That failed the mirror's own check of the settings, so it raised no objection.

**Fix.** That fix is undone for the zones whose rules the sender sends, such as those in the plant's settings. PostgreSQL rejects the setting again, so the mirror closes or names the role.

**Cost.** If the mirror stays open, as when only one role has that zone, the zone passes for bad input in others' queries.

**What failed.** Counting error 58000 of that query as a rejection of `TimeZone` did not close the mirror. The reason was not found.

**Test.** `tests/e2e/settings/test_missing_zone_as_bad_input.py`.
