# The first use of an unlike locale went unnoticed for minutes

**Found by** a model-run trial of the core at its limits. With 30 databases, a new index gave 0 rows for 1,000 for 150 s.

**Cause.** The sender has a locale's digest only once it has seen that locale in use, and it revisited one database in each pass of 5 s.

**Fix, in part.** A pass first visits the databases whose catalogs the WAL has changed. That costs the plant one more session in each pass that follows a change.

**Left.** The next pass can be 5 s away, and the mirror takes up to 3 s more. To close that, a session must fail a query on any collation that has yet to be compared. Refusing the database instead would end its sessions at each first use of a sound locale.

**Tests.** `PlantMonitor.ASurveyLooksIntoAChangedDatabaseOutOfTurn`, and the open `test_first_use_of_an_unlike_locale.py`.
