# The past closed views that had not changed

**Found by** a model-run test of an engineer's everyday work.

**How it showed.** A deployment script ran a second time, and readers lost its views at every earlier moment.

**Cause.** The digest of a view had offsets into the script, the names of all its tables' columns, and the view's own OID.

**Fix.** The digest leaves those out.

**Cost.** None measured. It adds one regular expression for each view to each reading of today's rights.

**Test.** `test_an_ordinary_past_stays_open_after_retention_and_a_deployment` in `tests/e2e/postgres/test_pg_closed_in_the_past.py`.
