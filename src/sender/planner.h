#pragma once

#include <array>
#include <optional>
#include <vector>

#include "codec/coding/reed_solomon.h"
#include "link/spool/run_writer.h"
#include "link/wire/packet.h"
#include "sender/link_extras.h"

namespace pgdiode {

// What the operator knows about the link. Everything else is derived from it.
struct LinkBudget {
  double bytes_per_second = 100e6;  // For one destination, framing included.
  double loss = 0.02;               // The share of packets lost at random.
  Duration burst = 300ms;           // The longest time for which all are lost.
  uint32_t max_payload = 1472;
  size_t historians = 1;  // That the process sends for. They share its memory.
};

// With two symbols more than its size, a solve of the fountain code fails once in 10^6.
inline constexpr uint32_t kFountainMargin = 2;

// How a block's symbols are spread over time. A burst takes at most one wave, and the others still suffice.
struct Waves {
  uint32_t count = 1;
  uint32_t size = 0;  // Symbols in each.
  Duration gap{};     // From the end of one wave to the start of the next.
  // Any one wave suffices, so the later ones matter only after a burst. Three outlive any two bursts.
  bool whole = false;
  // With a third wave to fall back on, the second follows the burst this much more closely.
  Duration haste{};
  // If not zero, a frame has one wave of its own, and so many frames share the second. See JointWaves.
  uint32_t joint = 0;

  uint32_t symbols() const { return count * size; }
  // Of a frame. Each whole wave suffices alone, so all can be the same symbols.
  uint32_t DistinctSymbols() const {
    return whole ? size : std::min<uint32_t>(symbols(), kMaxReedSolomonSymbols);
  }
};

// Copies of a whole wave that go between the first and the second. They add no protection. But a frame that
// is lost late in a burst need not wait for the whole gap.
struct EarlyWaves {
  Waves waves{.count = 0};
  Duration after{};  // From the end of the frame's first wave to the start of these.
};

// Chooses the waves that would bring a frame soonest through a burst, counting the queue that they would
// build. They leave room for the log's blend, wherever the link can carry that at all.
class Planner {
 public:
  Planner(const LinkBudget& budget, uint64_t spool_quota);

  const FrameLimits& limits() const { return limits_; }
  size_t historians() const { return budget_.historians; }
  // The most log that may be in flight, from the oldest frame with a wave still to go. A receiver must hold
  // all of it before it can pass any on, and may have no more than the sender's quota.
  uint64_t window() const { return window_; }
  // How many symbols to send so that `needed` of them outlive random loss.
  uint32_t Enough(uint32_t needed) const;
  // What it costs on the wire to carry a frame through random loss, with no thought for bursts.
  size_t WireBytes(const Frame& frame) const;
  size_t WireBytes(uint32_t symbols, size_t symbol_bytes) const;

  // The bytes a second that this historian can have of a link that it shares.
  void SetShare(double bytes_per_second) { share_ = bytes_per_second; }
  // The part of that link which one wave of all its logs takes, and whether it affords them a third.
  void SetCrowding(double load, bool third_wave) {
    std::tie(link_load_, third_wave_) = std::pair(load, third_wave);
  }
  struct Wants {
    LogCost latest;    // Over a second,
    LogCost recent;    // over some,
    LogCost lasting;   // and over long enough that a checkpoint's flood counts little.
    double usual = 0;  // The waves that a burst calls for, over the last minutes.
  };
  Wants wants(Instant now);
  // Whether the share can carry a blend beside the cheapest waves. If not, no waves would make repair keep
  // up.
  bool AffordsBlend() const { return RoomBeside(MostLiveWaves()) >= 1; }
  // What blends that cost so many bytes a second hold on average, while their waves wait.
  size_t BlendsInFlight(double cost) const;

