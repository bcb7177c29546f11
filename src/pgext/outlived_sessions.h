// A crash or a failover ends the plant's sessions, so PostgreSQL can afford to lose the records that would
// have told them of a change. A mirror's sessions live on, and are told when the plant has started again:
//
// - A rebuilt catalog's new file counts from its relation map's record, but only the commit announces it.
// - A database's move counts from its commit, but only the later removal of the old files ends sessions.
#pragma once

namespace pgdiode {

// Call before a shutdown checkpoint or the end of a recovery is replayed, while a rebuild's lock still keeps
// sessions from the catalog.
void AnnouncePlantStart();

// Ends the session if its database has moved to another tablespace. Call within a transaction, after the
// statement has taken its snapshot.
void EndIfDatabaseMoved();

// Call before an idle session reads a command, whose names it would look up in the old catalogs. If this is
// true, the session must first attend to its interrupts, which run EndIfDatabaseMoved().
bool ScheduleTablespaceCheck();

}  // namespace pgdiode
