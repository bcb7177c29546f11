#include "primary/slots/slot_owner.h"

#include <sstream>

namespace pgdiode {
namespace {

constexpr const char* kFileName = "slot-marks";

// The bits of a position within its segment. It may be ahead of the server's WAL, so it stays below 256 kB.
constexpr Lsn kMarked = 1;
constexpr Lsn kAtFirstByte = 2;
constexpr int kMarkShift = 2;
constexpr uint32_t kMarks = 1 << 16;

constexpr Lsn kRecordAlignment = 8;

}  // namespace

SlotOwner SlotOwner::Load(Disk& disk, const Path& data_dir, const std::vector<KeyId>& keys) {
  SlotOwner owner;
  owner.mark_ = keys.front() % kMarks;  // A spare has that key too, even if it has missed a rotation.
  std::istringstream lines(disk.ReadFile(data_dir / kFileName).value_or(""));
  for (uint16_t mark = 0; lines >> mark;) owner.own_marks_.insert(mark);
  owner.saved_ = owner.own_marks_.contains(owner.mark_);
  for (const KeyId key : keys) owner.own_marks_.insert(key % kMarks);
  return owner;
}

Result<> SlotOwner::Save(Disk& disk, const Path& data_dir) const {
  if (saved_) return {};
  std::string text;
  for (const uint16_t mark : own_marks_) text += fmt::format("{}\n", mark);
  return disk.ReplaceFile(data_dir / kFileName, text);
}

Lsn SlotOwner::Marked(const WalLayout& layout, Lsn lsn) const {
  const Lsn segment = layout.SegmentStart(lsn);
  return segment | Lsn{mark_} << kMarkShift | (lsn == segment ? kAtFirstByte : 0) | kMarked;
}

Result<Lsn> SlotOwner::Unmarked(const WalLayout& layout, const std::string& slot, Lsn position) const {
  const Lsn segment = layout.SegmentStart(position);
  const Lsn mark = (position - segment) >> kMarkShift;
  if ((position & kMarked) == 0 || mark >= kMarks) return position;
  if (own_marks_.contains(mark)) return (position & kAtFirstByte) != 0 ? segment : segment + kRecordAlignment;
  return Fail(
      fmt::format("replication slot \"{}\" belongs to a sender with another key", slot),
      fmt::format(
          "give each sender a primary.slot of its own. If this one replaces that sender, run "
          "`SELECT pg_switch_wal(), pg_replication_slot_advance('{}', '{}')` on the primary, which frees the "
          "slot and keeps its WAL",
          slot, FormatLsn(position - position % kRecordAlignment + kRecordAlignment)));
}

}  // namespace pgdiode
