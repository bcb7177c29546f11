#include "site/balancer_addresses.h"

#include <spdlog/spdlog.h>

#include "base/sweep.h"

namespace pgdiode {

void BalancerAddresses::Follow(const SitePlan& plan, const std::string& machine, const Path& state_dir) {
  std::map<Path, Balancer::NamedServers> files;
  for (const SiteHistorian& historian : plan.historians) {
    for (const SiteService* service : historian.Of(Kinds().balancer)) {
      if (service->machine->name != machine) continue;
      const Balancer balancer = Balancer::Of(historian, *service, state_dir);
      if (!balancer.named_servers.empty()) files[balancer.address_file] = balancer.named_servers;
    }
  }
  files_.Set(files);
  std::ignore =
      Sweep(RealDisk(), state_dir / Balancer::kAddressDirectory, std::regex(R"(.+\.[0-9a-f]{8,16}(\.new)?)"),
            [&](const Path& file) { return files.contains(file); });
  if (files.empty() || watch_) return;
  AllowManyFiles();
  watch_ = std::make_unique<MirrorWatch>();
  threads_.Start("addresses", [this](const std::stop_token& stop) {
    do {
      WriteFiles(stop);
    } while (Sleep(1s, stop));
  });
}

void BalancerAddresses::WriteFiles(const std::stop_token& stop) {
  const std::map<Path, Balancer::NamedServers> files = files_.Get();
  std::vector<Endpoint> all;
  for (const auto& [file, servers] : files) {
    for (const auto& [server, endpoint] : servers) all.push_back(endpoint);
  }
  watch_->Watch(all, stop);
  const MirrorContacts contacts = watch_->contacts();
  Disk& disk = RealDisk();
  for (const auto& [file, servers] : files) {
    std::string text;
    for (const auto& [server, endpoint] : servers) {
      if (const MirrorContact& contact = contacts.at(endpoint.Text()); contact.address)
        text += fmt::format("{} {}\n", server, contact.NumericHost());
    }
    if (stop.stop_requested() || disk.ReadFile(file).value_or("") == text) continue;
    Result<> written = disk.MakeDirectories(file.parent_path());
    if (written) written = disk.ReplaceFile(file, text);
    if (!written) spdlog::error("{}", written.error().Text());
  }
}

}  // namespace pgdiode
