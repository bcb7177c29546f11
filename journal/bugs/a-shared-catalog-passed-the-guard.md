# A rebuilt shared catalog passed the guard

**Found by** a model-run test of the guard against rebuilds. After `DROP ROLE` and `VACUUM FULL pg_authid`, an older report counted 19 roles for 20.

**Cause.** The guard looked for the report's lock in its own database, and a shared catalog is locked in database 0.

**Fix.** It looks in both. **Cost.** None. **Test.** `test_shared_catalog_rebuilt.py`.