  // Until its own averages have had their time, the log is taken to fill the spool as fast as before the
  // start.
  void Resume(double symbol_bytes_per_second, Instant now);
  void NoteLateBlends() { blends_late_ = true; }
  void AllowJointWaves(bool allowed) { allows_joint_ = allowed; }
  void NoteFrame(size_t wire_bytes, Instant now);
  // For a live frame, with `backlog` wire bytes waiting behind it, and second waves `overdue`.
  Waves Live(uint32_t source_symbols, uint64_t backlog, Duration overdue, Instant now);
  // Up to `count`, for a frame that was given `live`.
  EarlyWaves Early(uint32_t source_symbols, const Waves& live, uint32_t count) const;
  // The fewest symbols that still meet the loss budget: for base copies and repair.
  Waves Cheapest(uint32_t symbols_needed) const { return CheapestOf(symbols_needed, kMaxWaves); }
  // For a joint wave whose longest frame has that many symbols.
  Waves JointWave(uint32_t symbols) const { return {1, Enough(symbols + kFountainMargin)}; }
  // For a blend of that many symbols. The last wave is a spare.
  Waves BlendWaves(uint32_t symbols_needed) const;
  // What to allow on the wire for one strand, if the log fills so many bytes of symbols a second.
  double BlendAllowance(double symbol_bytes_per_second) const;
  Duration gap() const { return gap_; }  // Between waves.
  // Waves that span no more than this meet one burst at most.
  Duration one_burst_span() const { return (kMaxWaves - 1) * gap_ + gap_ / 3; }
  // The least time between frames, on average. Tiny frames are costly to protect, so it grows with the load.
  Duration frame_interval() const { return frame_interval_; }
  // What that is when three waves would take this part of the link.
  Duration FrameIntervalAt(double threefold) const;

 private:
  // Six waves span 1.6 s on the standard link, and its bursts are at least 2 s apart. More would save under
  // 5%.
  static constexpr uint32_t kMaxWaves = 6;

  // Wire bytes a second, averaged over about `seconds`.
  struct Rate {
    double seconds;
    double bytes = 0;
  };

  uint32_t Enough(uint32_t needed, double failure_chance) const;
  Waves CheapestOf(uint32_t needed, uint32_t max_waves) const;
  double BlendCost(double symbol_bytes_per_second) const;
  double Cost(uint32_t waves) const;
  uint32_t MostLiveWaves() const;
  double RoomBeside(uint32_t waves) const;
  uint32_t FewestLiveWaves(Instant now);
  bool JoinsWaves() const;
  double Slack() const;
  double Harm(uint32_t waves, double queue, Duration stood, Duration overdue) const;
  void Choose(uint64_t backlog, Duration overdue, Instant now);
  double RecentRate() const { return rates_[1].bytes; }
  void Decay(Instant now);

  LinkBudget budget_;
  uint64_t window_;
  double share_;
  double link_load_ = 0;
  bool third_wave_ = true;
  bool blends_late_ = false;
  uint32_t fewest_waves_ = 2;  // That leave room for the blend,
  Instant had_room_at_;        // and when they last did.
  bool allows_joint_ = true;
  Duration gap_;
  std::vector<uint32_t> enough_;     // Enough(), for all that a frame can need.
  std::vector<uint32_t> early_;      // The same for an early wave.
  std::vector<double> blend_bytes_;  // On the wire, for blends of 1, 2, 4 and so on symbols.
  FrameLimits limits_;
  std::array<Rate, 3> rates_{{{1}, {4}, {16}}};
  Rate latest_{0.12};
  Rate symbols_{4};  // The frames' own symbols, which is what repair repeats.
  Rate early_rate_{4};
  Rate usual_{300};
  std::optional<Instant> first_frame_at_;
  Instant rates_at_;
  uint32_t waves_ = 2;  // Not counting a third whole one.
  Instant keep_until_;
  std::optional<Instant> queued_at_;  // When the queue was last short.
  Duration shortest_interval_;
  Duration frame_interval_;
};

}  // namespace pgdiode
