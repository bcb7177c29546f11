#pragma once

#include <algorithm>
#include <bitset>
#include <cstdint>

namespace pgdiode {

// Admits each counter once, in any order within a window. The window is a second of an 800 Mbit/s link.
class ReplayWindow {
 public:
  static constexpr uint64_t kSize = 1 << 16;

  [[nodiscard]] bool Admit(uint64_t counter, bool may_go_back = true) {
    if (admitted_ == 0) lowest_ = highest_ = counter;
    if (counter + kSize <= highest_) {
      if (!may_go_back || ++too_old_ < kPatience) return false;
      *this = {};
      lowest_ = highest_ = counter;
    }
    too_old_ = 0;
    if (counter >= highest_ + kSize) {
      seen_.reset();
      highest_ = counter;
    }
    while (highest_ < counter) seen_.reset(++highest_ % kSize);
    if (seen_.test(counter % kSize)) return false;
    seen_.set(counter % kSize);
    lowest_ = std::min(lowest_, counter);
    ++admitted_;
    return true;
  }

  // True as well if it is too old to tell.
  bool MayHaveAdmitted(uint64_t counter) const {
    return counter <= highest_ && (counter + kSize <= highest_ || seen_.test(counter % kSize));
  }

  uint64_t admitted() const { return admitted_; }
  // How many counters between the lowest and the highest never came.
  uint64_t skipped() const { return admitted_ == 0 ? 0 : highest_ - lowest_ + 1 - admitted_; }

 private:
  // One false counter, sealed with a stolen link key, must not shut the real sender out for good. So if
  // nothing but old counters comes, the window goes back to them. That is safe, because a replayed packet can
  // do no harm.
  static constexpr int kPatience = 64;

  int too_old_ = 0;
  std::bitset<kSize> seen_;
  uint64_t lowest_ = 0;
  uint64_t highest_ = 0;
  uint64_t admitted_ = 0;
};

}  // namespace pgdiode
