#include "codec/packing/plan.h"

#include <unordered_map>
#include <utility>

#include "codec/packing/arrays.h"

namespace pgdiode::packing {
namespace {

constexpr size_t kXidAt = offsetof(RecordHeader, xid);
constexpr size_t kKindAt = offsetof(RecordHeader, info);  // With the `rmid` after it.

// A longer record is searched for arrays. If it has none, a sample decides whether it belongs in a table.
constexpr size_t kShortRowBytes = 256;
constexpr size_t kSampleRows = 32;
constexpr size_t kHeadBytes = 48;  // A record's header and its first block reference.
constexpr size_t kMinRows = 8;     // Fewer do not pay for the table's description.
// Records with text come in many lengths, and columns would hide the text from zstd. So one length has a
// table only if it has this share of the records of its kind.
constexpr size_t kMinShare = 12;
constexpr size_t kMaxLanes = 64;
constexpr size_t kMinLaneRows = 16;  // On average.

enum class Role : uint8_t {
  kRecord,  // A record, or what precedes its first array.
  kHead,    // The first kHeadBytes of a record that fits no other table.
  kArray,
  kGap,  // What follows an array.
  kPageHeader,
};

// Columns suit numbers, whose bytes mostly differ from row to row but each in its own narrow way. They hide
// text, which zstd finds again wherever it lies. So of the eight-byte words that differ from the row
// above, few may be printable or have been seen before.
bool SuitsColumns(ByteView sample, size_t width) {
  constexpr size_t kWord = sizeof(uint64_t);
  std::array<uint64_t, 1024> seen{};
  size_t varying = 0;
  size_t wordy = 0;
  for (size_t at = width; at < sample.size(); at += kWord) {
    const auto word = Field<uint64_t>(sample, at);
    if (word == Field<uint64_t>(sample, at - width)) continue;
    ++varying;
    // Printable ASCII has one of bits 5 and 6 set, and bit 7 clear.
    const bool text = ((word | word >> 1) & ~(word >> 2) & 0x2020'2020'2020'2020) == 0x2020'2020'2020'2020;
    wordy += std::exchange(seen[word * 0x9E37'79B9'7F4A'7C15 >> 54], word) == word || text;
  }
  return 4 * wordy < varying;
}

// Rows that may become a table.
struct Group {
  Role role;
  uint16_t kind;
  size_t width;
  size_t rows = 0;
  std::vector<uint32_t> xids;  // One for each lane, or too many.
  size_t first_lane = Plan::kLoose;
  Bytes sample;     // The first few rows, if they are long.
  size_t head = 0;  // The group that takes the heads of these rows, if any.
};

struct Piece {
  size_t group;
  size_t rows;
  uint32_t xid;
};

class Planner {
 public:
  void AddLoose(size_t bytes) { Add(kLooseGroup, bytes, 0); }
  void AddPageHeaders(size_t count) { Add(Find(Role::kPageHeader, 0, kShortPageHeaderBytes), count, 0); }

  void AddRecord(ByteView padded, size_t length) {
    const auto kind = Field<uint16_t>(padded, kKindAt);
    size_t at = 0;
    if (length > kShortRowBytes) {
      for (const Array& array : FindArrays(padded.first(length))) {
        AddRow(at == 0 ? Role::kRecord : Role::kGap, kind, array.at - at, 0);
        Add(Find(Role::kArray, kind >> 8, array.width), array.rows, 0);
        at = array.at + array.rows * array.width;
      }
    }
    if (at == 0 && padded.size() > kShortRowBytes && padded.size() <= Plan::kMaxWidth) {
      const size_t index = Find(Role::kRecord, kind, padded.size());
      if (groups_[index].rows < kSampleRows) ByteWriter(groups_[index].sample).Raw(padded);
      return Add(index, 1, Field<uint32_t>(padded, kXidAt));
    }
    AddRow(at == 0 ? Role::kRecord : Role::kGap, kind, padded.size() - at,
           at == 0 ? Field<uint32_t>(padded, kXidAt) : 0);
  }

  Plan Finish() && {
    BeheadRareLengths();
    size_t lanes = 1;
    for (Group& group : groups_) {
      if (group.width == 1 || group.head != 0 || group.rows < kMinRows) continue;
      if (group.xids.size() > std::min(kMaxLanes, group.rows / kMinLaneRows)) group.xids.clear();
      group.first_lane = lanes;
      plan_.tables.push_back({group.width, std::max<size_t>(group.xids.size(), 1)});
      lanes += plan_.tables.back().lanes;
    }
    for (const Piece& piece : pieces_) Emit(piece);
    return std::move(plan_);
  }

 private:
  static constexpr size_t kLooseGroup = 0;

  size_t Find(Role role, uint16_t kind, size_t width) {
    const uint64_t key = width << 24 | kind << 8 | static_cast<uint8_t>(role);
    if (key != last_key_) {
      const auto [entry, added] = index_.try_emplace(key, groups_.size());
      if (added) groups_.push_back({role, kind, width});
      last_key_ = key;
      last_group_ = entry->second;
    }
    return last_group_;
  }

  void AddRow(Role role, uint16_t kind, size_t bytes, uint32_t xid) {
    if (bytes == 0) return;
    if (bytes <= kShortRowBytes) return Add(Find(role, kind, bytes), 1, xid);
    const size_t head = role == Role::kRecord ? kHeadBytes : 0;
    if (head > 0) Add(Find(Role::kHead, kind, head), 1, 0);
    AddLoose(bytes - head);
  }

  void Add(size_t index, size_t rows, uint32_t xid) {
    if (rows == 0) return;
    Group& group = groups_[index];
    group.rows += rows;
    if (!pieces_.empty() && pieces_.back().group == index && pieces_.back().xid == xid) {
      pieces_.back().rows += rows;
      return;
    }
    pieces_.push_back({index, rows, xid});
    if (group.xids.size() <= kMaxLanes && Lane(group, xid) == group.xids.size()) group.xids.push_back(xid);
  }

  static size_t Lane(const Group& group, uint32_t xid) {
    return std::find(group.xids.begin(), group.xids.end(), xid) - group.xids.begin();
  }

  void BeheadRareLengths() {
    std::unordered_map<uint16_t, size_t> of_kind;
    for (const Group& group : groups_) {
      if (group.role == Role::kRecord) of_kind[group.kind] += group.rows;
    }
    // Backwards, since Find() adds groups.
    for (size_t i = groups_.size(); i-- > 0;) {
      const size_t rows = groups_[i].rows;
      if (groups_[i].role != Role::kRecord || groups_[i].width < kHeadBytes) continue;
      if (rows >= kMinRows && rows * kMinShare >= of_kind[groups_[i].kind] &&
          (groups_[i].sample.empty() || SuitsColumns(groups_[i].sample, groups_[i].width))) {
        continue;
      }
      const size_t head = Find(Role::kHead, groups_[i].kind, kHeadBytes);
      groups_[i].head = head;
      groups_[head].rows += rows;
    }
  }

  void Emit(const Piece& piece) {
    const Group& group = groups_[piece.group];
    if (group.first_lane != Plan::kLoose)
      return EmitRun(group.first_lane + Lane(group, piece.xid), piece.rows);
    const size_t head_lane = groups_[group.head].first_lane;
    if (head_lane == Plan::kLoose) return EmitRun(Plan::kLoose, piece.rows * group.width);
    for (size_t row = 0; row < piece.rows; ++row) {
      EmitRun(head_lane, 1);
      EmitRun(Plan::kLoose, group.width - kHeadBytes);
    }
  }

  void EmitRun(size_t lane, size_t rows) {
    if (rows == 0) return;
    if (plan_.runs.empty() || plan_.runs.back().lane != lane) plan_.runs.push_back({lane, 0});
    plan_.runs.back().rows += rows;
  }

  std::vector<Group> groups_{{Role::kGap, 0, 1}};
  std::unordered_map<uint64_t, size_t> index_;
  uint64_t last_key_ = 0;
  size_t last_group_ = 0;
  std::vector<Piece> pieces_;
  Plan plan_;
};

}  // namespace

Plan MakePlan(ByteView flat, size_t first_record, size_t page_header_bytes) {
  const ByteView body = flat.first(flat.size() - page_header_bytes);
  Planner planner;
  size_t end = std::min<size_t>(first_record, body.size());
  planner.AddLoose(end);
  ForEachRecord(body, first_record, [&](size_t at, size_t length) {
    planner.AddRecord(body.subspan(at, Align(length)), length);
    end = at + Align(length);
  });
  planner.AddLoose(body.size() - end);
  planner.AddPageHeaders(page_header_bytes / kShortPageHeaderBytes);
  return std::move(planner).Finish();
}

}  // namespace pgdiode::packing
