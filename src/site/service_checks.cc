#include "site/service_checks.h"

#include "base/text/quote.h"
#include "past/history/config.h"

namespace pgdiode {
namespace {

// What only one service can have.
class Claims {
 public:
  // `scope` is a machine or a historian. Two claims on one thing clash unless their `part`s are set and
  // differ.
  Result<> Add(const SiteService& service, const std::string& key, const std::string& scope,
               const std::string& thing, const std::string& part = "") {
    std::vector<Claim>& earlier = claims_[{scope, thing}];
    for (const Claim& other : earlier) {
      if (!part.empty() && !other.part.empty() && part != other.part) continue;
      const bool given = service.given_at.contains(key);
      return Fail(fmt::format("{}: {} and {} would both have {}",
                              given ? service.Where(key) : other.service->Where(other.key),
                              other.service->Title(), service.Title(), thing),
                  fmt::format("set {} for one of them alone, or leave it out", given ? key : other.key));
    }
    earlier.push_back({&service, key, part});
    return {};
  }

 private:
  struct Claim {
    const SiteService* service;
    std::string key;
    std::string part;
  };
  std::map<std::pair<std::string, std::string>, std::vector<Claim>> claims_;
};

Result<> CheckRequired(const SiteService& service) {
  for (const SettingSpec& spec : service.kind->settings) {
    if (!std::holds_alternative<setting::Required>(spec.fallback) || service.values.Has(spec.key)) continue;
    return Fail(fmt::format("{}: {} needs {}", service.placed_at, service.Title(), spec.key),
                fmt::format("set it under [{}]", service.kind->name));
  }
  return {};
}

Result<> CheckMirrorName(const SiteService& service, Claims& claims) {
  const std::string name = service.values.Text("name");
  if (name.size() > 63) {
    return Fail(
        fmt::format("{}: {} has a name of more than 63 bytes", service.Where("name"), service.Title()),
        fmt::format("set name under [historian.{}.{}.on.{}]", service.historian, service.kind->name,
                    service.machine->name));
  }
  return claims.Add(service, "name", service.historian, "the name " + Quoted(name));
}

// A machine's receivers share one socket for each address. One for all addresses leaves its port to no other.
Result<> CheckFibres(const SitePlan& plan) {
  const auto covers = [](const std::string& host, const std::string& other) {
    return host != other && (host == "::" || (host == "0.0.0.0" && other.find(':') == std::string::npos));
  };
  // By machine and port, each host and the place that sets it.
  std::map<std::pair<std::string, uint16_t>, std::map<std::string, std::string>> sockets;
  for (const SiteService* service : plan.Services()) {
    if (service->kind != &Kinds().receiver) continue;
    for (const char* key : {"link.listen", "link2.listen"}) {
      const std::optional<Endpoint> listen = service->values.OptionalAddress(key);
      if (!listen) continue;
      auto& hosts = sockets[{service->machine->name, listen->port}];
      for (const auto& [host, where] : hosts) {
        if (!covers(host, listen->host) && !covers(listen->host, host)) continue;
        return Fail(fmt::format("{}: the receivers on {} cannot listen on both {} and {}",
                                IsWildcard(*listen) ? where : service->Where(key), service->machine->name,
                                Endpoint{host, listen->port}.Text(), listen->Text()),
                    "give them the same address, or different ports");
      }
      hosts.emplace(listen->host, service->Where(key));
    }
  }
  return {};
}

}  // namespace

Result<> CheckServices(const SitePlan& plan) {
  Claims claims;
  for (const SiteService* service : plan.Services()) {
    TRY(CheckRequired(*service));
    const std::string& machine = service->machine->name;
    for (const auto& port : service->kind->ports) {
      if (const auto address = service->values.OptionalAddress(port.first)) {
        TRY(claims.Add(*service, port.first, machine, fmt::format("port {}", address->port),
                       IsWildcard(*address) ? "" : address->host));
      }
    }
    if (service->kind->key_role.empty()) continue;
    for (const char* key : kServiceDirectories) {
      if (!service->values.given().contains(key) || service->values.Text(key).empty()) continue;
      const Path directory = (service->values.File(key) / "").lexically_normal();
      TRY(claims.Add(*service, key, machine, "the directory " + directory.string()));
    }
    if (service->kind->key_role != "mirror") continue;
    TRY(CheckMirrorName(*service, claims));
    if (const auto kept = history::ReadConfig(service->values, {}); !kept) {
      return Fail(fmt::format("for the mirror of \"{}\" on {}, {}", service->historian, machine,
                              kept.error().message),
                  kept.error().hint);
    }
  }
  return CheckFibres(plan);
}

}  // namespace pgdiode
