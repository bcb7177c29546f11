// pgdiode-diode: a lossy one-way UDP proxy that stands in for the fibre.
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>

#include "base/signals.h"
#include "tools/diode/proxy.h"

namespace pgdiode::diode {
namespace {

void AddMilliseconds(CLI::App& app, const char* name, Duration& value, const char* help, double least = 0) {
  app.add_option_function<double>(
         name, [&value](double ms) { value = FromSeconds(ms / 1000); }, help)
      ->check(CLI::Range(least, 1e9).description(""))
      ->default_str(fmt::format("{}", Seconds(value) * 1000));
}

void AddPercent(CLI::App& app, const char* name, double& value, const char* help) {
  app.add_option(name, value, help)->check(CLI::Range(0.0, 100.0).description(""));
}

Endpoint ParseOption(const std::string& text) {
  const auto endpoint = Endpoint::Parse(text);
  if (!endpoint) throw CLI::ValidationError(endpoint.error().Text());
  return *endpoint;
}

void AddOptions(CLI::App& app, ProxyOptions& options) {
  app.add_option_function<std::string>(
         "--listen", [&](const std::string& text) { options.listen = ParseOption(text); },
         "Where the sender sends to, as ADDRESS:PORT")
      ->required();
  app.add_option_function<std::vector<std::string>>(
         "--to",
         [&](const std::vector<std::string>& texts) {
           std::transform(texts.begin(), texts.end(), std::back_inserter(options.to), ParseOption);
         },
         "Receivers, as ADDRESS:PORT")
      ->multi_option_policy(CLI::MultiOptionPolicy::TakeAll);
  app.add_flag("--tunnel", options.tunnel, "Reach each receiver over TCP, through its --tunnel-exit");

  LinkShape& link = options.link;
  app.add_option("--seed", link.seed, "Decides every loss");
  app.add_option("--rate-mbit", link.rate_mbit, "Line rate, counting 66 bytes of framing a packet")
      ->check(CLI::Range(0.001, 1e6).description(""));
  app.add_option("--queue-bytes", link.queue_bytes, "Size of the queue before the line");
  app.add_option("--max-payload", link.max_payload, "Larger UDP payloads are dropped");
  AddPercent(app, "--loss-percent", link.loss_percent, "Random loss, the same for all receivers");
  AddPercent(app, "--destination-loss-percent", options.destination_loss_percent,
             "Further random loss, drawn for each receiver apart");
  AddMilliseconds(app, "--burst-ms", link.burst, "Length of a burst of total loss; 0 for none");
  AddMilliseconds(app, "--burst-min-gap-ms", link.burst_min_gap, "Least time between starts of bursts", 1);
  AddMilliseconds(app, "--burst-mean-gap-ms", link.burst_mean_gap, "Mean time between starts of bursts");
  AddPercent(app, "--paired-burst-percent", link.paired_burst_percent, "Bursts that a second one follows");
  AddMilliseconds(app, "--paired-burst-min-gap-ms", link.paired_burst_min_gap,
                  "Shortest pause within such a pair");
  AddMilliseconds(app, "--paired-burst-gap-ms", link.paired_burst_gap, "Longest pause within such a pair");
  app.add_option("--drop-first", link.drop_first, "Lose this many packets at the start");
  AddMilliseconds(app, "--delay-ms", options.delay, "Every packet takes this long to cross");
  app.add_flag("--start-cut", options.start_cut, "Start with the fibre cut");

  Mangling& mangling = options.mangling;
  AddPercent(app, "--reorder-percent", mangling.reorder_percent, "Packets held back");
  AddMilliseconds(app, "--reorder-ms", mangling.reorder_delay, "Longest time that one is held back");
  AddPercent(app, "--duplicate-percent", mangling.duplicate_percent, "Packets delivered twice");
  AddPercent(app, "--damage-percent", mangling.damage_percent, "Packets with a flipped bit");
  AddPercent(app, "--truncate-percent", mangling.truncate_percent, "Packets cut short");
  AddPercent(app, "--replay-percent", mangling.replay_percent, "Packets followed by an old one");
}

// Readers see the file whole. It is not synced: that would put the disk's stalls in the way of signals.
bool Publish(const nlohmann::json& stats, const std::string& path) {
  const std::string draft = path + ".new";
  if (!(std::ofstream(draft) << stats.dump(2) << std::endl)) return false;
  std::error_code error;
  std::filesystem::rename(draft, path, error);
  return !error;
}

void Obey(int signal, int value, Proxy& proxy) {
  if (signal == SIGUSR1 || signal == SIGUSR2) {
    proxy.SetCut(signal == SIGUSR1);
    spdlog::info("the fibre is {}", signal == SIGUSR1 ? "cut" : "mended");
  } else if (signal == SIGALRM) {
    proxy.BurstNow();
    spdlog::info("a burst starts on request");
  } else if (signal == SIGRTMIN && value >= 0) {
    proxy.SetDelay(std::chrono::milliseconds(value));
    spdlog::info("packets take {} ms", value);
  }
}

Result<> Run(const ProxyOptions& options, const std::string& stats_file) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : {SIGINT, SIGTERM, SIGUSR1, SIGUSR2, SIGALRM, SIGRTMIN}) sigaddset(&signals, signal);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);

  const std::unique_ptr<Proxy> proxy = TRY(Proxy::Start(options));
  if (!stats_file.empty() && !Publish(proxy->Stats(), stats_file)) {
    return FailErrno(fmt::format("cannot write {}", stats_file));
  }
  const size_t buffer_bytes = proxy->inlet().buffer_bytes();
  const double buffer_ms = Seconds(WireTime(buffer_bytes, options.link.rate_mbit)) * 1000;
  spdlog::log(buffer_ms < 50 ? spdlog::level::warn : spdlog::level::info,
              "listening on {} at {} Mbit/s; the socket holds {} bytes, or {:.0f} ms (see net.core.rmem_max)",
              options.listen.Text(), options.link.rate_mbit, buffer_bytes, buffer_ms);

  nlohmann::json stats;
  uint64_t reported = 0;
  for (int signal = 0; signal != SIGINT && signal != SIGTERM;) {
    const timespec patience{.tv_nsec = 200'000'000};
    siginfo_t info{};
    signal = sigtimedwait(&signals, &info, &patience);
    Obey(signal, info.si_value.sival_int, *proxy);
    stats = proxy->Stats();
    // A full disk must not take the fibre down with it.
    if (!stats_file.empty()) Publish(stats, stats_file);
    if (const uint64_t own = stats["own_drops"]; std::exchange(reported, own) != own) {
      spdlog::error("THE TEST DIODE ITSELF IS DROPPING PACKETS, so loss is above what was asked for: {}",
                    stats["drops"].dump());
    }
  }
  spdlog::info("stopped: {}", stats.dump());
  if (reported == 0) return {};
  return Fail(fmt::format("the test diode itself dropped packets {} times", reported),
              "raise net.core.rmem_max, or leave it more CPU");
}

