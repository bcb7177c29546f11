#include "site/delivery.h"

#include <fmt/ranges.h>

#include "base/text/json.h"
#include "base/text/quote.h"
#include "ops/node/data_dir.h"
#include "site/acting_as.h"
#include "site/machine_plan.h"
#include "site/serial.h"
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

Path UnappliedFile(const SiteOptions& options) { return options.file.string() + ".unapplied"; }

Result<KeyFile> ParseKeys(const std::string& text) {
  const Fd memory = TRY(MemoryFile(text));
  if (fchmod(memory.get(), 0600) != 0) return FailErrno("cannot protect a file in memory");
  return KeyFile::Read(PathOf(memory));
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
    TRY(held ? held->CheckSuccessor(TRY(ParseKeys(file.second)), path) : StoreKey(path, file.second));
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

// Fails if the delivery would undo what the record holds.
Result<> AddToRecord(const Delivery& delivery, const SitePlan& plan, AppliedRecord& record) {
  if (!delivery.force) TRY(record.Check(plan, delivery.past));
  const size_t sent = delivery.past.history.size();
  if (delivery.force || sent > record.history.size() || (sent == 1 && record.history.size() == 1))
    record.history = delivery.past.history;
  record.Note(plan);
  for (const std::string& name : KeyFilesOf(plan, delivery.machine)) {
    const auto sent = delivery.key_files.find(name);
    const bool is_sent = sent != delivery.key_files.end();
    const Result<KeyFile> keys = is_sent ? ParseKeys(sent->second) : KeyFile::Read(plan.key_dir / name);
    if (!keys) continue;
    // An old file that is here already holds up nothing. Its nodes refuse it.
    Result<> current = record.CheckRevocations(*keys);
    if (current || delivery.force) {
      record.NoteRevocations(*keys);
    } else if (is_sent) {
      return current;
    }
  }
  return {};
}

Result<> TryAndRecord(const Delivery& delivery, const SitePlan& plan, const SiteOptions& options) {
  AppliedRecord tried = AppliedRecord::Load(options);
  TRY(AddToRecord(delivery, plan, tried));
  TRY(TryAndStoreKeys(delivery, plan, options));
  if (delivery.trial) return {};
  // Another machine's delivery may have come meanwhile.
  return AppliedRecord::Change(options,
                               [&](AppliedRecord& record) { return AddToRecord(delivery, plan, record); });
}

// The file is in its place, and in the record.
Result<> PutInForce(const SitePlan& plan, const std::string& machine, SiteOptions options) {
  options.force = false;
  const bool running = DataDirInUse(options.state_dir);
  TRY(running ? ReloadSite(options) : NoteApplied(options, plan.text));
  fmt::print("{}\n", Receipt(machine, running));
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
  if (!delivery.refused) delivery.key_files = TRY(ReadKeys(plan, delivery.machine));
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

// One run of `site apply`.
class Rollout {
 public:
  Rollout(const SitePlan& plan, const SiteOptions& options) : plan_(plan), options_(options) {
    const AppliedRecord record = AppliedRecord::Load(options);
    past_ = {record.history, record.last_good_ms};
  }

  Result<> Try() {
    here_ = TRY(FindThisMachine(plan_, options_.machine));
    for (const auto& [name, machine] : plan_.machines) {
      const Delivery trial = For(name, true);
      Result<> tried = name == here_ ? TryAndRecord(trial, plan_, options_) : SendDelivery(plan_, trial);
      if (!tried && tried.error().code != kUnreached) return tried;
      tried ? reached_.push_back(name)
            : behind_.push_back(fmt::format("{} ({})", name, tried.error().message));
    }
    return {};
  }

  // This machine need not be one of the site's.
  Result<> StoreHere(const std::string& loaded) const {
    TRY(CheckUnedited(loaded));
    TRY(AppliedRecord::Change(
        options_, [&](AppliedRecord& record) { return AddToRecord(For(here_, false), plan_, record); }));
    return StoreSiteFile(plan_);
  }

  Result<> Deliver() {
    // A person's removal waits for no other machine's programs.
    std::stable_partition(reached_.begin(), reached_.end(), [&](const std::string& name) {
      return std::ranges::any_of(plan_.shared, [&](const SiteService& service) {
        return service.kind == &Kinds().hub && service.machine->name == name;
      });
    });
    for (const std::string& name : reached_) {
      if (const Result<> done = name == here_ ? DeliverHere() : SendDelivery(plan_, For(name, false)); !done)
        behind_.push_back(fmt::format("{} ({})", name, done.error().Text()));
    }
    if (behind_.empty()) return {};
    return Fail(
        fmt::format("the change has not reached {}", fmt::join(behind_, ", ")),
        fmt::format("mend that, and run `pgdiode site apply{}` here again. Any other machine has the change",
                    options_.force ? " --force" : ""));
  }

 private:
  Delivery For(const std::string& machine, bool trial) const {
    return {machine, plan_.text, {}, trial, past_, options_.force};
  }

  Result<> CheckUnedited(const std::string& text) const {
    if (TRY(RealDisk().ReadFile(plan_.path)) == text) return {};
    return Fail(plan_.path.string() + " was changed while this command ran", "run it again");
  }

  Result<> DeliverHere() const {
    TRY(CheckUnedited(plan_.text));
    return PutInForce(plan_, here_, options_);
  }

  const SitePlan& plan_;
  const SiteOptions& options_;
  SendersPast past_;
  std::string here_;
  std::vector<std::string> reached_;
  std::vector<std::string> behind_;
};

// `hubs` is a plan that has the machines which run one. Returns what to add to the error.
std::string DeliverRemovals(const SitePlan& hubs, const std::string& text, const SiteOptions& options) {
  const std::string here = FindThisMachine(hubs, options.machine).value_or("");
  std::string missed;
  for (const SiteService& service : hubs.shared) {
    if (service.kind != &Kinds().hub) continue;
    const std::string& name = service.machine->name;
    const Result<> taken =
        name == here
            ? TakeRemovals(options, text)
            : SendDelivery(hubs, {.machine = name, .site_file = text, .trial = true, .refused = true});
    if (!taken) missed += fmt::format(". Its removals have not reached {} ({})", name, taken.error().message);
  }
  return missed;
}

Error NothingApplied(const Error& cause) {
  return {cause.message + ". No machine has taken up the file", cause.hint, kNothingApplied};
}

}  // namespace

std::string Delivery::Encode() const {
  Json json = {{"machine", machine}, {"site_file", site_file}, {"key_files", key_files}, {"trial", trial}};
  json.update({{"history", past.history}, {"last_good_ms", past.last_good_ms}});
  if (force) json["force"] = true;
  if (refused) json["refused"] = true;
  return Dump(json);
}

Result<Delivery> Delivery::Decode(std::string_view text) {
  try {
    const Json json = Json::parse(text);
    return Delivery{json.at("machine").get<std::string>(),
                    json.at("site_file").get<std::string>(),
                    json.at("key_files").get<std::map<std::string, std::string>>(),
                    json.at("trial").get<bool>(),
                    {json.value("history", SiteHistory()), json.value("last_good_ms", int64_t{0})},
                    json.value("force", false),
                    json.value("refused", false)};
  } catch (const Json::exception&) {  // Its text could quote a key.
    return Fail("this input is not from `pgdiode site apply`");
  }
}

Result<> AcceptDelivery(const Delivery& delivery, const SiteOptions& options) {
  if (delivery.refused) return TakeRemovals(options, delivery.site_file);
  const SitePlan plan = TRY(SitePlan::Parse(delivery.site_file, options.file));
  const AppliedRecord earlier = AppliedRecord::Load(options);  // The sender's history may replace its own.
  TRY(TryAndRecord(delivery, plan, options));
  if (delivery.trial) return {};
  if (const auto held = RealDisk().ReadFile(plan.path);
      held && WithSerial(*held, SerialOf(plan.text)) != plan.text && !earlier.Knows(*held) &&
      !AppliedRecord::Load(options).Knows(*held)) {
    TRY(WriteConfigFile(UnappliedFile(options), *held, plan.key_dir));
    fmt::print("{} had an edit that was never applied. It is now in {} there.\n", delivery.machine,
               UnappliedFile(options).string());
  }
  TRY(StoreSiteFile(plan));
  return PutInForce(plan, delivery.machine, options);
}

Result<> ApplySiteFile(const SiteOptions& options) {
  const std::string text = TRY(RealDisk().ReadFile(options.file, TomlFile::kMaxBytes));
  const Result<SitePlan> plan = SitePlan::Parse(text, options.file);
  Result<> applied = plan ? ApplySite(*plan, options) : Fail(plan.error());
  if (applied || (plan && applied.error().code != kNothingApplied) || !RemovesSomebody(options, text))
    return applied;
  const Result<SitePlan> last_good = LastGoodPlan(options);
  if (!last_good && !plan) return applied;
  Error error = applied.error();
  error.message += DeliverRemovals(last_good ? *last_good : *plan, text, options);
  return Fail(error);
}

Result<> TrySite(const SitePlan& plan, const SiteOptions& options) {
  const Result<> tried = Rollout(plan, options).Try();
  if (!tried) return Fail(NothingApplied(tried.error()));
  return {};
}

Result<> ApplySite(const SitePlan& plan, const SiteOptions& options,
                   const std::optional<std::string>& loaded) {
  if (RealDisk().Exists(UnappliedFile(options))) {
    fmt::print("{} has an edit that another machine's file replaced. It is not in force.\n",
               UnappliedFile(options).string());
  }
  const SitePlan numbered =
      TRY(SitePlan::Parse(AppliedRecord::Load(options).Numbered(plan.text, options.force), plan.path));
  Rollout rollout(numbered, options);
  Result<> ready = rollout.Try();
  if (ready) ready = rollout.StoreHere(loaded.value_or(plan.text));
  if (ready) return rollout.Deliver();
  if (const Result<> noted = NoteRefused(options, plan.text); !noted)
    spdlog::warn("a start of this machine's service would take up the file: {}", noted.error().message);
  return Fail(NothingApplied(ready.error()));
}

}  // namespace pgdiode
