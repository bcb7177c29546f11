#include "pgformat/wal_prover.h"

#include <cstring>

#include "pgformat/native.h"

namespace pgdiode {

std::optional<WalLayout> LayoutOfSegment(Lsn start, ByteView wal) {
  PageHeader header{};
  if (wal.size() < sizeof header) return std::nullopt;
  std::memcpy(&header, wal.data(), sizeof header);
  if (header.address != start || !(header.flags & pg::kXlpLongHeader)) return std::nullopt;
  return header.layout;
}

Result<> WalProver::Add(Timeline timeline, Lsn start, ByteView wal) {
  if (!scanner_ || scanner_->position() != start) {
    scanner_.reset();
    if (const auto layout = LayoutOfSegment(start, wal)) {
      scanner_.emplace(*layout, start);
      first_record_ = start + LoadNative<uint32_t>(wal, offsetof(PageHeader, remaining_length));
    }
  }
  if (!scanner_) return {};
  scanner_->Prove(timeline);
  Result<> fed = scanner_->Feed(wal);
  if (!fed) scanner_.reset();
  return fed;
}

bool WalProver::Awaits(Lsn lsn) const {
  return scanner_ && first_record_ <= scanner_->record_end() && scanner_->record_end() <= lsn;
}

}  // namespace pgdiode
