#include "postgres/wal/wal_prover.h"

#include <cstring>

namespace pgdiode {
namespace {

std::optional<RecordScanner> ScannerOfSegment(Lsn start, ByteView wal) {
  PageHeader header{};
  if (wal.size() < sizeof header) return std::nullopt;
  std::memcpy(&header, wal.data(), sizeof header);
  if (header.address != start || !(header.flags & PageHeader::kLong)) return std::nullopt;
  return RecordScanner(header.layout, start);
}

}  // namespace

Result<> WalProver::Add(Timeline timeline, Lsn start, ByteView wal) {
  if (!scanner_ || scanner_->position() != start) scanner_ = ScannerOfSegment(start, wal);
  if (!scanner_) return {};
  scanner_->Prove(timeline);
  Result<> fed = scanner_->Feed(wal);
  if (!fed) scanner_.reset();
  return fed;
}

}  // namespace pgdiode
