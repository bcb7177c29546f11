#pragma once

#include <map>
#include <optional>
#include <set>

#include "base/clock.h"
#include "link/wire/place.h"

namespace pgdiode {

// Decides which range gets fresh fountain symbols next. Each visit sends enough to rebuild its range from
// nothing.
//
// A range is due again whenever its age has doubled. It begins as half a second of frames, and merges with
// its neighbours as their ages draw together, so ranges double in length until one is a whole segment. When
// the link cannot afford every visit, the range whose age has grown by the largest factor goes first: all
// ages then stretch alike, and none starves.
class RepairSchedule {
 public:
  // Frames that were sent at `sent`, and last repaired at `repaired`.
  void Add(const SymbolRange& range, Instant sent, std::optional<Instant> repaired = std::nullopt);
  void Forget(const SegmentId& id);
  // Takes over all the ranges of `other`, none of which is being visited.
  void Absorb(RepairSchedule& other);
  // Puts a segment's ranges ahead of all others, once.
  void Expedite(const SegmentId& id);
  // The same, but only those that are not being visited, and have had no visit at `age` or later.
  void Hasten(const SegmentId& id, Duration age);
  // The same for all ranges that have had no visit since `since`.
  void HastenAll(Instant since);
  // Visits begin only now. Ranges that have had none all fall due, as if on schedule, so the youngest go
  // first.
  void Start(Instant now);

  static constexpr Instant kExpedited = Instant::min();
  // These two pass over the ranges that are due before `from`, as the expedited ones are.
  static constexpr Instant kUnexpedited = kExpedited + Duration(1);
  Instant due(Instant from = kExpedited) const;
  // Begins a visit, if one is due.
  std::optional<SymbolRange> Begin(Instant now, Instant from = kExpedited);
  // Begins a visit to the newest range that is young, is small, and has been due for `patience`. Those are
  // what a short cut takes from a quiet log.
  std::optional<SymbolRange> BeginSmall(Instant now, Duration patience);
  // Ends it, and returns when it began. Nothing if the range was forgotten meanwhile.
  std::optional<Instant> End(const SymbolRange& range);

  // Whether every range of the segment has had a whole visit at `age` or later.
  bool RepairedAt(const SegmentId& id, Duration age) const;

 private:
  using Key = std::pair<SegmentId, uint32_t>;  // With the range's first symbol.
  struct Unit {
    SymbolRange range;
    Instant oldest;  // When its first and last frames were sent.
    Instant newest;
    std::optional<Instant> repaired;  // When its last whole visit began.
    std::optional<Instant> visiting;
    bool expedited = false;
    Duration head_start{};  // Stands for the age at the last visit, until it has had one.

    bool RepairedAt(Duration age) const { return repaired && *repaired - newest >= age; }
    Duration Base() const;
    int Level() const;
    Instant Due() const;
    double Urgency(Instant now) const;
    bool IsSmallAndYoung() const;
  };
  using Units = std::map<Key, Unit>;

  void Unlist(Units::iterator unit);
  void List(Units::iterator unit);
  SymbolRange Begin(Units::iterator chosen, Instant now, uint32_t most_symbols);
  void MergeUnvisited(const SegmentId& id, Instant now);
  bool MergeWithNext(Units::iterator unit, Instant now, uint32_t most_symbols = kMaxSegmentSymbols);

  Units units_;
  // Those not being visited. Within a level the first one due is the most urgent, so a choice looks at few.
  std::map<int, std::set<std::pair<Instant, Key>>> by_due_;
  std::set<std::pair<Instant, Key>> small_by_due_;  // Those of them that are small and young.
};

}  // namespace pgdiode
