// What mirrors tell each other of their histories. One that began later lacks what the plant had dropped by
// then, and a hub or a balancer may ask either.
#pragma once

#include "past/history/list.h"

namespace pgdiode::history {

struct Outline {
  Micros began = 0;  // The moment of its first step, or 0 before that.
  Micros first_cut = 0;
  std::map<Micros, uint64_t> rows;  // Of each closed day that has not been expired, by its end.

  static Outline Of(const List& list);
  // The end of the last day that the plant had cut short when this history began, as `other` shows. Or 0.
  Micros LacksUntil(const Outline& other) const;
};

using Outlines = std::map<std::string, Outline>;  // By their series.

Bytes EncodeOutlines(const Outlines& outlines);
Result<Outlines> ParseOutlines(ByteView bytes);

}  // namespace pgdiode::history
