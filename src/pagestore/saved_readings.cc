#include "pagestore/saved_readings.h"

#include "base/bytes.h"

namespace pgdiode {
namespace {

// A slot holds what PieceReading::Write() makes of a full piece, and then the CRC-32C of that.
constexpr size_t kReadingBytes = 9 + kPagesPerPiece * (9 + sizeof(PageDigest));
constexpr size_t kSlotBytes = kReadingBytes + 4;

}  // namespace

Result<SavedReadings> SavedReadings::Create(Disk& disk, const Path& directory) {
  const Path path = directory / "readings.tmp";
  SavedReadings readings(TRY(disk.Open(path, Disk::Mode::kWrite)));
  TRY(disk.Remove(path));
  return readings;
}

Result<> SavedReadings::Add(const std::string& path, uint32_t index, const FileStamp& stamp,
                            const PieceReading& reading) {
  SavedFile& saved = files_[path];
  if (index == 0) saved = {stamp, slots_};
  if (saved.stamp != stamp || index != saved.pieces || saved.first_slot + index != slots_)
    return Fail(fmt::format("MiB {} of {} is out of order", index, path));
  Bytes slot;
  ByteWriter out(slot);
  reading.Write(out);
  CHECK(slot.size() <= kReadingBytes);
  slot.resize(kReadingBytes);
  out.U32(Crc32c(slot));
  TRY(file_->Write(slots_ * kSlotBytes, slot));
  ++slots_;
  ++saved.pieces;
  return {};
}

std::optional<PieceReading> SavedReadings::Find(const std::string& path, uint32_t index,
                                                const FileStamp& stamp) const {
  const auto saved = files_.find(path);
  if (saved == files_.end() || saved->second.stamp != stamp || index >= saved->second.pieces)
    return std::nullopt;
  Bytes slot(kSlotBytes);
  if (!file_->Read((saved->second.first_slot + index) * kSlotBytes, slot)) return std::nullopt;
  const ByteView reading = ByteView(slot).first(kReadingBytes);
  if (ByteReader(ByteView(slot).subspan(kReadingBytes)).U32() != Crc32c(reading)) return std::nullopt;
  ByteReader in(reading);
  return PieceReading::Read(in);
}

}  // namespace pgdiode
