# A hub saw both sides of a swap of schemas

**Found by** a model-run trial of [the fix that gave a statement one moment](one-statement-on-a-hub-saw-half-of-a-commit.md).

**It showed** when a plant swapped the names of two schemas between two scans. Two counts that were equal at every commit differed by 9.

**Cause.** The second scan found its table by the schema's present name. The look for redefinitions left out `pg_namespace`.

**Fix.** Each relation that the transaction has locked must have the schema and the name that the snapshot gives it.
A rename of a schema locks no table, so one look for each table would not do: rescans need one too.

**Cost.** Such a statement fails with 40001.

**Test.** `swapped_schemas` and `test_a_late_rescan_does_not_read_another_schemas_table` in `tests/e2e/hub/test_one_moment.py`.
