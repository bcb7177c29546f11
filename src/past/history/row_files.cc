#include "past/history/row_files.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <sodium.h>

#include <cmath>
#include <unordered_map>

#include "base/crypto/sha256.h"
#include "base/fd.h"
#include "lake/parquet/file_reader.h"

namespace pgdiode::history {
namespace {

using parquet::Value;

constexpr const char* kDraftName = "draft.part";

// A scan for one key reads the footer and one row group. A group's entry there costs as much as about 100
// rows, so this makes the two equal. Smaller groups than these pack badly. See journal/history-in-sql.md.
size_t GroupRowsFor(uint64_t rows) {
  constexpr size_t kFewest = 4096;
  return std::max(kFewest, static_cast<size_t>(10 * std::sqrt(rows)));
}

uint64_t HashRow(std::span<const Value> row, Bytes& scratch) {
  scratch.clear();
  for (const Value& value : row) {
    scratch.push_back(value.present);
    const int64_t number = value.bytes.empty() ? value.number : static_cast<int64_t>(value.bytes.size());
    const auto bytes = std::bit_cast<std::array<uint8_t, sizeof number>>(number);
    scratch.insert(scratch.end(), bytes.begin(), bytes.end());
    scratch.insert(scratch.end(), value.bytes.begin(), value.bytes.end());
  }
  constexpr std::array<uint8_t, crypto_shorthash_siphash24_KEYBYTES> kKey{};
  std::array<uint8_t, sizeof(uint64_t)> hash{};
  crypto_shorthash_siphash24(hash.data(), scratch.data(), scratch.size(), kKey.data());
  return std::bit_cast<uint64_t>(hash);
}

class Cursor {
 public:
  static Result<Cursor> Open(const Path& path) {
    return Cursor(TRY(parquet::FileReader::Open(RealDisk(), path)));
  }

  // False after the last row.
  Result<bool> Next() {
    while (columns_.empty() || next_ == columns_[0].present.size()) {
      if (group_ == reader_.footer().groups) return false;
      columns_ = TRY(reader_.ReadGroup(group_++));
      next_ = 0;
    }
    for (size_t column = 0; column < row_.size(); ++column) row_[column] = columns_[column][next_];
    ++next_;
    return true;
  }
  const std::vector<Value>& row() const { return row_; }
  std::span<const parquet::Field> fields() const { return reader_.footer().fields; }

 private:
  explicit Cursor(parquet::FileReader reader) : reader_(std::move(reader)), row_(fields().size()) {}

  parquet::FileReader reader_;
  std::vector<Value> row_;
  std::vector<parquet::Column> columns_;
  size_t group_ = 0;
  size_t next_ = 0;
};

Result<Cursor> OpenSorted(const Path& path, const RowFile& file) {
  Cursor cursor = TRY(Cursor::Open(path));
  if (std::ranges::any_of(file.order, [&](size_t column) { return column >= cursor.fields().size(); }))
    return Fail(path.string() + " lacks a column that the list names");
  return cursor;
}

// Reads a sorted file in runs: the rows that have the same keys and time. Most runs are one row.
class Runs {
 public:
  // As ORDER BY has it, with text in the order of its bytes.
  using Key = std::vector<std::tuple<bool, int64_t, std::string>>;

  // Rows are told apart by the columns that `other` also has.
  Runs(Cursor cursor, const RowFile& file, std::span<const parquet::Field> other)
      : cursor_(std::move(cursor)), order_(file.order), key_(order_.size()) {
    for (const parquet::Field& field : cursor_.fields())
      shared_.push_back(std::ranges::count(other, field.name, &parquet::Field::name) > 0);
  }

  // After the last run, hashes() is empty.
  Result<> Next() {
    hashes_.clear();
    if (!std::exchange(begun_, true)) more_ = TRY(cursor_.Next());
    for (; more_; more_ = TRY(cursor_.Next())) {
      for (size_t part = 0; part < order_.size(); ++part) {
        const Value& value = cursor_.row()[order_[part]];
        const auto rank = std::tuple(!value.present, value.number, value.bytes);
        if (hashes_.empty()) key_[part] = rank;
        if (key_[part] != rank) return {};
      }
      values_.clear();
      for (size_t column = 0; column < shared_.size(); ++column) {
        if (shared_[column]) values_.push_back(cursor_.row()[column]);
      }
      hashes_.push_back(HashRow(values_, scratch_));
    }
    return {};
  }
  const Key& key() const { return key_; }
  const std::vector<uint64_t>& hashes() const { return hashes_; }

