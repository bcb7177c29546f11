#include "link/plants/roll_file.h"

#include "link/spool/state_file.h"

namespace pgdiode {

Result<Roll> RollFile::Load() {
  const auto bytes = TRY(LoadState(disk_, path_));
  if (!bytes) return Roll();
  ByteReader in(*bytes);
  return saved_.emplace(Roll::Read(in));
}

Result<> RollFile::Save(const Roll& roll) {
  if (saved_ == roll) return {};
  Bytes bytes;
  ByteWriter out(bytes);
  roll.Write(out);
  saved_.reset();  // A write that fails may still reach the disk.
  TRY(SaveState(disk_, path_, bytes));
  saved_ = roll;
  return {};
}

}  // namespace pgdiode
