#include "hub/node/declarations.h"
#include "tests/fixtures/hub_sample.h"
#include "tests/fixtures/node_fixture.h"

using namespace pgdiode;

// The input is edits to the sample. Whatever loads must grant only roles that it declares.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const Site site;
  const auto config = LoadHubConfig(site.Write("hub.toml", Spliced(std::string(kHubSample), {data, size})));
  if (!config) return 0;
  std::map<std::string, std::string> key_files;
  for (const HubHistorian& historian : config->historians) key_files[historian.name] = "key";
  const Declarations declared = Declare(*config, {}, {}, key_files);
  std::set<std::string> roles;
  for (const Json& role : declared.roles) CHECK(roles.insert(TextAt(role, "name")).second);
  for (const Json& grant : declared.memberships)
    CHECK(roles.contains(TextAt(grant, "role")) && roles.contains(TextAt(grant, "member")));
  return 0;
}
