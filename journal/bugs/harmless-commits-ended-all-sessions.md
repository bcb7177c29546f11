# Harmless commits ended all sessions

**Found by** a model-run test of clients. Every reader of every mirror was disconnected by a migration that ended with `ANALYZE`, and by a commit of 2.2 million subtransactions.

**Cause.** Both were taken for commits that may grant anything. The first names the tables of passwords and changes `pg_shdepend`, as a grant on them does. The second is over 8 MB, and was not read.

**Fix.** The scanner gathers a commit of any size, as replay must too. For the first, replay stands right before the commit, so the standby has its rows: a grant has set `xmax` on the old row in `pg_class` or `pg_attribute`,
while `ANALYZE` writes in place. If that cannot be asked, all sessions end as before.

Telling a database-wide `ANALYZE` by the other catalogs that it names was weighed. A grant in the same transaction would have slipped through.

**Cost.** One more connection to the standby for such a commit, and memory for the largest commit record.

**Tests.** Two in `tests/e2e/serving/test_bystanders.py`. `test_an_open_session_never_reads_passwords_by_a_new_grant` holds the other side.
