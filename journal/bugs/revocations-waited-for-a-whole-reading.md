# Revocations waited for a reading of all rights

**Found by** measurement and by reading. Among 20,000 tables with constant DDL, a revocation took 4 to 6.5 s to count behind an audit. One by a `COMMIT PREPARED` that waited for a synchronous standby took up to a minute.

**Cause.** The sender took only the database from a commit record. So it read every table's rights, and rested 20 times as long. And it took the transaction from the record's header, where a `COMMIT PREPARED` has none.

**Fix.** It parses the record, waits for the transaction that is named there, and reads only the relations whose cache entries the commit lists. It reads all if a schema's grants have changed,
if over 2,000 relations have, or if the record came in two messages. The routine reading of each minute no longer puts off the others.

**Cost.** That routine reading has 5% of a core of its own, so the worst case is 10%.

**Left.** Any other whole reading still earns a long rest, and one follows each start. Among 40,000 tables, on 32 cores at a load of over 200, the first four revocations after a start took 9.7, 15.5, 4.1 and 1.6 s.

**Tests.** `test_prepared_revocation.py`, and `test_revocation_among_many_tables.py`, which is still expected to fail.
