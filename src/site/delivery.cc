#include "site/delivery.h"

#include <fmt/ranges.h>

#include "base/text/json.h"
#include "base/text/quote.h"
#include "ops/node/data_dir.h"
#include "site/acting_as.h"
#include "site/machine_plan.h"
#include "site/subprocess.h"

namespace pgdiode {
namespace {

constexpr const char* kUnreached = "unreached";  // An Error::code.

Result<> StoreSiteFile(const SitePlan& plan) {
  return WriteConfigFile(plan.path, plan.text, plan.has_people ? plan.key_dir : Path());
}

Result<> StoreKeys(const Delivery& delivery, const SitePlan& plan) {
  Disk& disk = RealDisk();
  const std::set<std::string> needed = KeyFilesOf(plan, delivery.machine);
  for (const auto& file : delivery.key_files) {
    if (!needed.contains(file.first)) return Fail("this machine needs no key file " + Quoted(file.first));
    if (disk.ReadFile(plan.key_dir / file.first).value_or("") == file.second) continue;
    TRY(disk.MakeDirectories(plan.key_dir));
    TRY(disk.ReplaceFile(plan.key_dir / file.first, file.second));
  }
  return {};
}

// A machine may have been given by hand a key file that is not here.
Result<std::map<std::string, std::string>> ReadKeys(const SitePlan& plan, const std::string& machine) {
  const ActingAs owner = ActingAs::OwnerOf(plan.key_dir);
  std::map<std::string, std::string> files;
  for (const std::string& name : KeyFilesOf(plan, machine)) {
    if (!RealDisk().Exists(plan.key_dir / name)) continue;
    TRY(KeyFile::Read(plan.key_dir / name));
    files[name] = TRY(RealDisk().ReadFile(plan.key_dir / name));
  }
  return files;
}

Result<> SendDelivery(const SitePlan& plan, Delivery delivery) {
  delivery.key_files = TRY(ReadKeys(plan, delivery.machine));
  // ssh gives these words to a shell, so all that varies goes on standard input.
  std::vector<std::string> command = plan.machines.at(delivery.machine)->remote_shell;
  command.insert(command.end(), {"pgdiode", "site", "accept"});
  const Result<int> status = RunCommand(command, delivery.Encode());
  if (!status) return Fail(Error{status.error().message, "", kUnreached});
  if (*status == Delivery::kRefusedStatus)
    return Fail(fmt::format("machine {} refuses it, for the reason above", delivery.machine));
  if (*status != 0)
    return Fail(Error{fmt::format("{} ended with status {}", command[0], *status), "", kUnreached});
  return {};
}

}  // namespace

std::string Delivery::Encode() const {
  return Dump({{"machine", machine}, {"site_file", site_file}, {"key_files", key_files}, {"trial", trial}});
}

Result<Delivery> Delivery::Decode(std::string_view text) {
  try {
    const Json json = Json::parse(text);
    return Delivery{json.at("machine").get<std::string>(), json.at("site_file").get<std::string>(),
                    json.at("key_files").get<std::map<std::string, std::string>>(),
                    json.at("trial").get<bool>()};
  } catch (const Json::exception&) {  // Its text could quote a key.
    return Fail("this input is not from `pgdiode site apply`");
  }
}

Result<> AcceptDelivery(const Delivery& delivery, const SiteOptions& options) {
  const SitePlan plan = TRY(SitePlan::Parse(delivery.site_file, options.file));
  {
    const ActingAs owner = ActingAs::OwnerOf(plan.key_dir);
    TRY(StoreKeys(delivery, plan));
    TRY(TryServices(plan, delivery.machine, options.state_dir));
  }
  if (delivery.trial) return {};
  TRY(StoreSiteFile(plan));
  const bool running = DataDirInUse(options.state_dir);
  if (running) TRY(ReloadSite(options));
  fmt::print("{} {}.\n", delivery.machine,
             running ? "has reloaded"
                     : "has the file. Start its service with `systemctl enable --now pgdiode-site`");
  return {};
}

Result<> ApplySite(const SitePlan& plan, const SiteOptions& options) {
  const std::string here = TRY(FindThisMachine(plan, options.machine));
  const auto deliver = [&](const std::string& machine, bool trial) {
    const Delivery delivery{machine, plan.text, {}, trial};
    return machine == here ? AcceptDelivery(delivery, options) : SendDelivery(plan, delivery);
  };
  std::vector<std::string> reached;
  std::vector<std::string> behind;
  for (const auto& [name, machine] : plan.machines) {
    const Result<> tried = deliver(name, true);
    if (!tried && tried.error().code != kUnreached)
      return Fail(tried.error().message + ". No machine has taken up the file", tried.error().hint);
    tried ? reached.push_back(name) : behind.push_back(fmt::format("{} ({})", name, tried.error().message));
  }
  TRY(StoreSiteFile(plan));  // This machine need not be one of the site's.
  for (const std::string& name : reached) {
    if (const Result<> done = deliver(name, false); !done)
      behind.push_back(fmt::format("{} ({})", name, done.error().message));
  }
  if (behind.empty()) return {};
  return Fail(fmt::format("the change has not reached {}", fmt::join(behind, ", ")),
              "mend that, and run `pgdiode site apply` here again. Any other machine has the change");
}

}  // namespace pgdiode
