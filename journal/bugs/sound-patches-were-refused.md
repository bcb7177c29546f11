# Sound patches were refused

**Found by** a model-run test of base copies. After the plant had crashed in `CREATE INDEX`, every patch "builds on pages that differ here". So did one after a database had moved to a tablespace in which it once had a table.

**Cause.** The sender took a page with an old LSN for one that mirrors have. An index build writes pages before their WAL, so the file that a crash leaves has pages that no mirror got.
And a directory counted as old if any copy had listed it, even empty.

**Fix.** Before a patch the sender asks the catalogs. A file that none names goes whole. A database's own directory is old only if the last copy had its `PG_VERSION` there.
That costs a brief session in each database for each patch.

**Left.** A patch is still refused, visibly, for such a file in a database that the sender may not enter, or if a database leaves its tablespace after the last copy and returns inside the gap.

**Tests.** `test_patch_cures.py`.
