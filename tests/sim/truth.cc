#include "tests/sim/truth.h"

namespace pgdiode::sim {

bool Truth::Includes(const Moment& later, const Moment& earlier) const {
  if (later.lsn < earlier.lsn) return false;
  const WalHistory& wal = plant_.histories()[earlier.history];
  Lsn& agreed = agree_to_.try_emplace({later.history, earlier.history}, wal.begin()).first->second;
  if (later.history == earlier.history || earlier.lsn <= agreed) return true;
  if (!plant_.histories()[later.history].Holds(agreed, wal.Read(agreed, earlier.lsn))) return false;
  agreed = earlier.lsn;
  return true;
}

bool Truth::CurrentSince(const Moment& moment, Instant since) const {
  for (size_t i = past_.size(); i-- > 0;) {
    if (Includes(moment, past_[i].second)) return true;
    if (past_[i].first <= since) return false;
  }
  return true;
}

bool Truth::Abandoned(const Moment& moment) const {
  bool seen = false;
  for (size_t history = 0; history < plant_.histories().size(); ++history) {
    const bool has = Includes({history, plant_.histories()[history].end()}, moment);
    if (seen && !has) return true;
    seen |= has;
  }
  return false;
}

bool Truth::Anchorless(const Moment& moment) const {
  const WalHistory& wal = plant_.histories()[moment.history];
  return wal.AnchorSegment(moment.lsn) < wal.layout().SegmentStart(moment.lsn - 1);
}

bool Truth::AnchorBeforeSlot(const Moment& moment) const {
  return plant_.histories()[moment.history].AnchorSegment(moment.lsn) < slot_made_in;
}

bool Truth::MayBreakAt(const Moment& moment) const {
  const WalHistory& wal = plant_.histories()[moment.history];
  if (moment.lsn > wal.end()) return true;  // The plant has gone back from there.
  const Lsn proof_from = std::min(wal.AnchorSegment(moment.lsn),
                                  wal.layout().SegmentStart(moment.lsn - 1) - wal.layout().segment_bytes);
  return Abandoned(moment) || std::ranges::any_of(losses_, [&](const Moment& loss) {
           const bool felt =
               moment.history <= loss.history || Includes(moment, loss) || Includes(loss, moment);
           return felt && proof_from < loss.lsn;
         });
}

std::optional<Moment> Truth::Locate(const LogPoint& point, const std::optional<Moment>& through) const {
  std::optional<Moment> alike;
  for (size_t history = plant_.histories().size(); history-- > 0;) {
    const WalHistory& wal = plant_.histories()[history];
    if (point.lsn > wal.end() || (through && !Includes({history, point.lsn}, *through))) continue;
    const Kinship kinship = Compare(wal.PointAt(point.lsn), point);
    if (kinship == Kinship::kSame) return Moment{history, point.lsn};
    if (kinship == Kinship::kUnproven && !alike) alike = Moment{history, point.lsn};
  }
  return alike;
}

bool Truth::JoinsAnother(RunId run, Lsn first, Lsn last) const {
  return std::ranges::any_of(arrived, [&](const auto& other) {
    return other.first != run && !(other.second & Interval(first, last + 1)).empty();
  });
}

}  // namespace pgdiode::sim
