#pragma once

namespace pgdiode::hub {

// Ends a reader's login, or a session that runs a query, once the lease of lease_file.h has run out.
void InstallLease();
void EndIfLeaseIsOver();

}  // namespace pgdiode::hub
