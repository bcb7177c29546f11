# A rebuild passed a fork that still looked like a hole

A mirror that rebuilds by itself, or was reseeded while it was live, may take a new database only if that continues its history.
Once the simulator ordered such rebuilds, seeds 71003686, 71003942 and 71004451 switched to a restored plant's history with no operator's order.

A new database counted as a continuation if it was live, was ahead, and used only runs that the old one had not refused. That excuse was meant for
an old database that is too far ahead of its replay to fetch. But one that has refused the first run after a fork never tries the later runs,
and it says `repairing`, not `halted`, for as long as the missing WAL might still come.

The excuse now needs the old database to be full, and to have met no other history. Any other must reach the new database's run by itself, which proves each joint.

A full database still cannot compare WAL beyond its tip. There, only a halt on the plant's word keeps a rebuild from passing a fork.
