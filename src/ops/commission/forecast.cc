#include "ops/commission/forecast.h"

#include <cmath>
#include <deque>
#include <numeric>

#include "link/spool/space_limit.h"
#include "sender/copy_schedule.h"
#include "sender/dispatcher.h"
#include "sender/link_limits.h"
#include "sender/repairer.h"

namespace pgdiode {
namespace {

constexpr uint64_t kAmpleQuota = uint64_t{1} << 40;
constexpr uint64_t kLeastQuota = 256 << 20;  // With less, segments shrink, and repair costs more.
// The steady lag is read once the planner's slowest average has settled, and well before the checkpoint.
constexpr Duration kSettled = 45s;
constexpr Duration kSteadyFor = 5s;
constexpr Duration kCheckpoint = 60s;
constexpr Duration kEnd = 90s;
// Frames are full from this rate on, so a faster log behaves as this one would on a link that is as much
// slower.
constexpr double kFastestLog = 25e6;
constexpr double kHeartbeats = 1;      // The sender commits this often a second itself.
constexpr double kFloodSeconds = 0.5;  // The time constant with which page images fall off.
// Blends that are shared come apart only as other taps leave the hole. The simulator takes 1.1 to 1.6 times
// the outage.
constexpr double kSharedHealing = 2;
// Taps of one strand can be in a long hole at once. The simulator has taken up to 24% longer than the taps
// say.
constexpr double kClashMargin = 1.25;
constexpr double kRoomyLink = 5;  // Times the log. Checkpoints then find room, even if a third wave does not.
constexpr double kLeastGain = 0.01;
constexpr double kAmpleLink = 40;  // Times the log, or 1 Mbit/s: more than anything needs.

double LogRate(const Demand& demand) { return demand.wal_bytes_per_second / demand.packing; }

double PacketBytes(size_t symbol_bytes) {
  return static_cast<double>(symbol_bytes + kPacketOverhead + kFramingBytes);
}

struct FrameSize {
  double seconds = 0;  // Until the next.
  uint32_t symbols = 0;
  size_t symbol_bytes = 0;  // That travel.

  double WireBytes(uint32_t packets) const { return packets * PacketBytes(symbol_bytes); }
};

// When the plant writes `surge` times its usual WAL.
FrameSize NextFrame(const Planner& planner, Duration interval, const Demand& demand, double surge = 1) {
  const FrameLimits& limits = planner.limits();
  constexpr double kOverhead = Frame::kHeaderSize + kSignatureSize;
  const double room = limits.target_symbols * limits.symbol_size - kOverhead - 1;
  const double rate = LogRate(demand) * surge;
  const double commits = demand.wal_bytes_per_second / demand.commit_bytes;
  const double frames = std::max(kHeartbeats, commits + (demand.heartbeats_counted ? 0 : kHeartbeats));
  const double seconds = std::min(std::max(Seconds(interval), 1 / frames), room / rate);
  const double bytes = kOverhead + rate * seconds;
  return {seconds, static_cast<uint32_t>(std::ceil(bytes / limits.symbol_size)),
          std::min<size_t>(limits.symbol_size, static_cast<size_t>(bytes))};
}

std::vector<Demand> WholeFibre(Demand demand) {
  const std::vector<double> others = std::exchange(demand.beside, {});
  std::vector<Demand> fibre{demand};
  for (const double rate : others) fibre.emplace_back(demand).wal_bytes_per_second = rate;
  return fibre;
}

// Of steady logs, whose frames are as far apart as the planner cuts them when one wave takes `load` of the
// link.
LogCost CostAt(const Planner& planner, std::span<const Demand> logs, const LinkBudget& link, double load) {
  LogCost cost;
  for (const Demand& demand : logs) {
    const FrameSize size = NextFrame(planner, planner.FrameIntervalAt(3 * load), demand);
    const double wave =
        static_cast<double>(planner.WireBytes(size.symbols, size.symbol_bytes)) / size.seconds;
    cost += {.wave = wave,
             .burst_wave = link.burst > 0s ? wave : 0,
             .blend = planner.BlendAllowance(size.symbols * planner.limits().symbol_size / size.seconds)};
  }
  return cost;
}

// Longer frames cost less, so there is one load at which the logs cost just that.
double SettledLoad(const Planner& planner, std::span<const Demand> logs, const LinkBudget& link) {
  double low = 0;
  double high = 1;
  while (high - low > 1e-3) {
    const double load = std::midpoint(low, high);
    (CostAt(planner, logs, link, load).wave > load * link.bytes_per_second ? low : high) = load;
  }
  return high;
}

// For logs that get at least their blend.
Repair RepairBeside(const LogCost& cost, double log_bytes_per_second, const LinkBudget& link) {
  const Extras extras = AffordableExtras(cost, link.bytes_per_second);
  if (extras.strands >= Extras::kUsualStrands) return Repair::kAmple;
  const bool has_room = cost.needed() <= kSustainableLoad * link.bytes_per_second &&
                        link.bytes_per_second >= kRoomyLink * log_bytes_per_second;
  return extras.third_wave || has_room ? Repair::kShared : Repair::kTight;
}

double LogRate(std::span<const Demand> logs) {
  return std::accumulate(logs.begin(), logs.end(), 0.0,
                         [](double sum, const Demand& demand) { return sum + LogRate(demand); });
}

// A steady log and one checkpoint, through the real planner and a queue that is served in the transmitter's
// order. Frames are only sizes here, so a minute takes milliseconds.
class Rehearsal {
 public:
  Rehearsal(const Demand& demand, const LinkBudget& link)
      : demand_(demand), link_(link), planner_(link, kAmpleQuota) {}

