// What clients would make of an identity that a server can load.
#pragma once

#include "standby/process/tls.h"

namespace pgdiode {

// Fails if clients would refuse `identity`, which LoadIdentity() gave for `files`, and `held` is the same or
// better. `held` may be empty or rotten. Whom clients trust, and the name that they use, cannot be known
// here.
Result<> CheckRenewal(const TlsFiles& files, const std::string& identity, const std::string& held);

}  // namespace pgdiode
