# A missing time zone passed for bad input

**Found by** a model-run test of a mirror's answers.

**How it showed.** The mirror's machine lacked `US/Eastern`. `pg_input_is_valid` and `JSON_VALUE` left out 50 of 100 rows, as `live`. A function's handler could do the same on any version.

**Cause.** The mirror left it to PostgreSQL's "time zone not recognized". It knew only how many zones it lacked, since digests have no names.

**Fix.** Both programs carry IANA's names, and the sender names up to 60 other zones. While the mirror lacks any zone, the shim adds those that are missing to their directory's listing. Opening one is a refusal.

**Cost.** Meanwhile, a name of IANA's that both machines lack is refused too. Senders of 0.5.0 name no other zones.

**What failed.** Two ideas were dropped. Refusing each failed search would refuse all bad input, and rules such as `UTC+3`. Sending every name would take a sixth of the largest inventory.

**Test.** `tests/e2e/settings/test_missing_zone_as_bad_input.py`.
