#include "standby/process/libraries.h"

#include <fmt/format.h>

#include "base/embed.h"

EMBED(kShim, LIBRARY_DIRECTORY "/pgdiode-shim.so")
EMBED(kHubShim, LIBRARY_DIRECTORY "/pgdiode-hub-shim.so")

// The build writes extensions.inc, with a CARRY(major, path) for each extension.
#define CARRY(major, path) EMBED(kExtension##major, path)
#include "extensions.inc"
#undef CARRY

namespace pgdiode {

std::string_view ShimLibrary() { return {&kShim[0], &kShimEnd[0]}; }
std::string_view HubShimLibrary() { return {&kHubShim[0], &kHubShimEnd[0]}; }

Result<std::string_view> ExtensionLibrary(int major) {
#define CARRY(carried, path) \
  if (major == (carried)) return std::string_view(&kExtension##carried[0], &kExtension##carried##End[0]);
#include "extensions.inc"
#undef CARRY
  return Fail(fmt::format("this pgdiode was built without its extension for PostgreSQL {}", major),
              fmt::format("install postgresql-server-dev-{}, or list that server's bin directory in "
                          "PGDIODE_PG_BINS, and build pgdiode again",
                          major));
}

}  // namespace pgdiode
