#include "past/history/row_match.h"

#include <fmt/ranges.h>

#include "past/history/row_cursor.h"

namespace pgdiode::history {
namespace {

using parquet::Field;
using parquet::Type;
using parquet::Value;

constexpr uint32_t kBpchar = 1042, kNumeric = 1700;
// Files that are not sorted alike are sorted in memory, so many rows at a time.
constexpr uint64_t kRowsInMemory = 16'000'000;

bool IsWhole(const Field& field) { return field.type >= Type::kInt16 && field.type <= Type::kInt64; }
bool IsTimestamp(const Field& field) {
  return field.type == Type::kTimestamp || field.type == Type::kTimestampTz;
}

// Whether equal values have equal bits in both, and so sort alike.
bool AreStoredAlike(const Field& one, const Field& other) {
  if ((IsWhole(one) && IsWhole(other)) || (IsTimestamp(one) && IsTimestamp(other))) return true;
  const auto is_padded = [](const Field& field) {
    return field.type_oid == kBpchar || field.type_oid == kNumeric;
  };
  return one.type == other.type && one.scale == other.scale &&
         (one.type != Type::kText || (!is_padded(one) && !is_padded(other)) ||
          (one.type_oid == other.type_oid && one.typmod == other.typmod));
}

std::string_view WithoutEnding(std::string_view text, char padding) {
  return text.substr(0, text.find_last_not_of(padding) + 1);
}

std::string_view WithoutZeros(std::string_view number) {
  return number.find('.') == std::string_view::npos ? number : WithoutEnding(WithoutEnding(number, '0'), '.');
}

// One spelling for a value, whatever type it has been widened to.
std::string Spelling(const Field& field, const Value& value) {
  switch (field.type) {
    case Type::kFloat:
      return fmt::to_string(double{std::bit_cast<float>(static_cast<int32_t>(value.number))});
    case Type::kDouble:
      return fmt::to_string(std::bit_cast<double>(value.number));
    case Type::kDate:
      return fmt::to_string(static_cast<__int128>(value.number) * kDay);
    case Type::kDecimal: {
      const auto magnitude =
          static_cast<uint64_t>(value.number < 0 ? -static_cast<__int128>(value.number) : value.number);
      std::string digits = fmt::format("{}{:0{}}", value.number < 0 ? "-" : "", magnitude, field.scale + 1);
      return std::string(WithoutZeros(digits.insert(digits.size() - field.scale, ".")));
    }
    case Type::kUuid: {
      std::string digits = fmt::format("{:02x}", fmt::join(AsBytes(value.bytes), ""));
      for (const size_t at : {20, 16, 12, 8}) digits.insert(at, "-");
      return digits;
    }
    default:
      if (IsNumber(field.type)) return fmt::to_string(value.number);
      return std::string(field.type_oid == kBpchar    ? WithoutEnding(value.bytes, ' ')
                         : field.type_oid == kNumeric ? WithoutZeros(value.bytes)
                                                      : value.bytes);
  }
}

struct Compared {
  size_t position;
  bool spelt;  // The other file stores it in another way.
};

uint64_t HashOf(const RowCursor& cursor, std::span<const Compared> columns, std::string& scratch) {
  scratch.clear();
  for (const auto [position, spelt] : columns) {
    Value value = cursor.row()[position];
    const std::string spelling = spelt && value.present ? Spelling(cursor.fields()[position], value) : "";
    if (spelt) value = {value.present, 0, spelling};
    const std::array<int64_t, 2> head{value.number, value.present ? std::ssize(value.bytes) : -1};
    scratch.append(reinterpret_cast<const char*>(head.data()), sizeof head).append(value.bytes);
  }
  return std::hash<std::string>()(scratch);
}

constexpr uint64_t kOfTheOther = UINT64_MAX;
struct HashedRow {
  uint64_t keys;
  int64_t time;
  uint64_t values;
  uint64_t number;  // In its file, or kOfTheOther.

