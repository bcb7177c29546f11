# A rebuilt catalog hid a swap of names

**Found by** a model-run test of the check of newer catalogs. After a swap of names and `VACUUM FULL pg_class`, an older snapshot read the other table: null for 8. So it went with `pg_attribute`, `pg_namespace` and `pg_rewrite`.

**Cause.** The rebuild drops the older rows and freezes the newer, so the snapshot found the new names and took them for its own.

**Fix.** A frozen row still names its writer. If a catalog was rebuilt since the snapshot, a statement fails when a row that it depends on has a writer whom the snapshot does not see, and no older version with that name is left.
A rebuild of `pg_inherits` now also counts for a table that `ANALYZE` has since marked as childless.

**Cost.** A harmless change to that very row, such as a `GRANT`, fails the statement too if a rebuild follows it. Other tables and a rebuild alone fail nothing, so the plan to fail at any change before a rebuild was dropped.

**Tests.** `test_a_swap_of_names_is_noticed_though_the_catalog_is_rebuilt`, `test_a_rebuilt_catalog_hides_no_change_of_tables`, and the harmless case `catalogs rebuilt`.
