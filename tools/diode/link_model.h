// A one-way fibre as arithmetic: a queue, a line rate, random loss and bursts of loss. It does no I/O, so the
// test diode and the simulator share it.
#pragma once

#include <cstdint>
#include <random>
#include <vector>

#include "base/clock.h"

namespace pgdiode {

// Seeded chance that comes out the same with every standard library.
class Dice {
 public:
  // Dice with one seed and different streams are independent.
  Dice(uint64_t seed, uint32_t stream);

  double Fraction() { return static_cast<double>(engine_() >> 11) * 0x1p-53; }  // In [0, 1).
  bool Percent(double chance) { return chance > 0 && Fraction() * 100 < chance; }
  uint64_t Below(uint64_t limit) { return engine_() % limit; }

 private:
  std::mt19937_64 engine_;
};

// The defaults are the standard link.
struct LinkShape {
  uint64_t seed = 1;
  double rate_mbit = 800;
  size_t queue_bytes = 256'000;  // Counts framing, as the rate does.
  size_t max_payload = 1472;
  double loss_percent = 2;
  Duration burst = 300ms;           // Zero for no bursts.
  Duration burst_min_gap = 2s;      // From start to start: this much, plus an exponential wait
  Duration burst_mean_gap = 10s;    // that brings the mean up to this.
  double paired_burst_percent = 0;  // Beyond the loss budget: this share of bursts have a twin,
  Duration paired_burst_min_gap{};  // which starts at a random time from this long after they end
  Duration paired_burst_gap = 1s;   // up to this long.
  uint64_t drop_first = 0;          // Packets lost at the very start, as an outage.
};

class LinkModel {
 public:
  // Ethernet with its preamble and gap, IPv4 and UDP.
  static constexpr size_t kFramingBytes = 66;

  enum class Fate { kDelivered, kRandomLoss, kBurst, kOutage, kQueueFull, kOversize };
  struct Passage {
    Fate fate;
    Instant leaves;  // When the packet's last bit has crossed. Never earlier than the previous packet's.
  };

  // The times of bursts depend on the seed and `start` alone, never on the traffic.
  LinkModel(const LinkShape& shape, Instant start);

  // Offers the link a UDP payload. Loss happens on the fibre, so a lost packet still takes its time there.
  Passage Send(size_t payload_bytes, Instant now);

  // While the fibre is cut, every packet is lost.
  void SetCut(bool cut) { cut_ = cut; }
  bool cut() const { return cut_; }

  // Starts a burst of `length` now. The scheduled ones keep their minimum gap from it, but it may itself
  // come sooner than that after the previous one.
  void BurstNow(Instant now, Duration length);

  // How many bursts had started when the last packet crossed.
  uint64_t bursts() const { return bursts_; }
  // The same for a later time, with or without traffic.
  uint64_t BurstsBy(Instant when) const;
  // When the last few of those started, oldest first.
  std::vector<Instant> LatestBurstsBy(Instant when) const;

 private:
  LinkModel AheadAt(Instant when) const;
  void StartBurst(Instant start, Duration length);
  Fate Cross(Instant when);
  void StartBurstsUntil(Instant when);
  Duration DrawGap();
  Duration DrawPause();

  LinkShape shape_;
  Dice loss_dice_;
  Dice burst_dice_;
  Instant last_offer_;
  Instant busy_until_;
  Instant burst_end_;
  Instant next_burst_;
  bool next_is_twin_ = false;
  bool cut_ = false;
  uint64_t crossed_ = 0;
  uint64_t bursts_ = 0;
  std::vector<Instant> latest_bursts_;
};

// How long `wire_bytes` take at `rate_mbit`.
Duration WireTime(size_t wire_bytes, double rate_mbit);

}  // namespace pgdiode
