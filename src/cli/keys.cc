#include "ops/keys/keys.h"

#include <charconv>

#include "cli/commands.h"
#include "cli/key_report.h"
#include "link/channel/client.h"

namespace pgdiode {
namespace {

constexpr Duration kBeaconWait = 5s;
constexpr const char* kCopyFiles =
    "Next, run `pgdiode site apply`, or without a site file, copy these files to the nodes. Nodes take them "
    "up within a second, and nothing restarts.";

Result<> Rotate(const Path& path) {
  if (TRY(KeyFile::Read(path)).holder == Holder::kSender) {
    PrintKeyChange(TRY(RotatePlantKey(path)),
                   "Next, give the enrolment to `pgdiode site add` on the corporate side, or without a site "
                   "file, to `pgdiode enrol`. Then run `pgdiode keys activate` here.");
  } else {
    PrintKeyChange(
        TRY(RotateChannelKey(path)),
        fmt::format(
            "{}\nOnce every node's status lists the new key, run `pgdiode keys revoke` on the old one.",
            kCopyFiles));
  }
  return {};
}

Extent FurthestHeld(const Catalog& catalog) {
  Extent furthest{.lsn = 1};  // Zero is for --everything.
  for (const RunSummary& run : catalog.runs) {
    const Lsn lsn = run.facts.is_copy  ? run.facts.log_start
                    : run.held.empty() ? 0
                                       : run.held.rbegin()->upper();
    furthest = std::max(furthest, {run.facts.system_id, lsn});
  }
  return furthest;
}

struct Reached {
  Extent present;
  Extent abandoned;  // By any other history.
};

// How far the plant had got once it had stopped signing with `old`. Nothing if it is not heard to have.
Result<std::optional<Reached>> HandoverPoint(ReceiverClient& receiver, const Verifier& verifier, KeyId old) {
  // A frame may have been in the making as the first beacon under the new key was, so the second one counts.
  Bytes first;
  for (const Instant deadline = Now() + kBeaconWait; Now() < deadline; Sleep(100ms, {})) {
    Catalog catalog = TRY(receiver.Describe({}));
    if (catalog.beacons.empty()) continue;
    const Bytes& heard = catalog.beacons.front().beacon;
    const auto beacon = Beacon::Parse(heard, verifier);
    if (!beacon || !beacon->plant || Verifier::ClaimedKey(heard) == old) continue;
    if (first.empty()) first = heard;
    if (heard == first) continue;
    std::erase_if(catalog.runs, [&](const RunSummary& run) {
      return run.run == beacon->run || run.run == beacon->copy.run || !catalog.roll.Vouched(run.run);
    });
    return Reached{{beacon->plant->system_id, beacon->plant->flushed}, FurthestHeld(catalog)};
  }
  return std::nullopt;
}

struct Revocation {
  std::string id;
  std::string receiver;
  bool now = false;
  bool again = false;
  bool everything = false;

  Result<Reached> Point(const Path& path, const PlantKey& key) const {
    if (everything) return Reached{};
    if (key.revoked_at && !again) return Reached{*key.revoked_at, key.abandoned_at.value_or(Extent{})};
    if (key.revoked_at && key.revoked_at->lsn == 0) {
      return Fail(
          fmt::format("plant key {} vouches for nothing, and nodes refuse a file that takes that back", id),
          "send a new base copy under a new key. Nothing was changed");
    }
    if (receiver.empty()) {
      return Fail(
          "a plant key goes on vouching for what it has signed, and a receiver must say how much that is",
          "add --receiver with a receiver's channel.listen. In a site, its usual port is 29000 plus the "
          "historian's number");
    }
    const Keys keys = TRY(LoadKeys(path));
    ReceiverClient client(TRY(Endpoint::Parse(receiver)), *keys.channel, {});
    auto point = now ? client.Describe({}).map(
                           [](const Catalog& held) { return std::optional(Reached{FurthestHeld(held)}); })
                     : HandoverPoint(client, keys.verifier, key.id());
    if (!point) {
      return Fail(
          fmt::format("cannot ask the receiver at {}: {}", receiver, point.error().message),
          point.error().hint.empty() ? "check that it is running, or name another" : point.error().hint);
    }
    if (*point) return **point;
    return Fail(
        fmt::format(
            "the plant is not heard streaming under any key but {}, so to revoke it could stop the mirrors",
            id),
        "run `pgdiode keys activate` on the plant side first. If the key is stolen, add --now. Nothing "
        "was changed");
  }

  Result<> Run(const Path& path) const {
    KeyId number = 0;
    if (id.size() != 8 || std::from_chars(id.data(), &id[8], number, 16).ptr != &id[8])
      return Fail("a key's id is 8 hexadecimal digits", "`pgdiode keys show` lists them");
    const KeyFile keys = TRY(KeyFile::Read(path));
    const auto key = std::ranges::find(keys.plant, number, &PlantKey::id);
    const bool of_plant = keys.holder == Holder::kReceiver && key != keys.plant.end();
    const Reached reached = of_plant ? TRY(Point(path, *key)) : Reached{};
    PrintKeyChange(TRY(RevokeKey(path, number, reached.present, reached.abandoned)), kCopyFiles);
    if (of_plant && now) {
      fmt::print(
          "Once the plant has a new key, run this with --again in place of --now, to accept what the real "
          "sender has signed in between.\n");
    }
    return {};
  }
};

}  // namespace

Action DeclareKeys(CLI::App& app) {
  app.require_subcommand(1);
  const auto file = std::make_shared<std::string>();
  const auto verb = [&](const char* name, const char* help, const char* whose) {
    CLI::App* sub = app.add_subcommand(name, help);
    sub->add_option("file", *file, whose)->required()->type_name("FILE");
    return sub;
  };
  const auto* show = verb("show", "List a file's keys, without their secrets", "Any key file");
  const auto* rotate = verb("rotate", "Add a new plant key or channel key beside the old one",
                            "The sender's key file for a plant key, or the receivers' for a channel key");
  const auto* activate =
      verb("activate", "Have the sender move to its new key, once that is enrolled", "The sender's key file");
  const auto* reissue =
      verb("reissue", "Write the mirrors', auditors' and hubs' files again", "The receivers' key file");

  auto* revoke = verb("revoke", "Stop accepting a key (corporate side)", "The receivers' key file");
  const auto revocation = std::make_shared<Revocation>();
  revoke->add_option("id", revocation->id, "The key's id, as `pgdiode keys show` gives it")->required();
  auto* receiver = revoke
                       ->add_option("--receiver", revocation->receiver,
                                    "For a plant key, a running receiver's channel.listen")
                       ->type_name("HOST:PORT");
  revoke->add_flag("--now", revocation->now, "Even if the plant still uses it, which stops the mirrors")
      ->needs(receiver);
  revoke->add_flag("--again", revocation->again, "Accept what the plant went on to sign with it after --now")
      ->needs(receiver);
  revoke
      ->add_flag("--everything", revocation->everything,
                 "Let it vouch for nothing, not even what it signed before")
      ->excludes(receiver);

  return [=]() -> Result<> {
    if (*show) {
      PrintKeys(TRY(KeyFile::Read(*file)));
    } else if (*reissue) {
      PrintKeyChange(TRY(Reissue(*file)), fmt::format("No key has changed. {}", kCopyFiles));
    } else if (*activate) {
      PrintKeyChange(
          TRY(ActivatePlantKey(*file)),
          "A running sender moves within a second. Next, run `pgdiode keys revoke` on the corporate side.");
    } else {
      return *rotate ? Rotate(*file) : revocation->Run(*file);
    }
    return {};
  };
}

}  // namespace pgdiode