 private:
  Cursor cursor_;
  std::vector<size_t> order_;
  std::vector<bool> shared_;
  bool begun_ = false;
  bool more_ = false;
  Key key_;
  std::vector<uint64_t> hashes_;
  std::vector<Value> values_;
  Bytes scratch_;
};

// The positions in `all` that are left when each of `taken` has taken one: its equal, or else any.
std::vector<size_t> Untaken(std::span<const uint64_t> all, std::span<const uint64_t> taken) {
  if (all.size() <= taken.size()) return {};
  std::unordered_map<uint64_t, size_t> equals;
  for (const uint64_t hash : taken) ++equals[hash];
  std::vector<size_t> left;
  for (size_t row = 0; row < all.size(); ++row) {
    if (const auto equal = equals.find(all[row]); equal != equals.end() && equal->second > 0) {
      --equal->second;
    } else {
      left.push_back(row);
    }
  }
  left.resize(all.size() - taken.size());
  return left;
}

// All but its role and order.
Result<RowFile> Measure(const Path& path) {
  RowFile found{.sha256 = TRY(HashFile(path)),
                .bytes = TRY(TRY(RealDisk().Open(path, Disk::Mode::kRead))->Size())};
  Bytes buffer;
  for (Cursor cursor = TRY(Cursor::Open(path)); TRY(cursor.Next()); ++found.rows)
    found.digest += HashRow(cursor.row(), buffer);
  return found;
}

}  // namespace

Result<std::string> HashFile(const Path& path) {
  const auto file = TRY(RealDisk().Open(path, Disk::Mode::kRead));
  const uint64_t size = TRY(file->Size());
  Sha256 hash;
  Bytes buffer(1 << 20);
  for (uint64_t at = 0; at < size; at += buffer.size()) {
    const auto piece = MutableBytes(buffer).first(std::min<uint64_t>(buffer.size(), size - at));
    TRY(file->Read(at, piece));
    hash.Add(piece);
  }
  return fmt::format("{:02x}", fmt::join(hash.value(), ""));
}

Result<std::shared_ptr<File>> OpenToWrite(const Path& path) {
  if (!Fd(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0640)))
    return FailErrno("cannot write " + path.string());
  return RealDisk().Open(path, Disk::Mode::kWrite);
}

Result<std::unique_ptr<RowFiles::Draft>> RowFiles::Begin(const std::vector<parquet::Field>& fields,
                                                         std::vector<size_t> order, uint64_t rows) const {
  TRY(RealDisk().Remove(directory_ / kDraftName));
  parquet::WriterOptions options = options_;
  options.group_rows = std::min(options.group_rows, GroupRowsFor(rows));
  std::unique_ptr<Draft> draft(new Draft(*this, TRY(OpenToWrite(directory_ / kDraftName)), fields, options));
  draft->written_.order = std::move(order);
  return draft;
}

Result<> RowFiles::Draft::Add(std::span<const Value> row) {
  ++written_.rows;
  written_.digest += HashRow(row, scratch_);
  return writer_.AddRow(row);
}

Result<RowFile> RowFiles::Draft::Finish() {
  const Path path = files_.directory_ / kDraftName;
  if (written_.rows == 0) {
    TRY(RealDisk().Remove(path));
    return written_;
  }
  TRY(writer_.Finish());
  TRY(file_->Sync());
  RowFile found = TRY(Measure(path));
  if (found.rows != written_.rows || found.digest != written_.digest)
    return Fail(path.string() + " does not read back as it was written",
                "check this machine's disk and memory");
  found.order = written_.order;
  TRY(RealDisk().Rename(path, files_.PathOf(found.sha256)));
  TRY(RealDisk().SyncDirectory(files_.directory_));
  return found;
}

Result<RowFiles::Rest> RowFiles::Subtract(const RowFile& all, const RowFile& taken,
                                          const std::stop_token& stop) const {
  if (taken.rows == 0 || all.rows == 0) return Rest{all, true};
  if (all.sha256 == taken.sha256) return Rest{{.role = all.role}};
  Cursor rows = TRY(OpenSorted(PathOf(all.sha256), all));  // It follows `left`, as far as rows are wanted.
  Cursor of_taken = TRY(OpenSorted(PathOf(taken.sha256), taken));
  Runs left(TRY(OpenSorted(PathOf(all.sha256), all)), all, of_taken.fields());
  Runs right(std::move(of_taken), taken, rows.fields());
  const auto draft = TRY(Begin({rows.fields().begin(), rows.fields().end()}, all.order));
  int64_t first_left = INT64_MAX;
  int64_t first_taken = INT64_MAX;
  TRY(left.Next());
  TRY(right.Next());
  for (uint64_t before_run = 0, passed = 0; !left.hashes().empty();) {
    if (stop.stop_requested()) return Fail("it was interrupted");
    while (!right.hashes().empty() && right.key() < left.key()) TRY(right.Next());
    const bool met = !right.hashes().empty() && right.key() == left.key();
    const int64_t time = std::get<int64_t>(left.key().back());
    if (met) first_taken = std::min(first_taken, time);
    for (const size_t row : Untaken(left.hashes(), met ? right.hashes() : std::span<const uint64_t>())) {
      first_left = std::min(first_left, time);
      for (; passed <= before_run + row; ++passed) TRY(rows.Next());
      TRY(draft->Add(rows.row()));
    }
    before_run += left.hashes().size();
    TRY(left.Next());
  }
  Rest rest{TRY(draft->Finish()), first_left < first_taken};
  rest.file.role = all.role;
  rest.file.table = all.table;
  rest.file.rewrites = all.rewrites;
  return rest;
}

Result<bool> RowFiles::AreComparable(const RowFile& one, const RowFile& other) const {
  const auto kinds = [&](const RowFile& file) -> Result<std::vector<parquet::Type>> {
    using enum parquet::Type;
    const Cursor cursor = TRY(OpenSorted(PathOf(file.sha256), file));
    std::vector<parquet::Type> types;
    for (const size_t column : file.order) {
      const parquet::Type type = cursor.fields()[column].type;
      types.push_back(type <= kInt64 ? kInt64 : type == kTimestamp ? kTimestampTz : type);
    }
    return types;
  };
  return TRY(kinds(one)) == TRY(kinds(other));
}

Result<> RowFiles::Verify(const RowFile& file) const {
  const RowFile found = TRY(Measure(PathOf(file.sha256)));
  if (found.sha256 == file.sha256 && found.rows == file.rows && found.digest == file.digest) return {};
  return Fail(PathOf(file.sha256).string() + " is not the file that the list names");
}

}  // namespace pgdiode::history
