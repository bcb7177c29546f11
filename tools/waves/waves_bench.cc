// The lag that the link and its schedule cause, alone. The real transmitter and receiver run in virtual time,
// so a seed gives the same figures on any machine. The log is noise, in the amounts that packed WAL has.
#include <CLI/CLI.hpp>

#include "receiver/receiver.h"
#include "sender/link.h"
#include "tests/fakes/memory_disk.h"
#include "tests/fixtures/wire_fixture.h"
#include "tools/diode/link_model.h"

namespace pgdiode {
namespace {

constexpr Duration kDrain = 30s;
constexpr uint64_t kQuota = 1200 << 20;
constexpr double kFloodSeconds = 0.15;  // The time constant with which a checkpoint's page images fall off.

struct Traffic {
  double warm_up_seconds = 5;
  double seconds = 330;
  double mb_per_s = 6.6;
  double commits_per_s = 420;
  double flood_mb = 22;
  double storm_mb_per_s = 0;  // In a storm, commits also come ten times as often.
  double storm_seconds = 4;
  int step_us = 250;
  double period_seconds = 60;  // Of floods and storms.

  double Phase(double at) const { return std::fmod(at + period_seconds / 2, period_seconds); }
  bool Storm(double at) const { return storm_mb_per_s > 0 && Phase(at) < storm_seconds; }
  double CommitRate(double at) const { return commits_per_s * (Storm(at) ? 10 : 1); }
  double ByteRate(double at) const {
    const double flood = flood_mb / kFloodSeconds * std::exp(-Phase(at) / kFloodSeconds);
    return 1e6 * ((Storm(at) ? storm_mb_per_s : mb_per_s) + flood);
  }
};

class Bench {
 public:
  Bench(const LinkShape& shape, const Traffic& traffic)
      : traffic_(traffic),
        budget_{.bytes_per_second = shape.rate_mbit * 1e6 / 8},
        dice_(shape.seed, 9),
        fibre_(shape, kStart) {
    link_.Attach(transmitter_);
  }

  // Returns false if a commit never arrived.
  bool Run() {
    const Instant end = kStart + FromSeconds(traffic_.warm_up_seconds + traffic_.seconds);
    for (; now_ < end || (!commits_.empty() && now_ < end + kDrain); now_ += traffic_.step_us * 1us) {
      while (next_commit_ <= std::min(now_, end)) Commit();
      Cut();
      if (now_ >= prepare_at_) prepare_at_ = transmitter_.Prepare(now_);
      Cross();
      if ((now_ - kStart) % Receiver::kTick == 0s) Maintain();
    }
    Report();
    return commits_.empty();
  }

 private:
  // The gaps between commits vary by half their mean, either way.
  void Commit() {
    const double at = Seconds(next_commit_ - kStart);
    written_ += static_cast<uint64_t>(traffic_.ByteRate(at) / traffic_.CommitRate(at));
    commits_.emplace_back(next_commit_, written_);
    next_commit_ += FromSeconds((0.5 + dice_.Fraction()) / traffic_.CommitRate(at));
  }

  void Cut() {
    const size_t full = size_t{transmitter_.limits().target_symbols} * transmitter_.limits().symbol_size;
    const bool due = now_ >= cut_at_ + transmitter_.frame_interval();
    while (written_ - cut_ >= full || (due && written_ > cut_)) {
      const size_t size = std::min(full, written_ - cut_);
      const FrameBody body({}, ByteView(noise_).subspan(dice_.Below(noise_.size() - size), size));
      const Frame frame = writer_.Sign({.system_id = kSystem, .start = cut_, .end = cut_ + size}, body);
      CHECK(spool_->Put(frame));
      transmitter_.Enqueue(frame, now_);
      cut_ += size;
      cut_at_ = now_;
    }
  }

  void Cross() {
    Datagrams batch;
    link_.Poll(now_, batch);
    std::vector<ByteView> arrived;
    for (const ByteView datagram : batch.Views()) {
      if (fibre_.Send(datagram.size(), now_).fate == LinkModel::Fate::kDelivered) arrived.push_back(datagram);
    }
    if (arrived.empty()) return;
    receiver_->Take(arrived, now_, kNoon);
    while (receiver_->Solve()) {
    }
    held_ = ReachFrom(receiver_->spool().Held(writer_.run()) + Interval(0, held_), 0);
    for (; !commits_.empty() && commits_.front().second <= held_; commits_.pop_front()) {
      if (Seconds(commits_.front().first - kStart) >= traffic_.warm_up_seconds)
        lags_.push_back(now_ - commits_.front().first);
    }
  }

