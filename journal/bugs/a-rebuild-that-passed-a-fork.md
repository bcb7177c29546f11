# A rebuild passed a fork that still looked like a hole

A mirror that rebuilds by itself, or was reseeded while it was live, may take a new database only if that continues its history.
Once the simulator ordered such rebuilds, seeds 71003686, 71003942 and 71004451 switched to a restored plant's history with no operator's order.

A new database counted as a continuation if it was live, was ahead, and used only runs that the old one had not refused. That excuse was meant for
an old database that is too far ahead of its replay to fetch. But one that has refused the first run after a fork never tries the later runs,
and it says `repairing`, not `halted`, for as long as the missing WAL might still come.

We first narrowed the excuse to an old database that is full, and has met no other history. But a full database cannot compare WAL beyond its tip, so it still passed a fork
if the sender was restored with the plant. `ScenarioTest.ARebuildPassesNoForkThatTheOldDatabaseIsTooFullToFind` shows that.

The excuse is now gone. The old database must reach the new one's run by itself, which proves each joint, unless the new one holds the old one's tip in the same run.
The price is an operator's order with no fork, if the old database stays full and the new one begins in a later run of the sender.
The `Scout` could remove that price, since it proves joints by digests and stores nothing. It would have to read on from a full database's tip to the new database's run. That was not tried.
