#include "ops/commission/link_survey.h"

#include <cmath>

#include "base/units.h"

namespace pgdiode {
namespace {

constexpr Duration kReorderWindow = 100ms;
constexpr size_t kMaxUnsettled = 1 << 20;
constexpr Duration kLongestTransit = 1s;
constexpr Duration kStaircasePatience = 8s;  // After the last sizing probe: more than the longest burst.
constexpr uint64_t kRunPackets = 12;         // Even at 30% loss, chance makes one such run in two million.
constexpr Duration kLeastBurst = 20ms;       // An overrun queue loses runs too, but short ones.
constexpr double kSigmas = 4;
constexpr double kLeastExcess = 0.003;
constexpr double kRateMargin = 0.98;
constexpr double kLossMargin = 1.25;
constexpr double kBurstMargin = 1.1;

double Ratio(uint64_t count, double whole) { return static_cast<double>(count) / whole; }

}  // namespace

LinkBudget LinkFindings::Budget() const {
  const double doubt = 2 * std::sqrt(loss / static_cast<double>(packets));
  const double mbit = usable_rate * (clean_steps < steps.size() ? kRateMargin : 1) / kMbit;
  const LinkBudget usual;  // Minutes on a clean link say nothing of its bad days.
  return {std::max(1.0, mbit < 20 ? std::floor(mbit * 10) / 10 : std::floor(mbit)) * kMbit,
          std::max(usual.loss, std::ceil((loss + doubt) * kLossMargin * 1000) / 1000),
          std::max<Duration>(usual.burst, std::chrono::ceil<std::chrono::duration<int64_t, std::centi>>(
                                              longest_burst * kBurstMargin)),
          payload};
}

void LinkSurvey::Take(ByteView datagram, Instant arrived, uint32_t overflows) {
  const auto probe = Probe::Parse(datagram);
  if (!probe) {
    ++found_.strangers;
    return;
  }
  if (latest_ && latest_->test != probe->test) *this = {};
  found_.payload = std::max<uint32_t>(found_.payload, datagram.size());
  const bool newest = !latest_ || probe->number > latest_->number;
  const bool sizing = probe->step == Probe::kSizing;
  if (newest) {
    latest_ = probe;
    const Duration left = probe->length - probe->sent;
    ends_at_ = arrived + kLongestTransit + (sizing ? std::min(left, kStaircasePatience) : left);
  }
  if (sizing) return;
  if ((settled_ && probe->number <= settled_->probe.number) ||
      !unsettled_.try_emplace(probe->number, Arrival{*probe, arrived, overflows}).second) {
    ++found_.repeated;
  } else if (!newest) {
    ++found_.reordered;
  }
  Settle(arrived - kReorderWindow);
}

void LinkSurvey::Settle(Instant before) {
  for (; !unsettled_.empty(); unsettled_.erase(unsettled_.begin())) {
    const Arrival& next = unsettled_.begin()->second;
    if (next.at >= before && unsettled_.size() < kMaxUnsettled) return;
    if (settled_) Count(*settled_, next);
    settled_ = next;
  }
}

// A burst is timed by the kernel's stamps on the probes either side of it, so any error is on the safe side.
// The sender's stamps would add or hide the length of the diode's queue.
void LinkSurvey::Count(const Arrival& previous, const Arrival& next) {
  Tally& tally = tallies_[next.probe.step];
  const uint64_t missing = next.probe.number - previous.probe.number - 1;
  const Duration gap = next.at - previous.at;
  // The kernel may count many joined datagrams as one drop, so the whole gap is put down to it.
  if (missing > 0 && next.overflows != previous.overflows) {
    tally.own_drops += missing;
    return;
  }
  found_.watched += gap;
  const bool burst = missing >= kRunPackets && gap >= kLeastBurst;
  if (!burst && next.probe.step != previous.probe.step) return;
  if (missing >= kRunPackets) tally.longest_run = std::max(tally.longest_run, gap);
  if (burst) {
    ++tally.bursts;
    return;
  }
  ++tally.arrived;
  tally.lost += missing;
  tally.sending += std::max<Duration>(next.probe.sent - previous.probe.sent, 0s);
  tally.arriving += gap;
}

bool LinkSurvey::Tally::LosesMoreThan(const Tally& slower) const {
  const double both = Ratio(lost + slower.lost, static_cast<double>(sent() + slower.sent()));
  const double variance =
      both * (1 - both) * (1 / static_cast<double>(sent()) + 1 / static_cast<double>(slower.sent()));
  return loss() - slower.loss() > std::max(kLeastExcess, kSigmas * std::sqrt(variance));
}

LinkSurvey::Tally LinkSurvey::Pool(std::span<const Tally> tallies) {
  Tally pool;
  for (const Tally& tally : tallies) {
    pool.arrived += tally.arrived;
    pool.lost += tally.lost;
  }
  return pool;
}

// The link is overrun from the step at which it, and every faster one, loses more than the slower ones did.
size_t LinkSurvey::CleanSteps(std::span<const Tally> tallies) {
  for (size_t clean = 1; clean < tallies.size(); ++clean) {
    const Tally slower = Pool(tallies.first(clean));
    if (std::ranges::all_of(tallies.subspan(clean), [&](const Tally& t) { return t.LosesMoreThan(slower); }))
      return clean;
  }
  return tallies.size();
}

Result<LinkFindings> LinkSurvey::Finish(bool whole) {
  if (!latest_) {
    return Fail(fmt::format("no probe arrived, and {} other datagrams did", found_.strangers),
                "start `pgdiode linktest send` after this end. Its machine needs a route and, for unicast, "
                "a static neighbour entry. On this one, rp_filter or a firewall may drop the probes");
  }
  if (found_.payload < latest_->payload) {
    return Fail(fmt::format("the link carried payloads of {} bytes, but none of {}", found_.payload,
                            latest_->payload),
                fmt::format("test again, and give the sending end --max-payload-bytes {}", found_.payload));
  }
  if (const Duration silence = latest_->length - latest_->sent; whole && silence > kLongestBurst) {
    return Fail(fmt::format("nothing arrived in the last {} of the test", FormatSeconds(Seconds(silence))),
                "if the sending end ran to its end, the link failed. Mend it, and test again");
  }
  Settle(Instant::max());

  LinkFindings found = found_;
  const auto packet = static_cast<double>(found.payload + kFramingBytes);
  std::vector<Tally> tallies;
  for (const auto& [step, tally] : tallies_) {
    found.own_drops += tally.own_drops;
    if (tally.sending == 0s) continue;
    tallies.push_back(tally);
    // A queue can hide a step's excess from its loss, but not from the time that it took to arrive.
    found.steps.push_back({packet * Ratio(tally.sent(), Seconds(tally.sending)),
                           packet * Ratio(tally.arrived, Seconds(std::max(tally.sending, tally.arriving))),
                           tally.loss(), tally.own_drops});
  }
  if (tallies.empty()) return Fail("too few probes arrived to measure anything", "test for longer");
  found.clean_steps = CleanSteps(tallies);
  const Tally clean = Pool(std::span(tallies).first(found.clean_steps));
  found.loss = clean.loss();
  found.packets = clean.sent();
  if (found.loss > kMostLoss || (found.clean_steps == 1 && tallies.size() > 1)) {
    return Fail(fmt::format("even at {:.1f} Mbit/s the link lost {:.1f}% of packets, so it may be slower",
                            found.steps[0].offered / kMbit, 100 * found.steps[0].loss),
                "test again, and give the sending end a lower --rate-mbit");
  }
  // The first step that overran the link shows what it carries when it is full.
  for (size_t i = 0; i <= found.clean_steps && i < tallies.size(); ++i) {
    const LinkFindings::Step& step = found.steps[i];
    found.usable_rate =
        std::max(found.usable_rate, std::min(step.offered, step.delivered / (1 - found.loss)));
  }
  const Duration overrun_gap = std::max(kLeastBurst, FromSeconds(kRunPackets * packet / found.usable_rate));
  for (size_t i = 0; i < tallies.size(); ++i) {
    if (i >= found.clean_steps && tallies[i].longest_run < overrun_gap) continue;
    found.bursts += tallies[i].bursts;
    found.longest_burst = std::max(found.longest_burst, tallies[i].longest_run);
  }
  return found;
}

}  // namespace pgdiode
