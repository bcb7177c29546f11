#include "ops/fleet/fleet_file.h"

#include <boost/algorithm/string/predicate.hpp>
#include <set>

namespace pgdiode {

Result<Fleet> ReadFleet(TomlFile& file) {
  Fleet fleet{file.OptionalAddress("listen")};
  const size_t historians = file.CountTables("historian");
  if (historians == 0)
    file.Complain("historian", "is missing", "begin each historian with a line that says [[historian]]");
  std::set<std::string> names;
  std::set<std::string> addresses;
  const auto add_members = [&](const std::string& key, const std::string& historian, const char* role) {
    for (const Endpoint& address : file.Addresses(key, 0)) {
      if (!addresses.insert(address.Text()).second)
        file.Complain(key, "lists " + address.Text() + ", which is listed earlier too");
      fleet.members.push_back({historian, role, address});
    }
  };
  for (size_t i = 0; i < historians; ++i) {
    const std::string table = fmt::format("historian[{}]", i);
    const std::string name = file.Text(table + ".name");
    if (!names.insert(name).second) file.Complain(table + ".name", "is that of an earlier historian");
    const size_t before = fleet.members.size();
    for (const char* role : {"sender", "receiver", "mirror"})
      add_members(fmt::format("{}.{}s", table, role), name, role);
    fleet.balancers[name] = file.Addresses(table + ".balancers", 0);
    if (fleet.members.size() == before)
      file.Complain(table, "has no nodes", "list the status_listen addresses of its receivers and mirrors");
  }
  add_members("hubs", "", "hub");
  if (fleet.members.size() > Fleet::kMaxNodes)
    file.Complain("historian", fmt::format("lists more than {} nodes", Fleet::kMaxNodes), "split the fleet");
  TRY(file.Finish());
  return fleet;
}

Result<Endpoint> ParseStatusUrl(std::string_view url) {
  constexpr std::string_view kScheme = "http://";
  std::string_view rest = url;
  if (boost::istarts_with(rest, kScheme)) rest.remove_prefix(kScheme.size());
  if (rest.ends_with('/')) rest.remove_suffix(1);
  if (rest.ends_with("/status")) rest = rest.substr(0, rest.rfind('/'));
  if (auto endpoint = Endpoint::Parse(rest)) return endpoint;
  return Fail(fmt::format("\"{}\" is not a status address", url),
              "write it like http://10.0.0.2:6190, or give a file with --config");
}

}  // namespace pgdiode
