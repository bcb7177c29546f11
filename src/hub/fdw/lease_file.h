// Only a hub's supervisor learns that somebody has left a directory's group, or is on a revocation list. So
// on a hub that has either, leave to read is a lease, which runs out while the supervisor is suspended.
#pragma once

namespace pgdiode {

// In the server's data directory. It holds the UptimeNs() at which the lease ends, as an int64_t.
inline constexpr const char* kHubLeaseFile = "readers_lease";

}  // namespace pgdiode
