#include "cli/commands.h"
#include "cli/receivers.h"

namespace pgdiode {
namespace {

constexpr Duration kListenFor = 1s;

Result<> NamePlant(const Path& config, const std::string& run) {
  Receivers receivers = TRY(Receivers::Of(config));
  BeaconTracker tracker(receivers.verifier(), {});
  TRY(receivers.Listen(kListenFor, tracker));
  const Roll roll = TRY(tracker.Naming(run, Now(), WallNow()));
  return receivers.Tell(
      {.roll = roll}, [&](const Catalog& reply) { return reply.roll.named_at() == roll.named_at(); },
      fmt::format("the plant is the one that sends run {}", run));
}

}  // namespace

Action DeclareNamePlant(CLI::App& app) {
  const auto* config = AddConfigOption(app, "receiver's or mirror's");
  const auto* run = app.add_option("run", "`plant.run` of the real plant's sender")->required();
  return [=] { return NamePlant(Value(config), Value(run)); };
}

}  // namespace pgdiode
