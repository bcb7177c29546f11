#include "cli/restore_options.h"

#include <spdlog/spdlog.h>

#include "base/signals.h"
#include "cli/progress.h"
#include "cli/receivers.h"
#include "link/plants/primary_clock.h"
#include "ops/node/data_dir.h"
#include "ops/node/past_settings.h"
#include "past/moments/target.h"

namespace pgdiode {
namespace {

Result<WallTime> ReadPlantClock(const Path& config) {
  if (config.empty()) return Fail("no --config names a receiver that hears it");
  Receivers receivers = TRY(Receivers::Of(config));
  const Duration max_skew = TRY(LoadMirrorConfig(config)).max_skew;
  BeaconTracker tracker(receivers.verifier(), max_skew);
  TRY(receivers.Listen(100ms, tracker));
  return ReadPrimaryClock(tracker.latest(), tracker.offset(), max_skew);
}

// Either `config` or `vault` may be empty.
Result<RestoreSetup> SetUp(const MirrorConfig& mirror, const Path& config, const Path& vault) {
  if (mirror.keys.role != Role::kMirror)
    return Fail("only a mirror's key may restore, since the result has every table and password hash");
  const auto past = vault.empty() ? TRY(LoadPastConfig(config)) : std::nullopt;
  if (vault.empty() && !past)
    return Fail("this mirror keeps no vault", "set past.keep_days in its configuration, or give --vault");
  if (geteuid() == 0)
    return Fail("PostgreSQL does not run as root", "run this as the user that runs the mirror");

  // PostgreSQL's notes on starting from a backup speak of corruption, which would alarm for nothing.
  spdlog::set_level(spdlog::level::warn);
  RestoreSetup setup{
      .vault_directory = past ? past->directory : vault,
      .keys = {mirror.keys.verifier.OfThePast(), mirror.keys.exports},
      .server = {.standby = mirror.standby, .work_dir = "/var/tmp", .mirror_data_dir = mirror.data_dir}};
  setup.server.standby.port = 0;
  if (!config.empty()) setup.moments = TRY(moments::LoadConfig(config));
  setup.server.allowed = setup.moments.allowed;
  if (!config.empty() && VetDataDir(mirror.data_dir, DataDirOwner(mirror)).value_or(false)) {
    setup.server.work_dir = mirror.data_dir;
    setup.logbook = mirror.logbook;
  }
  return setup;
}

}  // namespace

Result<RestoreSetup> LoadRestoreSetup(const Path& config) {
  return SetUp(TRY(LoadMirrorConfig(config)), config, {});
}

RestoreOptions::RestoreOptions(CLI::App& app)
    : config(AddConfigOption(app, "mirror's")->required(false)),
      at(app.add_option("--at", "A time with its zone, such as \"2027-01-05 14:03:00-05\", or a WAL position")
             ->type_name("MOMENT")),
      period_(app.add_option("--period",
                             "After a fork, the history that is meant, as `pgdiode past` numbers them")
                  ->type_name("NUMBER")
                  ->check(CLI::Range(1, INT32_MAX).description(""))),
      vault_(app.add_option("--vault", "A copy of the vault, to use in place of the mirror's")
                 ->type_name("DIR")),
      key_(app.add_option(
                  "--keys",
                  "With --vault, the mirror's key file. With --for-plant, the sender's or the auditor's")
               ->type_name("FILE")
               ->excludes(config)),
      root_(app.add_option("--root", "The root directory of the system that the plant ran then")
                ->type_name("DIR")),
      bin_dir_(app.add_option("--bin-dir", "The programs of the PostgreSQL that the plant ran then")
                   ->type_name("DIR")),
      work_dir_(
          app.add_option("--work-dir",
                         "Where to put the pages that replay changes (the mirror's data_dir, or /var/tmp)")
              ->type_name("DIR")) {
  period_->needs(at);
}

Result<RestoreSetup> RestoreOptions::Load() const {
  if (!*config && !*key_) return Fail("no vault was named", "give --config, or --vault and --keys");
  const MirrorConfig mirror =
      *config ? TRY(LoadMirrorConfig(Value(config))) : MirrorConfig{{TRY(LoadKeys(Value(key_)))}};
  RestoreSetup setup = TRY(SetUp(mirror, Value(config), Value(vault_)));
  if (*root_) setup.server.standby.root = RootDirectory(Value(root_));
  if (*bin_dir_) setup.server.standby.bin_dir = Value(bin_dir_);
  if (*work_dir_) setup.server.work_dir = Value(work_dir_);
  return setup;
}

Result<PinnedMoment> RestoreOptions::Pin(const RestoreSetup& setup, Trust trust,
                                         const std::stop_token& stop) const {
  std::optional<RestoreTarget> target;
  const auto plant_now = [&] { return ReadPlantClock(Value(config)); };
  if (*at) target = {TRY(ParseRestoreTarget(Value(at), plant_now)), *period_ ? period_->as<uint32_t>() : 0};
  return PinMoment(setup.vault_directory, setup.keys, target, trust, setup.server,
                   ShowProgress("Writing the database before the gap"), stop);
}

std::stop_token StopOnSignal() {
  std::stop_source stop;
  std::thread([stop, signals = BlockEndingSignals()]() mutable {
    int number = 0;
    sigwait(&signals, &number);
    stop.request_stop();
    while (sigwait(&signals, &number) != 0 || number != SIGINT) continue;
    _exit(1);
  }).detach();
  return stop.get_token();
}

OnRestoreProgress ShowProgress(std::string doing) {
  return [doing = std::move(doing), shown = std::make_shared<std::optional<Progress>>()](uint64_t done,
                                                                                         uint64_t total) {
    if (!*shown) shown->emplace(doing, total);
    (*shown)->Show(done);
  };
}

}  // namespace pgdiode
