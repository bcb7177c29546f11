#include "ops/node/host.h"

#include "ops/node/trial.h"
#include "ops/node/wait_until.h"

namespace pgdiode {
namespace {

constexpr Duration kStopPatience = 1min;
constexpr Duration kAnswerPatience = 90s;
constexpr const char* kUndecided = "undecided";  // An Error::code.

}  // namespace

Host::Host(std::vector<Path> paths, const std::vector<Path>& files, const Loader& load,
           const HostOptions& options, std::function<void()> wake)
    : paths_(std::move(paths)),
      load_(load),
      options_(options),
      wake_(std::move(wake)),
      alone_(files.size() == 1 && files == paths_) {
  if (!alone_) AllowManyFiles();
  for (const Path& file : files) wanted_[file] = nullptr;
  StartMissing();
}

Host::~Host() {
  for (auto& [file, tenant] : tenants_) tenant.RequestStop();
}

Result<> Host::Tend() {
  for (const auto& obey : commands_.With([](auto& waiting) { return std::exchange(waiting, {}); })) obey();
  ForgetStopped();
  StartMissing();
  const std::optional<Error> first = tenants_.at(wanted_.begin()->first).failure();
  const auto has_failed = [&](const auto& entry) { return tenants_.at(entry.first).failure().has_value(); };
  if (first && std::ranges::all_of(wanted_, has_failed)) return Fail(*first);
  return {};
}

Result<> Host::Reload() {
  Result<> outcome = TakeUpFiles();
  const bool refused = !outcome && outcome.error().code != kUndecided;
  if (refused) {
    spdlog::error("the reload changes nothing: {}", outcome.error().Text());
    std::ignore = options_.admit(WantedFiles());
  }
  ProcessTroubles().Note("the last reload", refused ? outcome : Result<>());
  return outcome;
}

Result<> Host::TakeUpFiles() {
  const std::vector<Path> files = TRY(ListConfigFiles(paths_));
  TRY(options_.admit(files));
  WaitUntil(kAnswerPatience, [&] {
    return std::ranges::all_of(tenants_, [](const auto& entry) { return entry.second.setup() != nullptr; });
  });
  for (auto& [file, setup] : wanted_) setup = tenants_.at(file).setup();
  const Setups before = wanted_;
  Setups next;
  for (const Path& file : files) {
    const std::shared_ptr<NodeSetup> old = before.contains(file) ? before.at(file) : nullptr;
    next[file] = old && old->text == NodeSetup::TextOf(file) ? old : NodeSetup::Read(file, load_);
    if (next[file] != old) TRY(TryLaunch(TRY(next[file]->launch)));
  }

  std::vector<Launch> running;
  for (const auto& [file, setup] : before) {
    if (setup && setup->launch) running.push_back(*setup->launch);
  }
  for (const Path& file : files) {
    if (before.contains(file) && before.at(file) == next[file]) continue;
    const Launch& launch = *next[file]->launch;
    TRY(TryClaims(launch, running));
    if (launch.config.keys.role != Role::kMirror) continue;
    tenants_.at(file).RestartInTurn();  // It is alone in its process.
    return {};
  }

  Result<> outcome = SwitchTo(next);
  if (outcome || outcome.error().code == kUndecided) return outcome;
  if (const Result<> back = SwitchTo(before); !back)
    outcome.error().message += ". With the settings of before: " + back.error().message;
  return outcome;
}

// All that it replaces stop before any starts, since they may trade ports, directories or a fibre.
Result<> Host::SwitchTo(const Setups& next) {
  const auto lacked_by = [](const Setups& others, const Setups& setups) {
    std::vector<Path> files;
    for (const auto& [file, setup] : setups) {
      if (!others.contains(file) || others.at(file) != setup) files.push_back(file);
    }
    return files;
  };
  std::vector<Path> leaving = lacked_by(next, wanted_);
  const std::vector<Path> coming = lacked_by(wanted_, next);
  for (const Path& file : leaving) {
    spdlog::info("the node of {} {}", file.string(), next.contains(file) ? "restarts" : "stops");
    tenants_.at(file).RequestStop();
  }
  const bool stopped = WaitUntil(kStopPatience, [&] {
    ForgetStopped();
    std::erase_if(leaving, [&](const Path& file) { return !tenants_.contains(file); });
    return leaving.empty();
  });
  if (!stopped) spdlog::warn("the node of {} has not stopped yet", leaving.front().string());
  wanted_ = next;
  StartMissing();
  return Await(coming, &Tenant::first_start);
}

std::vector<Path> Host::WantedFiles() const {
  std::vector<Path> files;
  files.reserve(wanted_.size());
  for (const auto& [file, setup] : wanted_) files.push_back(file);
  return files;
}

Result<> Host::Confirm() {
  for (auto& [file, tenant] : tenants_) tenant.Ask();
  return Await(WantedFiles(), &Tenant::answer);
}

// Waits for that word from each of the files' tenants, or for the first that is bad.
Result<> Host::Await(const std::vector<Path>& files, std::optional<Result<>> (Tenant::*word)() const) const {
  Result<> outcome;
  WaitUntil(kAnswerPatience, [&] {
    outcome = {};
    for (const Path& file : files) {
      const std::optional<Result<>> said = (tenants_.at(file).*word)();
      if (!said) {
        outcome = Fail(Error{fmt::format("the node of {} has yet to take up its file", file.string()),
                             "`pgdiode status` says how it is doing", kUndecided});
      } else if (!*said) {
        outcome = Fail(fmt::format("{}: {}", file.string(), said->error().message), said->error().hint);
        return true;
      }
    }
    return outcome.has_value();
  });
  return outcome;
}

void Host::ForgetStopped() {
  std::erase_if(tenants_, [&](const auto& entry) {
    if (!entry.second.has_stopped()) return false;
    options_.stopped(entry.first);
    return true;
  });
}

void Host::StartMissing() {
  const Tenant::PassOn pass_on = [this](const std::string& command, const auto& answer) {
    const auto obey = [this, command, answer] { answer(command == kReloadCommand ? Reload() : Confirm()); };
    commands_.With([&](auto& waiting) { waiting.push_back(obey); });
    wake_();
  };
  for (const auto& [file, setup] : wanted_)
    tenants_.try_emplace(file, file, setup, load_, pass_on, wake_, alone_);
}

}  // namespace pgdiode
