# A new role got its namesake's rows in the past

**Found by** a model-run test of readers' rights.

**How it showed.** Rows named their owner by OID. That role was renamed, and a new role with the old name got its rows in the past.

**Cause.** Today's roles are matched with the past's by name.

**Fix.** A policy that looks at a column is closed. See [the rule](the-past-showed-rows-that-were-hidden-since.md).

**Cost.** It needs `--allow`, and then roles still go by name, as the manual says.

**What failed.** A new OID for the new role was considered and dropped. After a role and its policies are dropped and made again, the old restrictive policies would then bind nobody.

**Test.** `test_the_past_shows_nothing_that_the_plant_has_since_hidden` in `tests/e2e/postgres/test_pg_closed_in_the_past.py`: `namesake`.
