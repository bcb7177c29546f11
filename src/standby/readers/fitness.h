// Whether this machine can give the plant's answers.
#pragma once

#include <set>
#include <string>

#include "pgformat/inventory.h"
#include "primary/connection.h"
#include "standby/process/c_library.h"

namespace pgdiode {

// Why it cannot in any database, judging by the operating system alone.
std::optional<Error> ObjectionOfSystem(const Inventory& inventory, int major_version,
                                       const CLibrary& libc = CLibrary());

// A newer minor release can write WAL that an older one replays wrongly. `version` is that of this machine's
// programs, as in server_version_num.
std::optional<Error> WarningOfOlderRelease(const Inventory& inventory, int version);

struct Objections {
  std::optional<Error> to_all;
  std::map<int64_t, Error> to_databases;  // By OID.
};
// Why it cannot, judging by the running standby too. Fails if the standby does not answer.
Result<Objections> ObjectionsOfServer(const Inventory& inventory, const CLibrary& libc, Connection& session);

// The providers of collations whose version here is not the plant's, whether or not a database uses them.
Result<std::set<std::string>> UnlikeProviders(const Inventory& inventory, const CLibrary& libc,
                                              Connection& session);

}  // namespace pgdiode