  auto operator<=>(const HashedRow&) const = default;  // NOLINT(modernize-use-nullptr): a false alarm
};

// Reads a file's rows as hashes.
class HashedRows {
 public:
  HashedRows(RowCursor cursor, const RowFile& file, std::vector<Compared> keys, std::vector<Compared> values)
      : cursor_(std::move(cursor)),
        keys_(std::move(keys)),
        values_(std::move(values)),
        time_(file.order.back()),
        ranks_(keys_.size()) {}

  Result<> Next() {
    if (!(more_ = TRY(cursor_.Next()))) return {};
    bool same_keys = count_ > 0;
    for (size_t key = 0; key < keys_.size(); ++key) {
      const Value& value = cursor_.row()[keys_[key].position];
      const auto rank = std::tuple(!value.present, value.number, value.bytes);
      if (ranks_[key] != rank) ranks_[key] = rank, same_keys = false;
    }
    const Value& time = cursor_.row()[time_];
    const bool is_day =
        cursor_.fields()[time_].type == Type::kDate && std::abs(time.number) < INT64_MAX / kDay;
    row_ = {same_keys ? row_.keys : HashOf(cursor_, keys_, scratch_),
            !time.present ? INT64_MAX : time.number * (is_day ? kDay : 1), HashOf(cursor_, values_, scratch_),
            count_++};
    return {};
  }
  bool more() const { return more_; }
  const HashedRow& row() const { return row_; }
  // As ORDER BY has it, with text in the order of its bytes.
  auto place() const { return std::tie(ranks_, row_.time); }

 private:
  RowCursor cursor_;
  std::vector<Compared> keys_;
  std::vector<Compared> values_;
  size_t time_;
  std::vector<std::tuple<bool, int64_t, std::string>> ranks_;
  bool more_ = false;
  uint64_t count_ = 0;
  HashedRow row_{};
  std::string scratch_;
};

// Takes both files' rows, with those of the same keys together and in the order of their times.
class Pairing {
 public:
  Pairing(uint64_t rows, const KeySet* earlier_keys) : earlier_keys_(earlier_keys) {
    match_.fates.resize(rows, RowMatch::kGoneFirst);
  }

  void Add(const HashedRow& row) {
    const bool same_keys = !run_.empty() && run_[0].keys == row.keys;
    if (!same_keys || run_[0].time != row.time) EndRun();
    if (!same_keys) EndKeys();
    run_.push_back(row);
  }
  RowMatch Finish() {
    EndRun();
    EndKeys();
    match_.lacks_earliest = earliest_gone_ < earliest_paired_;
    return std::move(match_);
  }

 private:
  void EndRun() {
    if (run_.empty()) return;
    const auto others = static_cast<size_t>(std::ranges::count(run_, kOfTheOther, &HashedRow::number));
    const size_t pairs = std::min(others, run_.size() - others);
    const bool is_later = fates_of_keys_ != 0 || (earlier_keys_ && earlier_keys_->contains(run_[0].keys));
    match_.new_rows += others - pairs;
    if (pairs > 0) earliest_paired_ = std::min(earliest_paired_, run_[0].time);
    if (run_.size() - others > pairs) earliest_gone_ = std::min(earliest_gone_, run_[0].time);
    // The other file's rows then come first among those with equal values.
    std::ranges::sort(run_, std::greater());
    size_t unpaired = pairs;
    for (size_t at = 0, equals = 0; at < run_.size(); ++at) {
      if (at > 0 && run_[at].values != run_[at - 1].values) equals = 0;
      if (run_[at].number == kOfTheOther) {
        ++equals;
      } else if (equals > 0) {
        --equals, --unpaired;
        fates_of_keys_ |= match_.fates[run_[at].number] = RowMatch::kSame;
      }
    }
    for (const HashedRow& row : run_) {
      if (row.number == kOfTheOther || match_.fates[row.number] == RowMatch::kSame) continue;
      if (unpaired > 0) {
        --unpaired;
        fates_of_keys_ |= match_.fates[row.number] = RowMatch::kChanged;
      } else if (is_later) {
        match_.fates[row.number] = RowMatch::kGoneLater;
      }
    }
    run_.clear();
  }
  void EndKeys() { match_.has_changed_key |= std::exchange(fates_of_keys_, 0) == RowMatch::kChanged; }

