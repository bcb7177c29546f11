# Changes beside a hub's readers

## The problem

A hub followed a plant's change with `ALTER` or `DROP`, and then ran all its SQL files again. Three things went wrong, each shown by a test in `test_readers_beside_a_change.py`.

- Overlapping short queries of a table kept its change out for 5 minutes, since the change left the lock's queue after 500 ms.
- A reader of any local table held up a change of any table with a shared view.
- A change of any table dropped the files' functions under a running query. Ignition's new month did that too.

## The table

| Option | Verdict |
|---|---|
| Stay in the lock's queue for longer | Every new query of that table waits as long. One long report stalls all dashboards |
| Wait longer only while all holders are young | The stall is bounded, but returns with each try, and a stream of queries just over the bound still starves the change |
| **Set the old table aside by an update of the catalogs, and make a new one** | Chosen. It takes no lock. A running query keeps the old definition, which each mirror still checks |

A table that is free is still changed in place, so readers' temporary views outlast a new column. What is set aside goes to a schema that no reader may use. Any other would open a view that its own schema had kept closed.

## The files

| Option | Verdict |
|---|---|
| Run the files beside their objects, and apply the differences | It would have to compare every kind of object, and local tables' rows |
| Follow `pg_depend` | It misses `LIKE readings`, `%TYPE`, a function's text, and a new table that takes a name |
| **Take a command to use whatever its text names** | Chosen. A false match only costs a full run |

A view is made again from its own command, and gets the rights and comments that it had. If its names then find other objects, or it fails, all the files run.
A query now locks the functions that it calls, so a full run waits for it as for a reader of a table.

## A function that is made again unchanged

A query can lock a function only after it has found it by name. One that began while a run of the files was open found the former function, waited for the commit, and failed with 40001.
A plant's change of a setting runs the files, so that hit readers who had changed nothing, and it failed a test in CI. Only the last option was built.

| Option | Verdict |
|---|---|
| One lock, taken before parsing | PostgreSQL has no hook there, and every reader would wait for every run |
| Lock after parsing, and parse again | A prepared statement is not parsed, and the hook is not told how a PL/pgSQL expression was |
| Set the former function aside, as a view | Its body may depend on tables that must go. It would also keep rights that the run has taken away |
| **Leave a copy of the new function under the former OID** | Chosen. The OID is never missing, so it serves the parser, the planner and the executor alike |

A statement may have inlined another function before the commit. So there are no copies if any function has changed, and that statement still fails. So does one whose function takes or returns a type of the files.
A `STABLE` function then met a local table that was newer than its snapshot. A client's query now runs again with a new snapshot, by the loop that serves a lost moment.
