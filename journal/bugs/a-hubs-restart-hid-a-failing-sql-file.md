# A hub's restart hid a failing SQL file

**Found by** a model-run test of upgrades.

**How it showed.** `site apply` succeeded with a new SQL file that failed, if it also changed a setting that restarts the hub. The other files' tables were gone.

**Cause.** A start only warns of such a file, and the reload that followed found nothing new.

**Fix.** The service asks a hub that it has restarted whether a file is left out, and the command then fails and names it.

**Cost.** A file that was failing already fails that one command too. The tables stay away until the file is put right, since a restart makes the database anew.

**Test.** `tests/e2e/sites/test_sql_file_at_a_hubs_restart.py`.
