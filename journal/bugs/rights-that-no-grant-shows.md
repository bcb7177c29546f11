# Rights that no grant shows

**Found by** model-run tests of clients. A database's owner read password hashes and the TLS key through a grant to `pg_database_owner`. Behind an audit, readers stayed in a database that the plant had closed,
dropped or given away, and one who only administers a group kept a revoked right. `pg_ls_dir` and `pg_get_wal_block_info` were not known as dangerous.

**Cause.** The guard knew only `pg_auth_members`, without its options, and the sender's report only `datacl`.

**Fix.** A dangerous grant to `pg_database_owner` counts as one to that database's owner. While there is one, a commit that may change an owner is held like the grant itself. The report empties the right to connect of a database that is
closed or dropped, and names each owner in a new kind of entry. A new right in an old entry would have read as lost whenever the sender is older than the mirror. A membership with neither `INHERIT` nor `SET` passes nothing on.

**Left.** `ALTER ROLE ... SET`, and large objects with no grants, until [a later fix](losses-that-waited-for-replay.md).

**Cost.** A closed or dropped database counts ahead of replay only once the sender is upgraded too.

**Tests.** `test_a_reader_who_comes_to_own_a_database_gains_no_passwords`, `test_a_new_owner_or_a_dropped_database_shuts_a_reader_out_behind_an_audit`, `LossesTest`, and four in `tests/e2e/bugs`.