  // Nothing if even the cheapest waves are too much for the link.
  std::optional<LagForecast> Run(Duration length) {
    for (const Instant end(length); now_ < end;) {
      while (next_cut_ <= now_) Cut();
      const Duration overdue = seconds_.empty() ? -1s : now_ - seconds_.front().due;
      if (overdue >= Dispatcher::kMaxLateness || (overdue >= 0s && frames_.empty())) {
        Send(seconds_.front().size.WireBytes(seconds_.front().wave));
        NoteBurstLag(seconds_.front().written, now_);
        seconds_.pop_front();
      } else if (!frames_.empty()) {
        Admit(std::max<Duration>(overdue, 0s));
      } else {
        now_ = seconds_.empty() ? next_cut_ : std::min(next_cut_, seconds_.front().due);
      }
    }
    if (steady_frames_ == 0 || least_load_ > kSustainableLoad) return std::nullopt;
    lag_.usual /= steady_frames_;
    return lag_;
  }

 private:
  struct Waiting {
    Instant written;  // Its middle byte.
    FrameSize size;
    uint32_t wave = 0;  // These two are a second wave's.
    Instant due;
  };

  static bool Steady(Instant at) { return at >= Instant(kSettled) && at < Instant(kSettled + kSteadyFor); }

  void Cut() {
    const double since = Seconds(next_cut_ - Instant(kCheckpoint));
    const double flood =
        since < 0 ? 0 : demand_.checkpoint_seconds / kFloodSeconds * std::exp(-since / kFloodSeconds);
    const FrameSize size = NextFrame(planner_, planner_.frame_interval(), demand_, 1 + flood);
    frames_.push_back({next_cut_ - std::min(planner_.frame_interval(), FromSeconds(size.seconds)) / 2, size});
    const size_t wire_bytes = planner_.WireBytes(size.symbols, size.symbol_bytes);
    backlog_ += wire_bytes;
    planner_.NoteFrame(wire_bytes, next_cut_);
    // As a Link would tell it. A load that leaves no room for blends makes them late sooner or later.
    const LogCost cost = planner_.wants(next_cut_).recent;
    planner_.SetCrowding(cost.wave / link_.bytes_per_second,
                         AffordableExtras(cost, link_.bytes_per_second).third_wave);
    if (next_cut_ < Instant(kSettled)) planner_.NoteLateBlends();
    if (Steady(next_cut_)) std::tie(lag_.cost, lag_.affords_blend) = std::pair(cost, planner_.AffordsBlend());
    if (Steady(next_cut_)) least_load_ += Load(size, planner_.Cheapest(size.symbols));
    next_cut_ += FromSeconds(size.seconds);
  }

  void Admit(Duration overdue) {
    const Waiting frame = frames_.front();
    frames_.pop_front();
    backlog_ -= planner_.WireBytes(frame.size.symbols, frame.size.symbol_bytes);
    const Waves waves = planner_.Live(frame.size.symbols, backlog_, overdue, now_);
    Send(frame.size.WireBytes(waves.whole ? waves.size : waves.symbols()));
    if (waves.joint > 0) Send(frame.size.WireBytes(waves.size) / waves.joint);
    const Instant rebuilt = now_ + (waves.whole || waves.count < 2 ? 0s : (waves.count - 2) * waves.gap);
    if (waves.joint > 0) {
      NoteBurstLag(frame.written, rebuilt + waves.joint * waves.gap);
    } else if (waves.whole) {
      seconds_.push_back({frame.written, frame.size, waves.size, now_ + waves.gap});
    } else {
      NoteBurstLag(frame.written, rebuilt + waves.gap);
    }
    if (!Steady(frame.written)) return;
    ++steady_frames_;
    lag_.waves = waves;
    lag_.usual += rebuilt - frame.written;
    lag_.load += Load(frame.size, waves);
  }