  void Maintain() {
    CHECK(spool_->Sync());
    while (spool_->bytes() > kQuota) {
      const SegmentId oldest = *spool_->Oldest(writer_.run());
      if (!transmitter_.Evictable(Lane::kLog, oldest) || !transmitter_.Evict(oldest)) break;
    }
    receiver_->Maintain(now_);
  }

  void Report() {
    std::ranges::sort(lags_);
    const auto ms = [&](double share) {
      if (lags_.empty()) return std::numeric_limits<double>::infinity();
      return 1000 * Seconds(lags_.at(static_cast<size_t>(share * static_cast<double>(lags_.size() - 1))));
    };
    const auto percent = [&](uint64_t bytes) {
      return 100 * static_cast<double>(bytes) / (budget_.bytes_per_second * Seconds(now_ - kStart));
    };
    fmt::print(
        "p50 {:.0f}  p99 {:.0f}  p99.9 {:.0f}  worst {:.0f} ms; {} bursts; live {:.0f}% and repair {:.0f}% "
        "of "
        "the link; {} commits never arrived\n",
        ms(0.5), ms(0.99), ms(0.999), ms(1), fibre_.bursts(), percent(transmitter_.counters().live_bytes),
        percent(transmitter_.counters().repair_bytes), commits_.size());
  }

  const Traffic traffic_;
  const LinkBudget budget_;
  const Bytes noise_ = Noise(4 << 20, 1);
  Dice dice_;
  LinkModel fibre_;
  MemoryDisk disk_;
  std::unique_ptr<Spool> spool_ = Spool::Open(disk_, "/sender", PlantVerifier()).value();
  Transmitter transmitter_{budget_, kQuota, *spool_, LinkKey(), {}, kStart, kStart};
  Link link_{budget_};
  RunWriter writer_{1, transmitter_.limits(), PlantSigner()};
  std::unique_ptr<Receiver> receiver_ =
      Receiver::Open(disk_, {"/receiver", 2 * kQuota}, LinkKey(), PlantVerifier(), kStart).value();

  Instant now_ = kStart;
  Instant next_commit_ = kStart;
  Instant cut_at_;
  Instant prepare_at_;
  uint64_t written_ = 0;
  uint64_t cut_ = 0;
  uint64_t held_ = 0;
  std::deque<std::pair<Instant, uint64_t>> commits_;  // That have not arrived, with their ends.
  std::vector<Duration> lags_;
};

int Main(int argc, char** argv) {
  LinkShape shape;
  Traffic traffic;
  bool paired = false;
  CLI::App app("Lag across a modelled link, in virtual time. The defaults are the peak, once packed.");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", shape.seed);
  app.add_option("--link-mbit", shape.rate_mbit)->check(CLI::Range(1, 1500));
  app.add_flag("--paired", paired, "Each burst is followed by another 100 to 300 ms later");
  app.add_option("--seconds", traffic.seconds)->check(CLI::PositiveNumber);
  app.add_option("--warm-up", traffic.warm_up_seconds, "Seconds before those, whose commits are not timed");
  app.add_option("--mb-s", traffic.mb_per_s, "Of packed log")->check(CLI::PositiveNumber);
  app.add_option("--commits-per-s", traffic.commits_per_s)->check(CLI::PositiveNumber);
  app.add_option("--flood-mb", traffic.flood_mb, "What a checkpoint adds, packed");
  app.add_option("--storm-mb-s", traffic.storm_mb_per_s, "The rate in a storm");
  app.add_option("--storm-seconds", traffic.storm_seconds);
  app.add_option("--period", traffic.period_seconds, "Seconds between floods, and between storms");
  app.add_option("--step-us", traffic.step_us, "How often the sender runs. A busy machine wakes it late")
      ->check(CLI::IsMember({250, 500, 1000, 2000}));
  CLI11_PARSE(app, argc, argv);
  shape.paired_burst_percent = paired ? 100 : 0;
  shape.paired_burst_min_gap = 100ms;
  shape.paired_burst_gap = 300ms;
  spdlog::set_level(spdlog::level::err);
  return Bench(shape, traffic).Run() ? 0 : 1;
}

}  // namespace
}  // namespace pgdiode

int main(int argc, char** argv) { return pgdiode::Main(argc, argv); }
