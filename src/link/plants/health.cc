#include "link/plants/health.h"

namespace pgdiode {
namespace {

constexpr Duration kPlantSilenceLimit = 2s;

Health Stale(std::string cause, std::string reason) {
  return {State::kStale, std::move(cause), std::move(reason)};
}

}  // namespace

const char* StateName(State state) {
  constexpr std::array kNames = {"starting", "catching_up", "live", "repairing", "stale", "halted", "spare"};
  return kNames.at(static_cast<size_t>(state));
}

std::optional<Error> ClockTrouble(const HeardBeacon& heard) {
  if (heard.timely && heard.delay <= heard.beacon.silence_limit) return std::nullopt;
  const int64_t skew = heard.rough_skew.count();
  if (heard.held_up > heard.beacon.silence_limit) {
    return Error{"beacons come later than they did, so the link is holding packets up",
                 fmt::format("check the link's queue and the sender's link.rate_mbit. If it was a clock that "
                             "moved, run `pgdiode accept-clock --seconds={}` with this node's --config",
                             skew)};
  }
  const bool behind = heard.skew < heard.offset.value_or(0s);
  return Error{fmt::format("the plant's clock is {} ours by {} s{}{}. That counts as the age of the data, "
                           "which still flows",
                           skew > 0 ? "ahead of" : "behind", std::abs(skew),
                           heard.offset ? ", which is not the offset that was accepted" : "",
                           behind ? ", or else the link is holding packets up" : ""),
               "set both clocks, or check that they do differ by so much and run `pgdiode accept-clock` with "
               "this node's --config"};
}

std::optional<Error> PlantsTrouble(const HeardBeacon& heard) {
  const auto named = [](const std::set<RunId>& runs) {
    std::string text;
    for (const RunId run : runs) text += (text.empty() ? "" : " and ") + FormatRun(run);
    return text;
  };
  if (!heard.rivals.empty()) {
    return Error{
        "two plants have sent under one key, as runs " + named(heard.rivals),
        "read `plant.run` in the status of the real plant's sender, and run `pgdiode name-plant` with "
        "that and this node's --config. Stop the clone too"};
  }
  if (heard.unproven != Unproven::kNo && heard.beacon.plant) {
    const std::string command =
        fmt::format("run `pgdiode name-plant {}` with this node's --config", FormatRun(heard.beacon.run));
    if (heard.unproven == Unproven::kTwoPrimaries) {
      return Error{"two servers have taken writes, and " + heard.beacon.doubt.text,
                   "if the one that is shipped is the plant, " + command + ". Otherwise have it stopped"};
    }
    if (heard.unproven == Unproven::kOpenDoubt) {
      return Error{"two servers have taken writes, and the sender that now ships has not seen both",
                   "if the server that it ships is the plant, " + command + ". Otherwise have it stopped"};
    }
    return Error{"the sender is on a new machine, and its primary has restarted, so this may be a clone",
                 "if the plant was moved or its machine replaced, " + command + ". Otherwise stop the clone"};
  }
  if (heard.strays.empty()) return std::nullopt;
  return Error{fmt::format("two plants may be sending under one key. Run {} is ignored, because it is a "
                           "recording, or an operator has named another plant",
                           named(heard.strays)),
               "find the clone of the plant by the run in its sender's status, and stop that"};
}

std::optional<Error> QuotaTrouble(uint64_t senders, uint64_t quota) {
  if (quota >= senders) return std::nullopt;
  return Error{
      "the spool's quota is below the sender's, by which repair is sized, and it cannot borrow the rest from "
      "its disk. So an outage or a backlog can leave a gap",
      fmt::format("make room on the disk, and set spool.quota_mb to {} or more",
                  (senders + (1 << 20) - 1) >> 20)};
}

bool HearsPrimary(const Beacon& beacon) {
  return beacon.plant && beacon.plant->silence <= kPlantSilenceLimit;
}

std::optional<Health> Staleness(const std::optional<HeardBeacon>& heard, Instant now) {
  if (!heard || !heard->Recent(now)) {
    return Stale("silence", "nothing is heard from the plant: the fibre is cut, or the sender is down");
  }
  const Beacon& beacon = heard->beacon;
  if (!heard->rivals.empty()) return Stale(kTwoPlantsCause, PlantsTrouble(*heard)->Text());
  if (const auto trouble = ClockTrouble(*heard)) return Stale("clock", trouble->Text());
  if (!HearsPrimary(beacon)) {
    return Stale("plant_down", "the sender is heard, but gets no WAL from the primary" +
                                   (beacon.trouble.empty() ? "" : " (" + beacon.trouble + ")"));
  }
  if (heard->unproven != Unproven::kNo) return Stale(kTwoPlantsCause, PlantsTrouble(*heard)->Text());
  return std::nullopt;
}

}  // namespace pgdiode
