#include "hub/node/known_members.h"

#include <spdlog/spdlog.h>

#include "base/text/json.h"
#include "link/spool/state_file.h"

namespace pgdiode {
namespace {

Path FileOf(const HubConfig& config) { return config.data_dir / "known-members.json"; }

Json ScopeOf(const LdapConfig& ldap) { return {{"base", ldap.base}, {"attribute", ldap.attribute}}; }

uint32_t SumOf(const Json& scope, const Json& members) {
  return Crc32c(AsBytes(Dump(scope) + Dump(members)));
}

}  // namespace

DirectoryMembers RecallMembers(const HubConfig& config) {
  if (!config.people.ldap) return {};
  const auto parse = [&](std::string_view text) -> std::optional<DirectoryMembers> {
    try {
      const Json kept = Json::parse(text);
      // Release 0.6.0 wrote no sum.
      if (kept.contains("crc") && kept["crc"] != SumOf(kept.at("scope"), kept.at("members")))
        return std::nullopt;
      if (kept.at("scope") != ScopeOf(*config.people.ldap)) return DirectoryMembers();
      return kept.at("members").get<DirectoryMembers>();
    } catch (const Json::exception&) {
      return std::nullopt;
    }
  };
  const auto kept = LoadFile(RealDisk(), FileOf(config), parse);
  if (kept && !kept->damaged) return kept->content.value_or(DirectoryMembers());
  spdlog::warn("{} cannot be used, so it lets nobody in", FileOf(config).string());
  return {};
}

Result<> KeepMembers(const HubConfig& config, const DirectoryMembers& members) {
  const Path file = FileOf(config);
  if (!config.people.ldap) return RealDisk().Remove(file);
  const Json scope = ScopeOf(*config.people.ldap);
  const std::string text = Dump({{"scope", scope}, {"members", members}, {"crc", SumOf(scope, members)}});
  if (RealDisk().ReadFile(file).value_or("") == text) return {};
  Result<> written = RealDisk().ReplaceFile(file, text);
  if (!written) std::ignore = RealDisk().Remove(file);
  return written;
}

}  // namespace pgdiode
