// Which of a plant's histories a mirror serves. A mirror shows it as pgdiode.runs, so that a hub can tell
// whether a WAL position comes after what its session has seen, or on the other side of a fork.
#pragma once

#include <algorithm>
#include <array>
#include <charconv>
#include <cstdint>
#include <string_view>

namespace pgdiode {

// The sender's latest runs that the mirror has followed. A run never has two contents.
struct ServedHistory {
  struct Leg {
    uint64_t run;  // 0 if the place is unused.
    uint64_t end;  // Up to here, the mirror's WAL is known to be that of the run's history.
  };
  static constexpr size_t kMostLegs = 32;
  // Each leg's two numbers in hexadecimal, each followed by a space.
  using Text = std::array<char, kMostLegs * 34 + 1>;

  static ServedHistory Parse(std::string_view text) {
    const auto take = [&] {
      uint64_t number = 0;
      const size_t digits = std::from_chars(text.begin(), text.end(), number, 16).ptr - text.begin();
      text.remove_prefix(std::min(digits + 1, text.size()));
      return number;
    };
    ServedHistory history;
    for (Leg& leg : history.legs) leg = {take(), take()};
    return history;
  }

  Text Format() const {
    Text text{};
    char* next = text.data();
    for (const Leg& leg : legs) {
      if (leg.run == 0) break;
      for (const uint64_t number : {leg.run, leg.end}) {
        next = std::to_chars(next, next + 16, number, 16).ptr;
        *next++ = ' ';
      }
    }
    return text;
  }

  bool known() const { return legs[0].run != 0; }

  // Whether it is proven to be the same as `seen` up to `position`, given that it reaches that far.
  bool Continues(const ServedHistory& seen, uint64_t position) const {
    position = std::min(position, seen.legs[0].end);  // Replay can be a moment ahead of what was posted.
    for (const Leg& earlier : seen.legs) {
      if (earlier.run == 0 || earlier.end < position) continue;
      const auto agrees = [&](const Leg& leg) { return leg.run == earlier.run && leg.end >= position; };
      if (earlier.run == legs[0].run || std::ranges::any_of(legs, agrees)) return true;
    }
    return false;
  }

  std::array<Leg, kMostLegs> legs{};  // The newest first.
};

}  // namespace pgdiode
