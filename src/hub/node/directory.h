// Finds the members of groups in an LDAP directory. PostgreSQL itself checks their passwords there.
#pragma once

#include <stop_token>

#include "hub/node/people.h"

namespace pgdiode {

// One person's user names. The attribute may have several values.
using DirectoryEntry = std::set<std::string>;

// The names that each group's filter matches, by filter.
using DirectoryMembers = std::map<std::string, std::set<DirectoryEntry>>;

// Fails rather than give a part. Asks no server unless a group has a filter. Takes 30 s at most.
Result<DirectoryMembers> SearchDirectory(const People& people, const std::stop_token& stop = {});

}  // namespace pgdiode