Result<> RunTunnelExit(const Endpoint& address) {
  const sigset_t ending = BlockEndingSignals();
  const auto server = TRY(StartTunnelExit(address));
  while (sigwaitinfo(&ending, nullptr) < 0) {
  }
  return {};
}

}  // namespace
}  // namespace pgdiode::diode

int main(int argc, char** argv) {
  CLI::App app("A lossy one-way UDP proxy. The defaults are the standard link.");
  app.footer(
      "Signals: USR1 cuts the fibre, USR2 mends it, ALRM starts a burst, TERM stops the proxy.\n"
      "RTMIN, queued with a number of milliseconds, sets the delay.");
  app.option_defaults()->always_capture_default()->take_last();
  pgdiode::diode::ProxyOptions options;
  std::string stats_file;
  pgdiode::diode::AddOptions(app, options);
  app.add_option("--stats-file", stats_file, "Keep counters in this JSON file");
  bool tunnel_exit = false;
  app.add_flag("--tunnel-exit", tunnel_exit, "Only pass what comes to --listen by TCP on to its UDP port");
  CLI11_PARSE(app, argc, argv);

  spdlog::set_default_logger(spdlog::stderr_logger_mt("diode"));
  const pgdiode::Result<> result =
      tunnel_exit ? pgdiode::diode::RunTunnelExit(options.listen) : pgdiode::diode::Run(options, stats_file);
  if (!result) spdlog::error("{}", result.error().Text());
  return result ? 0 : 1;
}
