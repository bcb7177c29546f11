# Going back left the hub dead

**Found by** a model-run trial of the fixes.

**How it showed.** An apply restarted the hub and named a missing keytab or authority. The machine went back, and its hub still could not start. Going back also undid a narrower `reader_group`, and a person whom the failed file had added later counted as removed.

**Cause.** The fallback took the new file's ways to log in together with its people.

**Fix.** The ways to log in go back, and whoever needs a new one has no login meanwhile. Mirrors keep the new `reader_group`. The record forgets whom a failed file has added.

**Cost.** A sound change of the directory, keytab or authority is not in force until an apply succeeds. A wider `reader_group` is kept too.

**What failed.** To refuse the keytab in the trial was ruled out on paper, since a refused file shuts out nobody.

**Test.** `tests/e2e/sites/test_going_back_from_a_bad_login.py`.
