# A chained transaction passed every turn

**Found by** a model-run test of clients. Beside one job that used `COMMIT AND CHAIN`, an audit mirror's other readers waited 1, 4, 16 s and so on, and replay never got in.

**Cause.** A session waited for a turn only at a read outside a transaction, which this one never made. And any transaction that was open late in a turn made the next one longer.

**Fix.** A transaction that began with no read, and has neither a snapshot nor a lock, counts as not begun: it shows no start, and its first command waits for a turn.
Only a transaction that is older than half a turn lengthens the next.

**Left.** A procedure that commits, or a message that commits and reads again, has no read to wait at. It holds replay up as one long audit would, but the others wait for one bounded turn after another.
PostgreSQL has no hook at a transaction's start, and a wait at its end would delay every `COMMIT`.

**Cost.** `pg_stat_activity.xact_start` is NULL until a chained transaction's first command.

**Tests.** `test_turns_beside_a_chain.py`, `TurnsTest.NorDoTransactionsThatPassEveryTurn`.
