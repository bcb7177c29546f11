// What the server's state means for a file that the shim is asked for. See ServerCalls in shared/shim.h.
#pragma once

struct pg_tz;

namespace pgdiode {

inline constexpr const char* kCureOfZones = "Install the plant's release of tzdata on this mirror's machine.";

// Left to itself, PostgreSQL would read a name such as EST5EDT as a rule.
void RefuseMissingZone(const char* name);
// As pg_tzset(), but null where that would be refused.
const pg_tz* FindZoneUnlessMissing(const char* name);

// A withheld abbreviation follows a zone beneath "UTC". That is a file, so PostgreSQL lists it as a directory
// only to find such a zone. Left to itself, it would then report bad input, which a query can pass over.
void RefuseWithheldAbbreviation(const char* directory);

// Left to itself, PostgreSQL would leave out the rows from that segment on, and replay could skip a
// truncation.
void FailForUnopenedSegment(const char* path);

// The Sandbox would kill the process for it, and PostgreSQL would then end all others.
void RefuseNamedWrite();

// Replay removes a dropped table's files only once pg_control says that it must get past that record. For a
// dropped database it does not, so after a kill it would be consistent before the record that explains the
// missing files, and panic at every start. This does the same for every file of a database, and before a
// pg_filenode.map is overwritten: a login would panic at the new catalog, whose pages replay has yet to
// write.
void AdvanceMinRecoveryPoint(const char* removed_path);

// See shared/every_version.h.
void ShowEveryVersionIfAsked(const char* path);

}  // namespace pgdiode
