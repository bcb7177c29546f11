# When a subscription is current

**The problem.** The sender sees only the staging cluster, with no rights over its origins or its workers' activity. It must tell an idle subscription from one that fails or is far behind.

**What PostgreSQL shows,** by `worker.c`, `launcher.c` and `walsender.c` of 18:

- `received_lsn` moves before a message is applied, so it proves nothing.
- `latest_end_lsn` moves only at a keepalive, after everything before it has been applied. The publisher sends one when it has caught up, unless the worker's reply came first. It also sends one at the start of a stream, and one each half minute.
- `pg_locks` shows anybody whether the worker is in a transaction, or waits for a parallel worker.
- A worker counts its error before it disables its subscription. A crash discards those counts, and notes the time in the archiver's statistics.

**The rule.** A worker that is silent after a keepalive is current. So is one that has new keepalives at consecutive looks, less the time that they waited in the socket.
A new worker must first get past all that its predecessors had received, or outlast a trial, since it is also silent while the publisher decodes the failing transaction again.

**Not built.** The commit records in the WAL have the publisher's time. That would date a backlog exactly, but says nothing while no commit comes, and needs the two clocks to agree.

**Cost.** On an idle publisher, mirrors can be `stale` for up to 5 s after a start of the sender or the worker.

**What cannot be told.** A publisher that decodes for long without sending looks idle. So a new sender can trust a failing worker from 5 s into that silence until the transaction begins to arrive.
