#include "hub/node/known_members.h"

#include "base/disk.h"
#include "base/text/json.h"

namespace pgdiode {
namespace {

Path FileOf(const HubConfig& config) { return config.data_dir / "known-members.json"; }

Json ScopeOf(const LdapConfig& ldap) { return {{"base", ldap.base}, {"attribute", ldap.attribute}}; }

}  // namespace

DirectoryMembers RecallMembers(const HubConfig& config) {
  if (!config.people.ldap) return {};
  try {
    const Json kept = Json::parse(RealDisk().ReadFile(FileOf(config)).value_or(""));
    if (kept.at("scope") != ScopeOf(*config.people.ldap)) return {};
    return kept.at("members").get<DirectoryMembers>();
  } catch (const Json::exception&) {
    return {};
  }
}

Result<> KeepMembers(const HubConfig& config, const DirectoryMembers& members) {
  const Path file = FileOf(config);
  if (!config.people.ldap) return RealDisk().Remove(file);
  const std::string text = Dump({{"scope", ScopeOf(*config.people.ldap)}, {"members", members}});
  if (RealDisk().ReadFile(file).value_or("") == text) return {};
  Result<> written = RealDisk().ReplaceFile(file, text);
  if (!written) std::ignore = RealDisk().Remove(file);
  return written;
}

}  // namespace pgdiode
