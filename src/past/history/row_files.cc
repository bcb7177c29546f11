#include "past/history/row_files.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <sodium.h>

#include "base/crypto/sha256.h"
#include "base/fd.h"
#include "lake/parquet/file_reader.h"

namespace pgdiode::history {
namespace {

using parquet::Value;

constexpr const char* kDraftName = "draft.part";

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

// As ORDER BY has it, with text in the order of its bytes.
std::strong_ordering Compare(const Cursor& one, const RowFile& of_one, const Cursor& other,
                             const RowFile& of_other) {
  for (size_t key = 0; key < std::min(of_one.order.size(), of_other.order.size()); ++key) {
    const auto rank = [](const Value& value) {
      return std::tuple(!value.present, value.number, value.bytes);
    };
    const auto order = rank(one.row()[of_one.order[key]]) <=> rank(other.row()[of_other.order[key]]);
    if (std::is_neq(order)) return order;
  }
  return std::strong_ordering::equal;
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
                                                         std::vector<size_t> order) const {
  TRY(RealDisk().Remove(directory_ / kDraftName));
  std::unique_ptr<Draft> draft(new Draft(*this, TRY(OpenToWrite(directory_ / kDraftName)), fields));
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
  Cursor left = TRY(OpenSorted(PathOf(all.sha256), all));
  Cursor right = TRY(OpenSorted(PathOf(taken.sha256), taken));
  const auto draft = TRY(Begin({left.fields().begin(), left.fields().end()}, all.order));
  int64_t first_left = INT64_MAX;
  int64_t first_taken = INT64_MAX;
  for (bool more = TRY(right.Next()); TRY(left.Next());) {
    if (stop.stop_requested()) return Fail("it was interrupted");
    while (more && std::is_gt(Compare(left, all, right, taken))) more = TRY(right.Next());
    const int64_t time = left.row()[all.order.back()].number;
    if (more && std::is_eq(Compare(left, all, right, taken))) {
      first_taken = std::min(first_taken, time);
      more = TRY(right.Next());
    } else {
      first_left = std::min(first_left, time);
      TRY(draft->Add(left.row()));
    }
  }
  Rest rest{TRY(draft->Finish()), first_left < first_taken};
  rest.file.role = all.role;
  return rest;
}

Result<bool> RowFiles::AreComparable(const RowFile& one, const RowFile& other) const {
  const auto kinds = [&](const RowFile& file) -> Result<std::vector<parquet::Type>> {
    using enum parquet::Type;
    const Cursor cursor = TRY(OpenSorted(PathOf(file.sha256), file));
    std::vector<parquet::Type> types;
    for (const size_t column : file.order) {
      const parquet::Type type = cursor.fields()[column].type;
      types.push_back(type <= kInt64       ? kInt64
                      : type == kTimestamp ? kTimestampTz
                      : type == kBytes     ? kText
                                           : type);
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