  double Load(const FrameSize& size, const Waves& waves) const {
    const double joint = waves.joint > 0 ? size.WireBytes(waves.size) / waves.joint : 0;
    return (size.WireBytes(waves.symbols()) + joint) / (link_.bytes_per_second * Seconds(kSteadyFor));
  }

  void Send(double wire_bytes) {
    now_ += FromSeconds(wire_bytes / (link_.bytes_per_second * kSustainableLoad));
  }

  void NoteBurstLag(Instant written, Instant rebuilt) {
    if (Steady(written)) lag_.in_burst = std::max(lag_.in_burst, rebuilt - written);
    if (written >= Instant(kSettled)) lag_.worst = std::max(lag_.worst, rebuilt - written);
  }

  const Demand& demand_;
  const LinkBudget link_;
  Planner planner_;
  Instant now_;
  Instant next_cut_;
  std::deque<Waiting> frames_;
  std::deque<Waiting> seconds_;  // Second whole waves.
  uint64_t backlog_ = 0;
  int steady_frames_ = 0;
  double least_load_ = 0;
  LagForecast lag_;
};

// On a shared fibre, a log has the part of the link that its needs are of all the logs'.
std::optional<LagForecast> Rehearse(Demand demand, LinkBudget link, Duration length) {
  const double whole_link = link.bytes_per_second;
  if (const std::vector<Demand> fibre = WholeFibre(demand); fibre.size() > 1) {
    link.historians = fibre.size();
    const Planner planner(link, kAmpleQuota);
    const double load = SettledLoad(planner, fibre, link);
    link.bytes_per_second *= CostAt(planner, std::span(fibre).first(1), link, load).needed() /
                             CostAt(planner, fibre, link, load).needed();
  }
  const double slowed = std::max(1.0, LogRate(demand) / kFastestLog);
  demand.wal_bytes_per_second /= slowed;
  link.bytes_per_second /= slowed;
  auto lag = Rehearsal(demand, link).Run(length);
  if (lag) lag->cost = lag->cost * (whole_link / link.bytes_per_second);
  return lag;
}

// How long a hole waits for its blends, over the outage's length. It holds log of every age up to that, and
// each waits for its next tap.
double RepairRatio(Repair repair, Duration outage) {
  if (repair == Repair::kTight || repair == Repair::kShared) return kSharedHealing;
  const std::vector<Duration> taps = Blender::TapAges();
  const auto next = std::lower_bound(taps.begin() + 1, taps.end() - 1, outage);
  return (Seconds(*next) / Seconds(*std::prev(next)) - 1) * kClashMargin;
}

constexpr double kLeastCopyShare = 0.05;  // Of the link, that a sender keeps for copies.

Duration CopyInterval(const Demand& demand) {
  constexpr double kDay = 86400;
  return demand.copy_interval.value_or(
      FromSeconds(std::clamp(demand.database_bytes / demand.wal_bytes_per_second, kDay,
                             Seconds(CopySchedule::kLongestDefaultInterval))));
}

}  // namespace

std::optional<LagForecast> ForecastLag(const Demand& demand, const LinkBudget& link) {
  return Rehearse(demand, link, kEnd);
}

double SpooledRate(const Demand& demand, const LinkBudget& link) {
  const Planner planner(link, kAmpleQuota);
  const FrameSize size = NextFrame(planner, planner.frame_interval(), demand);
  return size.symbols * planner.limits().symbol_size / size.seconds;
}

Repair ForecastRepair(const Demand& demand, const LinkBudget& link) {
  return ForecastRepair(WholeFibre(demand), link);
}

// A lone log can make room for its blend by slower waves. Several do so only once the busiest is short.
Repair ForecastRepair(const std::vector<Demand>& fibre, LinkBudget link) {
  if (fibre.size() == 1) {
    const auto lag = Rehearse(fibre.front(), link, kCheckpoint);
    if (!lag) return Repair::kOverrun;
    return lag->affords_blend ? RepairBeside(lag->cost, LogRate(fibre), link) : Repair::kStarved;
  }
  link.historians = std::max(link.historians, fibre.size());
  const Planner planner(link, kAmpleQuota);
  const LogCost cost = CostAt(planner, fibre, link, SettledLoad(planner, fibre, link));
  const double room = kSustainableLoad * link.bytes_per_second;
  const uint32_t full = planner.limits().target_symbols;
  if (cost.wave * planner.Cheapest(full).symbols() / planner.Enough(full) > room) return Repair::kOverrun;
  return cost.needed() <= room ? RepairBeside(cost, LogRate(fibre), link) : Repair::kStarved;
}

std::map<Repair, double> LeastRates(const Demand& demand, const LinkBudget& link) {
  return LeastRates(WholeFibre(demand), link);
}

// From the top down, since a faster link can leave less to spare: the planner then spends it on lag.
std::map<Repair, double> LeastRates(const std::vector<Demand>& fibre, LinkBudget link) {
  std::map<Repair, double> least;
  Repair worst = Repair::kAmple;
  const double ample = kAmpleLink * std::max(LogRate(fibre), static_cast<double>(fibre.size()) * kMbit);
  for (link.bytes_per_second = std::min(ample, kMostMbit * kMbit);
       link.bytes_per_second >= kLeastMbit * kMbit; link.bytes_per_second /= 1.05) {
    worst = std::min(worst, ForecastRepair(fibre, link));
    if (worst == Repair::kOverrun) break;
    for (const Repair level : {Repair::kStarved, Repair::kShared, Repair::kAmple}) {
      if (worst >= level) least[level] = link.bytes_per_second;
    }
  }
  return least;
}

std::optional<CopyForecast> ForecastCopies(const Demand& demand, const LinkBudget& link) {
  const auto lag = ForecastLag(demand, link);
  if (!lag) return std::nullopt;
  const Planner planner(link, kAmpleQuota);
  const uint32_t symbols = planner.limits().target_symbols;
  const double wire_bytes =
      demand.database_bytes / demand.copy_packing * planner.Cheapest(symbols).symbols() / symbols;
  const double link_seconds = wire_bytes / link.bytes_per_second;
  // The copy gets what the log needs neither for its waves nor for its blend.
  const double needed = (lag->cost.wave + lag->cost.burst_wave) / link.bytes_per_second;
  const double left =
      1 - std::min(lag->load, needed) - (lag->affords_blend ? lag->cost.blend / link.bytes_per_second : 0);
  const Duration interval = CopyInterval(demand);
  return CopyForecast{interval, interval > 0s ? link_seconds / Seconds(interval) : 0,
                      FromSeconds(link_seconds / std::max(left, kLeastCopyShare))};
}

VaultForecast ForecastVault(const Demand& demand) {
  constexpr double kSnapshotsPerWal = 1.3;
  constexpr Duration kWeek = 7 * 24h;
  const double packed_rate = demand.wal_bytes_per_second / demand.packing;
  const Duration interval = CopyInterval(demand);
  // WAL is kept from the newest copy on, and snapshots build on the first. One more copy may be arriving.
  const int weekly = interval > 0s ? static_cast<int>(demand.past / std::max(interval, kWeek)) : 0;
  return {packed_rate * Seconds(std::max(demand.past, interval)),
          packed_rate * kSnapshotsPerWal * Seconds(demand.past), interval > 0s ? weekly + 3 : 1};
}

DiskForecast ForecastDisks(const Demand& demand, const LinkBudget& link) {
  const double rate = SpooledRate(demand, link);
  const double reach = static_cast<double>(Repairer::BlendReach(kAmpleQuota)) / kAmpleQuota;
  const double usable = static_cast<double>(SpaceLimit(kAmpleQuota).target()) / kAmpleQuota;
  // The oldest byte of a hole must still be within reach, and have a tap ahead of it, until its repair ends.
  const Duration oldest = Blender::TapAges().back();
  const double needed = 1 + RepairRatio(ForecastRepair(demand, link), oldest);
  const double bytes_per_second_dark = rate * needed / reach;
  DiskForecast disks{demand.sender_quota};
  if (disks.sender_quota == 0) {
    disks.sender_quota =
        std::max(kLeastQuota, static_cast<uint64_t>(bytes_per_second_dark * Seconds(demand.outage)) + 1);
  }
  disks.longest_outage = FromSeconds(
      std::min(static_cast<double>(disks.sender_quota) / bytes_per_second_dark, Seconds(oldest) / needed));
  const double seeding =
      2 * demand.database_bytes / demand.copy_packing + rate * Seconds(CopyInterval(demand));
  disks.receiver_quota = std::max(disks.sender_quota, static_cast<uint64_t>(seeding / usable));
  return disks;
}

std::optional<Healing> ForecastHealing(const Demand& demand, const LinkBudget& link, Duration outage) {
  const Repair repair = ForecastRepair(demand, link);
  if (repair < Repair::kTight) return std::nullopt;
  const Duration wait = FromSeconds(Seconds(outage) * RepairRatio(repair, outage));
  const Planner planner(link, kAmpleQuota);
  const Waves waves = planner.BlendWaves(planner.limits().segment_symbols);
  Healing healing{wait + Blender::kLongestRest + (waves.count - 1) * waves.gap};
  if (const double gain = demand.replay_bytes_per_second / demand.wal_bytes_per_second - 1; gain > kLeastGain)
    healing.live = healing.hole_closed + FromSeconds(Seconds(outage + healing.hole_closed) / gain);
  return healing;
}

}  // namespace pgdiode
