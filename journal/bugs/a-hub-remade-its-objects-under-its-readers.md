# A hub remade its objects under its readers

**Found by** a model-run test of the hub, and a model-run test of clients and connectors.

**It showed** in three ways. `COPY` of a shared view gave 0 rows of 100 while the SQL files ran again. A file's view over all tables named `events_%` missed a new one.
And a reader's temporary table lost a column, or their temporary view of one plant vanished, so that its name meant the whole fleet.

**Cause.** `COPY` takes its snapshot, waits for the lock, and then finds the new table, whose rows it cannot see. A new table did not count as a reason to run the files. `CASCADE` reaches into other sessions' temporary schemas.

**Fix.** A statement fails with 40001 if its snapshot cannot see the making of a local table that it reads. Every change of a table runs the files. So does a change of people or historians,
if a file runs code or reads anything but the files' own tables. Before each commit, a second session looks up what the change has locked, and ends the sessions whose temporary objects are among it.

**What was rejected.** An event trigger is not told of other sessions' temporary objects. Running all files for each new person would end sessions whenever a directory's group changes.

**Cost.** The files run more often. An export that overlaps a run must be repeated. A session with such a temporary object ends, even if the change left its columns alone.

**Test.** `tests/e2e/hub/test_sql_files.py`.
