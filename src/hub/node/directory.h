// Finds the members of groups in an LDAP directory. PostgreSQL itself checks their passwords there.
#pragma once

#include <stop_token>

#include "hub/node/people.h"

namespace pgdiode {

// One person's user names. The attribute may have several values, or none that the hub may read.
using DirectoryEntry = std::set<std::string>;

// The accounts that each filter matches, by filter. Those that are disabled or have expired are left out.
using DirectoryMembers = std::map<std::string, std::set<DirectoryEntry>>;

using DirectoryFilters = std::set<std::string>;

DirectoryFilters GroupFilters(const People& people);
// The filter for the account of a [[person]]. Empty if they have a password of their own, or no login.
std::string AccountFilter(const People& people, const Person& person);
// Of groups and of accounts.
DirectoryFilters AllFilters(const People& people);

struct DirectoryAnswer {
  DirectoryMembers members;        // Of each filter that some server answered.
  Result<> outcome;                // Fails unless each filter was answered in full.
  std::vector<std::string> hosts;  // LdapConfig::hosts, with those that failed a login moved to the end.
};

// Asks the servers in turn, each for the filters that still lack an answer. Every call has a deadline.
// With `known`, a filter that has outgrown the limits is asked about those in that or in another answer.
// One who logs in by Kerberos or certificate needs no entry, so a missing one is answered as open.
DirectoryAnswer SearchDirectory(const People& people, const DirectoryFilters& filters,
                                const std::stop_token& stop = {},
                                const std::optional<DirectoryMembers>& known = {});

}  // namespace pgdiode
