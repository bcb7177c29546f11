# A library's setting shut a reader out

**Found by** a model-run test of recent fixes to rights.

**It showed** behind an audit: `ALTER ROLE alice SET plpgsql.check_asserts` to another value refused her until replay got there.

**Cause.** A role's custom settings count as rights, since a policy may read them. A library's were told apart by `pg_settings`, which lists only those of loaded libraries.

**Fix.** The prefixes of PostgreSQL's own libraries that load on demand are spared by name. Sparing every extension's name was rejected: an application's extension may share its prefix with the setting that its policies read.

**Cost.** None. A setting of a third party's library that is not preloaded still counts as a custom one.

**Test.** `test_settings_of_a_library.py`.
