#include "past/history/row_files.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <sodium.h>

#include <cmath>

#include "base/crypto/sha256.h"
#include "base/fd.h"
#include "past/history/row_cursor.h"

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

// All but its role and order.
Result<RowFile> Measure(const Path& path) {
  RowFile found{.sha256 = TRY(HashFile(path)),
                .bytes = TRY(TRY(RealDisk().Open(path, Disk::Mode::kRead))->Size())};
  Bytes buffer;
  for (RowCursor cursor = TRY(RowCursor::Open(path)); TRY(cursor.Next()); ++found.rows)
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

Result<> RowFiles::Verify(const RowFile& file) const {
  const RowFile found = TRY(Measure(PathOf(file.sha256)));
  if (found.sha256 == file.sha256 && found.rows == file.rows && found.digest == file.digest) return {};
  return Fail(PathOf(file.sha256).string() + " is not the file that the list names");
}

}  // namespace pgdiode::history
