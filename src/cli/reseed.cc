#include "cli/commands.h"
#include "link/channel/channel.h"
#include "link/channel/messages.h"
#include "ops/node/control.h"
#include "ops/node/node.h"

namespace pgdiode {
namespace {

Result<bool> AskToMoveOn(const Endpoint& mirror, const MirrorConfig& config) {
  const auto channel = TRY(Channel::Connect(mirror, *config.keys.channel, {}));
  TRY(channel->Send(EncodeRequest(MoveOnRequest{})));
  return TRY(channel->Receive()) == Bytes{1};
}

Result<> MoveAllOn(const MirrorConfig& config) {
  if (!config.channel)
    return Fail("this mirror has no channel.listen", "run `pgdiode reseed` for each mirror");
  std::vector<Endpoint> mirrors = config.siblings;
  mirrors.insert(mirrors.begin(), *config.channel);
  size_t silent = 0;
  for (const Endpoint& mirror : mirrors) {
    const Result<bool> moves = AskToMoveOn(mirror, config);
    silent += moves ? 0 : 1;
    fmt::print("{}: {}\n", mirror.Text(),
               !moves   ? moves.error().message
               : *moves ? "it will move on from its gap"
                        : "it is not halted at a gap, and stays as it is");
  }
  if (silent == 0) return {};
  return Fail(fmt::format("{} of {} mirrors did not answer", silent, mirrors.size()),
              "run this again once they are up");
}

}  // namespace

Action DeclareReseed(CLI::App& app) {
  const auto* config = AddConfigOption(app, "mirror's");
  const auto* cancel = app.add_flag("--cancel")->description("Keep the old database, and remove the new one");
  const auto* all = app.add_flag("--all")
                        ->description("This mirror and its siblings, if they are halted at a gap")
                        ->excludes("--cancel");
  return [=]() -> Result<> {
    if (*all) return MoveAllOn(TRY(LoadMirrorConfig(Value(config))));
    TRY(SendCommand(TRY(LoadMirrorConfig(Value(config))).data_dir,
                    *cancel ? kCancelReseedCommand : kReseedCommand));
    fmt::print("{} `pgdiode status` shows its progress.\n",
               *cancel ? "The mirror will keep its database, unless it has replaced that already."
                       : "The mirror will patch its database or build a new one, and answer from the old one "
                         "meanwhile.");
    return {};
  };
}

}  // namespace pgdiode
