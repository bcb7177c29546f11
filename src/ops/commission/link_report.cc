#include "ops/commission/link_report.h"

#include "base/net/udp.h"
#include "base/units.h"

namespace pgdiode {

std::string LinkReport(const LinkFindings& found) {
  std::string text = "# Sent, Mbit/s   Arrived   Lost outside bursts   Dropped here\n";
  for (size_t i = 0; i < found.steps.size(); ++i) {
    const LinkFindings::Step& step = found.steps[i];
    text +=
        fmt::format("# {:12.1f} {:9.1f} {:20.2f}% {:14}{}\n", step.offered / kMbit, step.delivered / kMbit,
                    100 * step.loss, step.own_drops, i < found.clean_steps ? "" : "   too fast");
  }
  text += "#\n";
  const auto line = [&](const char* name, const std::string& value) {
    text += fmt::format("# {:17}{}\n", name, value);
  };
  const bool overrun = found.clean_steps < found.steps.size();
  line("Usable rate", fmt::format("{:.1f} Mbit/s{}", found.usable_rate / kMbit,
                                  overrun ? "" : " or more: that is the fastest that arrived"));
  line("Random loss", fmt::format("{:.2f}% of {} packets", 100 * found.loss, found.packets));
  line("Bursts", fmt::format("{} in {}, and the longest loss lasted {} ms", found.bursts,
                             FormatSeconds(Seconds(found.watched)), found.longest_burst / 1ms));
  line("Largest payload", fmt::format("{} bytes, the largest that was tried", found.payload));
  line("Other packets", fmt::format("{} out of order, {} repeated, {} damaged or not probes", found.reordered,
                                    found.repeated, found.strangers));
  line("Dropped here",
       fmt::format("{} packets at this machine's socket, which are not counted against the link",
                   found.own_drops));
  if (found.own_drops > 0) {
    line("HINT:", fmt::format("a receiver would drop them too. Run sysctl net.core.rmem_max={}, and leave it "
                              "a free core",
                              UdpInlet::kWantedBuffer / 2));
  }
  const LinkBudget budget = found.Budget();
  if (budget.burst > kLongestBurst)
    line("HINT:", "the longest loss was an outage, which repair heals. Test again to see the usual bursts");
  return text + fmt::format(
                    "\n[link]\nrate_mbit = {:g}\nloss_percent = {:g}\nburst_ms = {}\n"
                    "max_payload_bytes = {}\n",
                    budget.bytes_per_second / kMbit, 100 * std::min(budget.loss, kMostLoss),
                    std::min(budget.burst, kLongestBurst) / 1ms, budget.max_payload);
}

}  // namespace pgdiode