  const KeySet* earlier_keys_;
  std::vector<HashedRow> run_;  // With the same keys and time.
  int fates_of_keys_ = 0;       // Of the paired rows with those keys.
  int64_t earliest_gone_ = INT64_MAX;
  int64_t earliest_paired_ = INT64_MAX;
  RowMatch match_;
};

Result<RowCursor> OpenSorted(const RowFiles& files, const RowFile& file) {
  RowCursor cursor = TRY(RowCursor::Open(files.PathOf(file.sha256)));
  if (cursor.rows() != file.rows || file.order.empty() ||
      std::ranges::any_of(file.order, [&](size_t column) { return column >= cursor.fields().size(); }))
    return Fail(files.PathOf(file.sha256).string() + " lacks rows or columns that the list names");
  return cursor;
}

std::vector<Compared> KeysIn(const RowFile& file) {
  std::vector<Compared> keys;
  for (const size_t position : std::span(file.order).first(file.order.size() - 1))
    keys.push_back({position, true});
  return keys;
}

// For each of two files, the columns that both have.
struct Shared {
  std::array<std::vector<Compared>, 2> keys;
  std::array<std::vector<Compared>, 2> values;
  bool sorted_alike = false;
  bool same_columns = false;
  std::optional<std::pair<uint32_t, int32_t>> former_type;
};

Shared FindShared(const List& list, const std::array<const RowFile*, 2>& files,
                  const std::array<std::span<const Field>, 2>& fields, const RowMatcher::Options& options) {
  const auto id_of = [&](size_t side, size_t position) -> std::optional<uint32_t> {
    for (const List::KnownColumn& known : list.columns()) {
      const Field& field = fields[side][position];
      if (known.table == files[side]->table &&
          (known.table == 0 ? known.column.name == field.name : known.column.attnum == field.attnum))
        return known.id;
    }
    return std::nullopt;
  };
  const auto are_one = [&](size_t first, size_t second) {
    const std::array ids{id_of(0, first), id_of(1, second)};
    return ids[0] && ids[1] ? ids[0] == ids[1] : fields[0][first].name == fields[1][second].name;
  };
  Shared shared{.same_columns = std::ranges::equal(fields[0], fields[1])};
  for (size_t first = 0; first < fields[0].size(); ++first) {
    for (size_t second = 0; second < fields[1].size(); ++second) {
      if (!are_one(first, second) || (options.column && id_of(0, first) != options.column)) continue;
      if (options.without_keys && std::ranges::count(files[0]->order, first) > 0) continue;
      const bool spelt = !AreStoredAlike(fields[0][first], fields[1][second]);
      const std::pair type(fields[0][first].type_oid, fields[0][first].typmod);
      if (type != std::pair(fields[1][second].type_oid, fields[1][second].typmod)) shared.former_type = type;
      shared.values[0].push_back({first, spelt});
      shared.values[1].push_back({second, spelt});
    }
  }
  if (options.by_time_alone) return shared;
  shared.keys = {KeysIn(*files[0]), KeysIn(*files[1])};
  shared.sorted_alike =
      std::ranges::equal(shared.keys[0], shared.keys[1], [&](Compared first, Compared second) {
        return AreStoredAlike(fields[0][first.position], fields[1][second.position]);
      });
  if (shared.keys[0].size() == shared.keys[1].size()) return shared;
  // The plant has dropped a key.
  for (const size_t side : {0, 1}) {
    std::erase_if(shared.keys[side], [&](Compared key) {
      return std::ranges::none_of(shared.keys[1 - side], [&](Compared other) {
        return side == 0 ? are_one(key.position, other.position) : are_one(other.position, key.position);
      });
    });
  }
  return shared;
}

// Rows that may be paired have the same.
uint64_t ShareOf(const HashedRow& row, const Shared& shared) {
  return shared.keys[0].empty() ? std::hash<std::string>()(fmt::to_string(row.time)) : row.keys;
}

}  // namespace

uint64_t RowMatch::Count(int wanted) const {
  return std::ranges::count_if(fates, [&](Fate fate) { return (fate & wanted) != 0; });
}

Result<RowMatch> RowMatcher::Match(const RowFile& file, const RowFile& other, const Options& options) const {
  if (file.rows > 0 && file.sha256 == other.sha256)
    return RowMatch{.fates = std::vector(file.rows, RowMatch::kSame), .has_same_columns = true};
  if (file.rows == 0 || (other.rows == 0 && options.earlier_keys == nullptr)) {
    return RowMatch{.fates = std::vector(file.rows, RowMatch::kGoneFirst),
                    .new_rows = other.rows,
                    .lacks_earliest = file.rows > 0};
  }
  const std::array both{&file, other.rows > 0 ? &other : &file};
  const std::array heads{TRY(OpenSorted(files_, *both[0])), TRY(OpenSorted(files_, *both[1]))};
  const Shared shared = FindShared(list_, both, {heads[0].fields(), heads[1].fields()}, options);
  const uint64_t passes = shared.sorted_alike ? 1 : (file.rows + other.rows) / kRowsInMemory + 1;
  Pairing pairing(file.rows, options.earlier_keys);
  for (uint64_t pass = 0; pass < passes; ++pass) {
    HashedRows own(TRY(OpenSorted(files_, *both[0])), *both[0], shared.keys[0], shared.values[0]);
    HashedRows others(TRY(OpenSorted(files_, *both[1])), *both[1], shared.keys[1], shared.values[1]);
    TRY(own.Next());
    if (other.rows > 0) TRY(others.Next());
    std::vector<HashedRow> unsorted;
    while (own.more() || others.more()) {
      if (stop_.stop_requested()) return Fail("it was interrupted");
      const bool is_own =
          own.more() && (!others.more() || !shared.sorted_alike || own.place() <= others.place());
      HashedRow row = (is_own ? own : others).row();
      TRY((is_own ? own : others).Next());
      if (!is_own) row.number = kOfTheOther;
      if (shared.sorted_alike) {
        pairing.Add(row);
      } else if (ShareOf(row, shared) % passes == pass) {
        unsorted.push_back(row);
      }
    }
    std::ranges::sort(unsorted);
    for (const HashedRow& row : unsorted) pairing.Add(row);
  }
  RowMatch match = pairing.Finish();
  match.has_same_columns = shared.same_columns;
  match.former_type = shared.former_type;
  match.lacks_column = shared.values[0].empty();
  return match;
}

Result<RowFile> RowMatcher::Extract(const RowFile& file, const RowMatch& match, int wanted) const {
  const uint64_t rows = match.Count(wanted);
  if (rows == file.rows) return file;
  if (rows == 0) return RowFile{.role = file.role};
  RowCursor cursor = TRY(OpenSorted(files_, file));
  const auto draft = TRY(files_.Begin({cursor.fields().begin(), cursor.fields().end()}, file.order, rows));
  for (const RowMatch::Fate fate : match.fates) {
    if (stop_.stop_requested()) return Fail("it was interrupted");
    if (TRY(cursor.Next()) && (fate & wanted) != 0) TRY(draft->Add(cursor.row()));
  }
  RowFile part = TRY(draft->Finish());
  part.role = file.role;
  part.table = file.table;
  part.rewrites = file.rewrites;
  part.unescaped = file.unescaped;
  return part;
}

Result<KeySet> RowMatcher::KeysOf(const RowFile& file) const {
  KeySet keys;
  if (file.rows == 0) return keys;
  RowCursor cursor = TRY(OpenSorted(files_, file));
  HashedRows rows(std::move(cursor), file, KeysIn(file), {});
  for (TRY(rows.Next()); rows.more(); TRY(rows.Next())) keys.insert(rows.row().keys);
  return keys;
}

}  // namespace pgdiode::history
