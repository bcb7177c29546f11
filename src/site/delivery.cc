#include "site/delivery.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/file.h>

#include "base/text/json.h"
#include "base/text/quote.h"
#include "ops/node/data_dir.h"
#include "site/acting_as.h"
#include "site/machine_plan.h"
#include "site/subprocess.h"

namespace pgdiode {
namespace {

constexpr const char* kUnreached = "unreached";  // An Error::code.

// What a machine prints once it has taken a delivery. Those of other releases look for the same words.
std::string Receipt(const std::string& machine, bool running) {
  return machine + (running ? " has reloaded."
                            : " has the file. Start its service with `systemctl enable --now pgdiode-site`.");
}

Result<> StoreSiteFile(const SitePlan& plan) {
  return WriteConfigFile(plan.path, plan.text, plan.has_people ? plan.key_dir : Path());
}

// A machine may hold the last copy of a key that its spools and vaults need.
Result<> CheckSuccessor(const KeyFile& held, const std::string& offered_text, const Path& path) {
  const Fd memory = TRY(MemoryFile(offered_text));
  if (fchmod(memory.get(), 0600) != 0) return FailErrno("cannot protect a file in memory");
  const std::vector<KeyState> offered = TRY(KeyFile::Read(PathOf(memory))).States();
  for (const KeyState& key : held.States()) {
    const auto same = std::ranges::find(offered, key.Name(), &KeyState::Name);
    if (same != offered.end() && (key.state != KeyState::kRevoked || same->state == key.state)) continue;
    return Fail(
        fmt::format("the file that would replace {} is an old copy, or of another installation. It does "
                    "not say that {}",
                    path.string(), key.Text()),
        "copy that machine's file to the one where you make changes. If its keys are no longer "
        "needed, move it away instead");
  }
  return {};
}

Result<> StoreKey(const Path& path, const std::string& text) {
  if (RealDisk().ReadFile(path).value_or("") == text) return {};
  TRY(RealDisk().MakeDirectories(path.parent_path()));
  return RealDisk().ReplaceFile(path, text);
}

// The services need their keys for this, so it stores those that are missing or damaged. `added` lists the
// former.
Result<> TryDelivery(const Delivery& delivery, const SitePlan& plan, const SiteOptions& options,
                     std::vector<Path>& added) {
  const std::set<std::string> needed = KeyFilesOf(plan, delivery.machine);
  for (const auto& file : delivery.key_files) {
    if (!needed.contains(file.first)) return Fail("this machine needs no key file " + Quoted(file.first));
    const Path path = plan.key_dir / file.first;
    if (!RealDisk().Exists(path)) added.push_back(path);
    const Result<KeyFile> held = KeyFile::Read(path);
    TRY(held ? CheckSuccessor(*held, file.second, path) : StoreKey(path, file.second));
  }
  return DataDirInUse(options.state_dir) ? TryInService(options, plan, delivery.machine)
                                         : TryServices(plan, delivery.machine, options.state_dir);
}

Result<> TryAndStoreKeys(const Delivery& delivery, const SitePlan& plan, const SiteOptions& options) {
  const ActingAs owner = ActingAs::OwnerOf(plan.key_dir);
  std::vector<Path> added;
  if (Result<> tried = TryDelivery(delivery, plan, options, added); !tried || delivery.trial) {
    for (const Path& path : added) std::ignore = RealDisk().Remove(path);
    return tried;
  }
  for (const auto& file : delivery.key_files) TRY(StoreKey(plan.key_dir / file.first, file.second));
  return {};
}

// A machine may have been given by hand a key file that is not here.
Result<std::map<std::string, std::string>> ReadKeys(const SitePlan& plan, const std::string& machine) {
  const ActingAs owner = ActingAs::OwnerOf(plan.key_dir);
  std::map<std::string, std::string> files;
  for (const std::string& name : KeyFilesOf(plan, machine)) {
    if (!RealDisk().Exists(plan.key_dir / name)) continue;
    // Under a mirror's or a hub's name, a receiver's file would give that machine keys that it must not have.
    if (const std::string usual = TRY(KeyFile::Read(plan.key_dir / name)).UsualName(); usual != name)
      return Fail(fmt::format("{} is a copy of {}", (plan.key_dir / name).string(), usual),
                  "put the right file back");
    files[name] = TRY(RealDisk().ReadFile(plan.key_dir / name));
  }
  return files;
}

Result<> SendDelivery(const SitePlan& plan, Delivery delivery) {
  delivery.key_files = TRY(ReadKeys(plan, delivery.machine));
  // ssh gives these words to a shell, so all that varies goes on standard input.
  std::vector<std::string> command = plan.machines.at(delivery.machine)->remote_shell;
  command.insert(command.end(), {"pgdiode", "site", "accept"});
  const Fd output = TRY(MemoryFile(""));
  const Result<int> status = RunCommand(command, delivery.Encode(), output.get());
  const std::string printed = TRY(RealDisk().ReadFile(PathOf(output)));
  fmt::print("{}", printed);
  if (!status) return Fail(Error{status.error().message, "", kUnreached});
  if (*status == Delivery::kRefusedStatus)
    return Fail(fmt::format("machine {} refuses it, for the reason above", delivery.machine));
  if (*status != 0)
    return Fail(Error{fmt::format("{} ended with status {}", command[0], *status), "", kUnreached});
  const auto says = [&](bool running) {
    return printed.find(Receipt(delivery.machine, running)) != std::string::npos;
  };
  if (delivery.trial || says(true) || says(false)) return {};
  return Fail(command[0] + " ended with status 0, but `pgdiode site accept` did not answer");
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
  TRY(TryAndStoreKeys(delivery, plan, options));
  if (delivery.trial) return {};
  TRY(StoreSiteFile(plan));
  const bool running = DataDirInUse(options.state_dir);
  TRY(running ? ReloadSite(options) : NoteApplied(options, plan.text));
  fmt::print("{}\n", Receipt(delivery.machine, running));
  return {};
}

Result<Fd> LockSiteFile(const Path& file) {
  Fd lock(open(absolute(file).parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock || flock(lock.get(), LOCK_EX) != 0)
    return FailErrno("cannot lock the directory of " + file.string());
  return lock;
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
    if (!tried && tried.error().code != kUnreached) {
      if (const Result<> noted = NoteRefused(options, plan.text); !noted)
        spdlog::warn("a start of this machine's service would take up the file: {}", noted.error().message);
      return Fail(tried.error().message + ". No machine has taken up the file", tried.error().hint);
    }
    tried ? reached.push_back(name) : behind.push_back(fmt::format("{} ({})", name, tried.error().message));
  }
  TRY(StoreSiteFile(plan));  // This machine need not be one of the site's.
  for (const std::string& name : reached) {
    if (const Result<> done = deliver(name, false); !done)
      behind.push_back(fmt::format("{} ({})", name, done.error().Text()));
  }
  if (behind.empty()) return {};
  return Fail(fmt::format("the change has not reached {}", fmt::join(behind, ", ")),
              "mend that, and run `pgdiode site apply` here again. Any other machine has the change");
}

}  // namespace pgdiode
