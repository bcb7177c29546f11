# A second `prepare` undid a `REVOKE`

**Found by** a model-run test of the operator's commands.

**How it showed.** The manual repeats `prepare` after `--no-start`. A table that was revoked in between could be read on the mirror.

**Cause.** Every run gave every grant.

**Fix.** Each step of grants runs once: the sender's, each database's and each schema's. The comment on the sender's role records them, in the same transaction. A database or schema in which readers already have a grant is left alone, and so is a database that admitted the sender before there was a record. A model-run test of upgrades found that the first rule alone reopened a schema that had been closed fully.

**Cost.** A repeat no longer picks up the tables of a new owner. In a database that 0.5.0 prepared, a new schema must be granted by hand.

**What failed.** The grants alone cannot be the record, since the plant may have revoked them all. A model-run trial found that the first fix overlooked grants on single tables, and `CONNECT` on a plant that 0.5.0 had prepared. A second found that one table, moved into a schema that readers could not use, then kept that schema closed. Ignoring such a grant opened every table of a schema that the plant had closed, so that was undone, and the command [names such a schema](prepare-succeeded-for-nothing.md).

**Test.** `test_a_repeat_widens_no_right` and the next in `tests/e2e/postgres/test_pg_prepare.py`.
