#include <thread>

#include "base/crypto/secret.h"
#include "base/net/udp.h"
#include "base/signals.h"
#include "base/units.h"
#include "cli/commands.h"
#include "ops/commission/link_report.h"
#include "ops/commission/prober.h"
#include "ops/commission/route.h"

namespace pgdiode {
namespace {

struct Options {
  std::string address;
  double rate_mbit = 0;
  double seconds = 120;
  uint32_t payload = LinkBudget().max_payload;
  bool steady = false;
  double wait_seconds = 1800;
};

Result<> SendProbes(const Options& options) {
  const Endpoint to = TRY(Endpoint::Parse(options.address));
  // A larger one would cross in fragments, and be lost twice as often.
  const uint32_t payload = std::min(options.payload, TRY(LargestPayload(to)));
  if (payload < kLeastPayload) {
    return Fail(fmt::format("the route to {} carries payloads of {} bytes, and pgdiode needs {}", to.host,
                            payload, kLeastPayload),
                "raise the MTU of the fibre's port");
  }
  const UdpOutlet outlet = TRY(UdpOutlet::Open(to));
  Prober prober({options.rate_mbit * kMbit, payload, FromSeconds(options.seconds), options.steady},
                RandomNumber(), Now());
  fmt::print(stderr, "Sending payloads of {} bytes to {} at up to {:g} Mbit/s, for {}.\n", payload, to.Text(),
             options.rate_mbit, FormatSeconds(Seconds(prober.length())));
  for (Datagrams batch; const auto next = prober.Poll(Now(), batch); batch.Clear()) {
    TRY(outlet.Send(batch.Views()));
    std::this_thread::sleep_until(*next);
  }
  fmt::print("Sent. This end cannot know what arrived: the receiving end has the results.\n");
  return {};
}

// The kernel counts a wrong UDP checksum as a drop at the socket, though the link is to blame. So a drop is
// an overflow only if the buffer has been crowded since the datagram before it arrived.
class OverflowCounter {
 public:
  explicit OverflowCounter(const UdpInlet& inlet) : inlet_(inlet), crowd_bytes_(inlet.buffer_bytes() / 4) {}

  // Call it as each datagram is handed over.
  uint32_t Before(Instant arrived) {
    const bool dropped = std::exchange(drops_, inlet_.overflows_before()) != inlet_.overflows_before();
    if (dropped && crowded_at_ >= last_arrived_) ++overflows_;
    last_arrived_ = arrived;
    if (inlet_.queued_bytes() > crowd_bytes_) crowded_at_ = Now();
    return overflows_;
  }

 private:
  const UdpInlet& inlet_;
  const size_t crowd_bytes_;
  uint32_t drops_ = 0;
  uint32_t overflows_ = 0;
  Instant last_arrived_;
  Instant crowded_at_ = Instant::min();
};

Result<> ReceiveProbes(const Options& options) {
  const Endpoint listen = TRY(Endpoint::Parse(options.address));
  const sigset_t ending = BlockEndingSignals();
  UdpInlet inlet = TRY(UdpInlet::Open(listen));
  fmt::print(stderr, "Listening on {}, with a socket buffer of {}. Start the sending end.\n", listen.Text(),
             FormatBytes(static_cast<double>(inlet.buffer_bytes())));
  LinkSurvey survey;
  OverflowCounter overflows(inlet);
  const Instant give_up = Now() + FromSeconds(options.wait_seconds);
  Instant speak_at;
  bool over = false;
  for (constexpr timespec kNoWait{}; !over && sigtimedwait(&ending, nullptr, &kNoWait) < 0;) {
    inlet.Wait(100ms);
    const Instant now = Now();
    const bool drained = inlet.Read([&](ByteView datagram, Instant arrived) {
      survey.Take(datagram, arrived, overflows.Before(arrived));
    });
    over = drained && now > survey.ends_at().value_or(give_up);
    if (const auto left = survey.left(); left && !over && now >= speak_at) {
      fmt::print(stderr, "Probes are arriving: {} to go. Ctrl-C gives the results so far.\n",
                 FormatSeconds(Seconds(*left)));
      speak_at = now + std::max<Duration>(30s, *left / 10);
    }
  }
  fmt::print("{}", LinkReport(TRY(survey.Finish(over))));
  return {};
}

}  // namespace

Action DeclareLinktest(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.require_subcommand(1);
  CLI::App* receive = app.add_subcommand(
      "receive", "The corporate end, which prints the results. Stop the receiver, and start this first");
  receive->add_option("--listen", options->address, "As a receiver's link.listen")
      ->required()
      ->type_name("HOST:PORT");
  AddNumber(*receive, "--wait-seconds", options->wait_seconds, 1, 1e6, "For the first probe");

  CLI::App* send = app.add_subcommand("send", "The plant's end. It fills the link, so stop the sender first");
  send->add_option("--to", options->address, "As a sender's link.to")->required()->type_name("HOST:PORT");
  AddNumber(*send, "--rate-mbit", options->rate_mbit, kLeastMbit, kMostMbit, "The fastest rate to try")
      ->required()
      ->default_str("");
  AddNumber(*send, "--seconds", options->seconds, 1, 1e6, "A longer test sees rarer bursts");
  AddNumber(*send, "--max-payload-bytes", options->payload, kLeastPayload, options->payload,
            "The largest UDP payload to try");
  send->add_flag("--steady", options->steady, "Keep to --rate-mbit, to confirm a rate that was found");
  return [=] { return *send ? SendProbes(*options) : ReceiveProbes(*options); };
}

}  // namespace pgdiode
