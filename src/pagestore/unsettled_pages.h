#pragma once

#include <algorithm>
#include <array>
#include <unordered_map>

#include "pgformat/lsn.h"

namespace pgdiode {

// What the WAL since the redo point does to one file's pages. It takes memory only near those that it names.
class UnsettledPages {
 public:
  // The end of the last record that writes the page, or 0.
  Lsn WrittenAt(uint32_t page) const { return Find(page).written_at[page % kGroupPages]; }
  // The same, of those that clear its bit in the visibility map.
  Lsn HiddenAt(uint32_t page) const { return Find(page).hidden_at[page % kGroupPages]; }
  // Whether the first record after `from` that uses the page is known to hold it whole. `from` must not be
  // before the redo point.
  bool BeginsWhole(uint32_t page, Lsn from) const {
    const Lsn whole_at = Find(page).first_whole_at[page % kGroupPages];
    return whole_at != kBeginsWithRead && whole_at > from;
  }

  // For each record that holds the page whole, or builds on its content.
  void NoteUse(uint32_t page, Lsn end, bool whole) {
    Lsn& whole_at = groups_[page / kGroupPages].first_whole_at[page % kGroupPages];
    if (whole_at == 0) whole_at = whole ? end : kBeginsWithRead;
  }
  void NoteWrite(uint32_t page, Lsn end) { groups_[page / kGroupPages].written_at[page % kGroupPages] = end; }
  void NoteHidden(uint32_t page, Lsn end) { groups_[page / kGroupPages].hidden_at[page % kGroupPages] = end; }

  void Settle(Lsn redo) {
    std::erase_if(groups_, [&](const auto& entry) {
      return std::max(std::ranges::max(entry.second.written_at), std::ranges::max(entry.second.hidden_at)) <=
             redo;
    });
    for (auto& [number, group] : groups_) {
      for (uint32_t i = 0; i < kGroupPages; ++i) {
        if (group.written_at[i] <= redo) group.first_whole_at[i] = 0;
      }
    }
    if (groups_.empty()) groups_ = decltype(groups_)();  // Frees its buckets.
  }

  // In no order.
  void ForEachWrittenAfter(Lsn redo, auto visit) const {
    for (const auto& [number, group] : groups_) {
      for (uint32_t i = 0; i < kGroupPages; ++i) {
        if (group.written_at[i] > redo) visit(number * kGroupPages + i);
      }
    }
  }

 private:
  static constexpr uint32_t kGroupPages = 4;  // 136 bytes for a page alone, and 34 for each of a run.
  static constexpr Lsn kBeginsWithRead = 1;   // No record ends there.
  struct Group {
    std::array<Lsn, kGroupPages> written_at;
    std::array<Lsn, kGroupPages> hidden_at;
    std::array<Lsn, kGroupPages> first_whole_at;  // 0 until a record uses the page.
  };

  const Group& Find(uint32_t page) const {
    static constexpr Group kNone{};
    const auto found = groups_.find(page / kGroupPages);
    return found != groups_.end() ? found->second : kNone;
  }

  std::unordered_map<uint32_t, Group> groups_;
};

}  // namespace pgdiode
