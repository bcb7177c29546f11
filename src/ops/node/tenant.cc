#include "ops/node/tenant.h"

#include <systemd/sd-daemon.h>

#include "base/text/toml_file.h"
#include "ops/node/data_dir.h"
#include "ops/node/trial.h"

namespace pgdiode {
namespace {

constexpr Duration kTick = 250ms;
constexpr Duration kFirstRetry = 1s;
constexpr Duration kLongestRetry = 16s;

// On disk before it takes effect, unless the disk fails: that must not keep an operator from the cure.
void NoteCommand(Logbook& logbook, const std::string& command) {
  if (command == kOpenCommand) {
    logbook.Note("override", "an operator opens the mirror, though it may show older data than before");
  } else {
    logbook.Note(command == kReseedCommand ? "reseed" : "command",
                 fmt::format("an operator asks for \"{}\"", command));
  }
  std::ignore = logbook.Flush();
}

}  // namespace

std::string NodeSetup::TextOf(const Path& file) {
  return RealDisk().ReadFile(file, TomlFile::kMaxBytes).value_or("");
}

std::shared_ptr<NodeSetup> NodeSetup::Read(const Path& file, const Loader& load) {
  for (;;) {
    NodeSetup setup{TextOf(file), load(file)};
    if (setup.text == TextOf(file)) return std::make_shared<NodeSetup>(std::move(setup));
  }
}

Tenant::Tenant(Path file, std::shared_ptr<NodeSetup> setup, const Loader& load, PassOn pass_on,
               std::function<void()> on_end, bool alone)
    : file_(std::move(file)),
      load_(load),
      pass_on_(std::move(pass_on)),
      on_end_(std::move(on_end)),
      alone_(alone),
      setup_(std::move(setup)),
      thread_(StartThread("node", [this](const std::stop_token& stop) {
        Supervise(stop);
        ended_ = true;
        on_end_();
      })) {}

std::optional<Result<>> Tenant::answer() const {
  if (is_leaving()) return std::nullopt;
  const bool ended = ended_;
  const auto [question, outcome] = answer_.Get();
  return ended || question == asked_.count() ? std::optional(outcome) : std::nullopt;
}

void Tenant::Supervise(const std::stop_token& stop) {
  if (!alone_) thread_owner = file_.filename().string();
  for (Duration retry = kFirstRetry; !stop.stop_requested(); retry = std::min(2 * retry, kLongestRetry)) {
    const uint64_t question = asked_.count();
    if (!setup() || failure()) setup_.Set(NodeSetup::Read(file_, load_));
    std::optional<Claim> claim;
    const Result<> outcome = Run(*setup(), claim, stop);
    if (outcome) return;
    if (claim) ObeyAfterFailure(*claim, outcome);
    failure_.Set(outcome.error());
    NoteStart(outcome);
    answer_.Set({question, outcome});
    if (alone_) return;
    on_end_();
    spdlog::error("{}. Trying again in {} s", outcome.error().Text(), Seconds(retry));
    for (const Instant due = Now() + retry;
         Now() < due && asked_.count() == question && !stop.stop_requested();) {
      asked_.Wait(question, Now() + kTick, stop);
      if (claim) ObeyAfterFailure(*claim, outcome);
    }
  }
}

// A reload is how its file is mended, so it passes that on.
void Tenant::ObeyAfterFailure(Claim& claim, const Result<>& failure) const {
  while (std::optional<GivenCommand> command = claim.control.Next()) {
    if (!alone_ && (command->text == kReloadCommand || command->text == kConfirmCommand)) {
      Obey(
          std::move(*command), [&](const std::string&) { return failure; }, claim.logbook);
    } else {
      command->Answer(failure);
    }
  }
}

// Returns on a stop request, or with an error.
Result<> Tenant::Run(NodeSetup& setup, std::optional<Claim>& held, const std::stop_token& stop) {
  if (!setup.launch) return Fail(setup.launch.error());
  const NodeConfig& config = setup.launch->config;
  if (!alone_) thread_owner = config.keys.verifier.historian();
  auto claim = WithHint(ClaimDataDir(config), "data_dir must be a directory in which this user can write");
  const Result<> serving = Serve(config);  // Even so, since that is where a failure shows.
  ControlSocket& control = held.emplace(TRY(std::move(claim)), config).control;
  TRY(serving);
  return RunClaimed(setup, control, stop);
}

Result<> Tenant::RunClaimed(NodeSetup& setup, ControlSocket& control, const std::stop_token& stop) {
  const NodeConfig& config = setup.launch->config;
  if (setup.keys) {
    setup.keys->Poll(Now());
  } else {
    setup.keys = TRY(KeyWatch::Start(config));
  }
  watch_.Set(setup.keys);

  const std::unique_ptr<Node> node = TRY(setup.launch->start());
  node_.Set(node.get());
  failure_.Set(std::nullopt);
  sd_notify(0, "READY=1");  // With several historians, the first is enough: one must not hold up the rest.
  spdlog::info("the {} of historian \"{}\" has started", RoleName(config.keys.role),
               config.keys.verifier.historian());
  NoteStart({});
  const auto take_up_keys = [&] { node->TakeUpKeys(); };
  bool restarts = false;
  std::optional<std::string> ordered;  // The file's text when an operator asked for the restart.
  const auto act = [&](const std::string& command) -> Result<> {
    if (command != kRestartCommand) return node->Act(command);
    const std::string text = NodeSetup::TextOf(file_);
    TRY(TryNextStart(*setup.launch, text));
    restarts = true;
    ordered = text;
    return {};
  };
  std::optional<Error> fatal;
  while (!(fatal = node->Fatal()) && !stop.stop_requested()) {
    while (std::optional<GivenCommand> command = control.Next()) {
      if (command->text.starts_with(kExportCommand)) {
        NoteCommand(*config.logbook, "export --copy");
        node->Export(std::move(*command));
      } else {
        Obey(std::move(*command), act, config.logbook);
      }
    }
    const uint64_t question = asked_.count();
    if (question != answer_.Get().first) answer_.Set({question, setup.keys->Reload(take_up_keys)});
    setup.keys->Poll(Now(), take_up_keys);
    if (outdated_.exchange(false)) {
      spdlog::info("{} has changed, so the node restarts", file_.string());
      restarts = true;
    }
    if (restarts) {
      const Result<> trial = TryNextStart(*setup.launch, ordered);
      ProcessTroubles().Note("the restart is put off", trial);
      node->RestartInTurn(trial.has_value());
    }
    asked_.Wait(question, Now() + kTick, stop);
  }
  node_.Set(nullptr);
  if (fatal) config.logbook->Note("halt", fatal->Text());
  std::ignore = config.logbook->Flush();
  if (fatal) return Fail(*fatal);
  return {};
}

// The next process reads the file as it is then. An operator may have `ordered` the restart to get another
// release or another sandbox, so this process cannot judge that text's keys or read-only directories.
Result<> Tenant::TryNextStart(const Launch& running, const std::optional<std::string>& ordered) const {
  const std::shared_ptr<NodeSetup> next = NodeSetup::Read(file_, load_);
  const bool trusted = next->text == ordered;
  if (!next->launch) return trusted ? Result<>() : Fail(next->launch.error());
  TRY(TryClaims(*next->launch, {running}));
  const Result<> tried = TryLaunch(*next->launch);
  return trusted && !tried && tried.error().code == kReadOnlyDirectory ? Result<>() : tried;
}

void Tenant::NoteStart(const Result<>& outcome) {
  if (!first_start()) first_start_.Set(outcome);
}

void Tenant::Obey(GivenCommand command, const ControlSocket::Act& act,
                  const std::shared_ptr<Logbook>& logbook) const {
  const auto given = std::make_shared<GivenCommand>(std::move(command));
  if (given->text == kConfirmCommand)
    return pass_on_(given->text, [given](const Result<>& outcome) { given->Answer(outcome); });
  spdlog::info("an operator asks for \"{}\"", given->text);
  NoteCommand(*logbook, given->text);
  const auto answer = [given, logbook](const Result<>& outcome) {
    if (!outcome)
      logbook->Note("command", fmt::format("\"{}\" fails: {}", given->text, outcome.error().message));
    std::ignore = logbook->Flush();
    given->Answer(outcome);
  };
  // A reload may stop this very thread.
  given->text == kReloadCommand ? pass_on_(given->text, answer) : answer(act(given->text));
}

Result<> Tenant::Serve(const NodeConfig& config) {
  const std::string address = config.status_listen ? config.status_listen->Text() : "";
  keys_.Set(config.keys);
  if (status_ && address == status_address_) return {};
  status_.reset();
  status_address_ = address;
  if (config.status_listen) status_ = TRY(ServeStatus(*config.status_listen, [this] { return Status(); }));
  return {};
}

Json Tenant::Status() {
  return node_.With([this](Node* node) {
    if (node) {
      Json status = node->Status();
      watch_.Get()->Describe(status);
      return status;
    }
    const std::optional<Error> failed = failure();
    return StatusOf(*keys_.Get(), failed ? Health{State::kHalted, "failed", failed->Text()}
                                         : Health{State::kStarting, "start", "reading the data directory"});
  });
}

}  // namespace pgdiode
