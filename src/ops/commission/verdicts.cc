#include "ops/commission/verdicts.h"

#include <cmath>
#include <map>

#include "base/units.h"
#include "link/plants/health.h"
#include "sender/link_limits.h"

namespace pgdiode {
namespace {

std::string Size(uint64_t bytes) { return FormatBytes(static_cast<double>(bytes)); }

void JudgeNeighbour(const Route& route, Checklist& found) {
  const std::string cure = fmt::format(
      "run `ip neighbour replace {} lladdr MAC dev {} nud permanent`, with the MAC address of the receiving "
      "port",
      route.next_hop, route.device);
  if (route.neighbour == Route::Neighbour::kStatic) {
    found.Ok("neighbour", route.next_hop + " has a static entry");
  } else if (route.neighbour == Route::Neighbour::kLearnt) {
    found.Add(Finding::kWarning, "neighbour",
              {route.next_hop + " has a learnt entry, which lasts only while something answers", cure});
  } else if (route.neighbour == Route::Neighbour::kMissing) {
    found.Add(Finding::kFailure, "neighbour",
              {route.next_hop + " has no entry. Nothing answers ARP across a diode, so the kernel would drop "
                                "every packet in silence",
               cure});
  }
}

}  // namespace

Checklist JudgeRoute(const Endpoint& to, const Route& route, uint32_t largest_payload,
                     const LinkBudget& budget) {
  constexpr std::array kKinds = {"unicast", "broadcast", "multicast", "loopback"};
  Checklist found;
  const std::string way =
      fmt::format("{} is {} on {}", to.Text(), kKinds.at(static_cast<size_t>(route.kind)), route.device);
  if (!route.carrier) {
    found.Add(
        Finding::kFailure, "route",
        {way + ", which has no carrier",
         "a port sends only while it receives light. Feed it from a splitter, and turn autonegotiation off"});
  } else if (route.by_default) {
    found.Add(Finding::kWarning, "route",
              {way + ", but only by the default route",
               fmt::format("if that is not the fibre's port, run `ip route add {} dev PORT`", to.host)});
  } else {
    found.Ok("route", way);
  }
  JudgeNeighbour(route, found);

  const uint32_t packet = Planner(budget, 0).limits().symbol_size + kPacketOverhead;
  if (packet <= largest_payload) {
    found.Ok("mtu", fmt::format("packets of {} bytes leave {} whole", packet, route.device));
  } else {
    found.Add(
        Finding::kFailure, "mtu",
        {fmt::format("packets of {} bytes would leave {} in fragments, and be lost twice as often", packet,
                     route.device),
         largest_payload < kLeastPayload
             ? "raise the port's MTU"
             : fmt::format("set link.max_payload_bytes = {}, or raise the port's MTU", largest_payload)});
  }
  return found;
}

Checklist JudgeSpace(const std::vector<SpaceNeed>& needs) {
  std::map<uint64_t, std::vector<SpaceNeed>> by_file_system;
  for (const SpaceNeed& need : needs) by_file_system[need.file_system].push_back(need);
  Checklist found;
  for (const auto& [id, sharers] : by_file_system) {
    uint64_t growth = 0;
    uint64_t for_repair = 0;
    for (const SpaceNeed& need : sharers) {
      growth += std::max(need.growth_bytes, need.repair_bytes);
      for_repair += need.repair_bytes;
    }
    const std::string facts =
        fmt::format("{}{} may grow by {}, and the disk has {} free", sharers[0].directory,
                    sharers.size() > 1 ? fmt::format(" and {} more", sharers.size() - 1) : "", Size(growth),
                    Size(sharers[0].free_bytes));
    if (growth <= sharers[0].free_bytes) {
      found.Ok("space", facts);
    } else if (for_repair > sharers[0].free_bytes) {
      found.Add(
          Finding::kFailure, "space",
          {facts + ". Each receiver must hold its sender's quota, or an outage can leave a gap",
           "free some space or move data_dir. Or lower the sender's spool.quota_mb, and accept that only "
           "shorter outages heal"});
    } else {
      found.Add(
          Finding::kWarning, "space",
          {facts,
           "free some space, move data_dir, or lower a spool.quota_mb. `pgdiode plan` gives the sizes"});
    }
  }
  return found;
}

Checklist JudgeFibre(const std::string& address, const std::vector<Demand>& demands, const LinkBudget& link) {
  Checklist found;
  if (demands.size() < link.historians) {
    found.Add(Finding::kUnknown, "link",
              {fmt::format("{} of the plants that send to {} did not say how much they write",
                           link.historians - demands.size(), address),
               "run this again once they answer"});
  }
  if (demands.empty()) return found;
  double wal = 0;
  for (const Demand& demand : demands) wal += demand.wal_bytes_per_second;
  const std::string facts =
      fmt::format("{} {} of WAL a second. If that packs {:.0f} times, the {:.0f} Mbit/s to {}",
                  demands.size() == 1 ? "the plant writes" : fmt::format("{} plants write", demands.size()),
                  FormatBytes(wal), demands.front().packing, link.bytes_per_second / kMbit, address);
  if (ForecastRepair(demands, link) >= Repair::kTight) {
    found.Ok("link", facts + " have room for its repair");
    return found;
  }
  const std::map<Repair, double> rates = LeastRates(demands, link);
  const double needed = rates.contains(Repair::kShared) ? rates.at(Repair::kShared) / kMbit : kMostMbit;
  found.Add(Finding::kWarning, "link",
            {facts + " have no room for its repair, so a cut can leave a gap",
             fmt::format("raise link.rate_mbit to {:.0f}, or move a historian to another fibre. `pgdiode "
                         "plan --wal-dir` measures the packing",
                         std::ceil(needed))});
  return found;
}

Checklist JudgeBeacon(const std::optional<HeardBeacon>& heard, std::optional<uint64_t> quota, Instant now) {
  Checklist found;
  if (!heard || !heard->Recent(now)) {
    found.Add(
        Finding::kUnknown, "plant",
        {fmt::format("nothing has been heard of the sender{}. It may be down, use other keys or another "
                     "address, or the fibre may be cut",
                     heard ? " for " + FormatSeconds(Seconds(now - heard->at)) : ""),
         "run `pgdiode check` on the plant side, and `pgdiode linktest` across the diode"});
    return found;
  }
  const Beacon& beacon = heard->beacon;
  if (beacon.trouble.empty()) {
    found.Ok("plant", "the sender's beacons arrive, under these keys");
  } else {
    found.Add(Finding::kWarning, "plant",
              {"the sender says: " + beacon.trouble, "run `pgdiode check` on the plant side"});
  }
  if (const auto trouble = ClockTrouble(*heard)) found.Add(Finding::kFailure, "clock", *trouble);
  if (const auto trouble = PlantsTrouble(*heard)) found.Add(Finding::kFailure, "plant", *trouble);
  if (const auto trouble = quota ? QuotaTrouble(beacon.limits.spool_quota_bytes, *quota) : std::nullopt)
    found.Add(Finding::kFailure, "quota", *trouble);
  found.Add(Finding::kUnknown, "plant",
            {"the primary's settings and the sender's disk can be checked only on the plant side"});
  return found;
}

}  // namespace pgdiode
