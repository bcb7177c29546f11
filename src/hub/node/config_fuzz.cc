#include "hub/node/declarations.h"
#include "tests/fixtures/hub_sample.h"
#include "tests/fixtures/node_fixture.h"

using namespace pgdiode;

constexpr const char* kOtherLogins = R"toml(
[kerberos]
keytab = 'hub.keytab'
realm = 'EXAMPLE'

[client_certificates]
ca = 'ca.pem'

[[group]]
name = 'staff'
ldap_filter = '(ou=staff)'
login = 'kerberos'

[[person]]
name = 'carol'
login = 'certificate'
groups = ['staff']
)toml";

// The input is edits to the sample. Whatever loads must grant only roles that it declares.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const Site site;
  static const std::string sample = fmt::format("{}{}", kHubSample, kOtherLogins);
  static const HubConfig running = LoadHubConfig(site.Write("hub.toml", sample)).value();
  const Path path = site.Write("hub.toml", Spliced(sample, {data, size}));
  const auto config = LoadHubConfig(path);
  CHECK(config || size > 0);
  if (!config) {
    std::ignore = PeopleOfRefusedFile(running, path);
    return 0;
  }
  std::map<std::string, std::string> key_files;
  for (const HubHistorian& historian : config->historians) key_files[historian.name] = "key";
  const Declarations declared = Declare(*config, {}, {}, key_files);
  std::set<std::string> roles;
  for (const Json& role : declared.roles) CHECK(roles.insert(TextAt(role, "name")).second);
  for (const Json& grant : declared.memberships)
    CHECK(roles.contains(TextAt(grant, "role")) && roles.contains(TextAt(grant, "member")));
  return 0;
}
