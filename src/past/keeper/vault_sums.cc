#include "past/keeper/vault_sums.h"

#include <fmt/format.h>

namespace pgdiode {

Result<> VaultSums::Add(const std::string& name, const Sha256::Value& sum) {
  const std::lock_guard lock(mutex_);
  const auto file = TRY(RealDisk().Open(path_, Disk::Mode::kWrite));
  const uint64_t size = TRY(file->Size());
  uint8_t last = '\n';  // A crash may have cut the last line short.
  if (size > 0) TRY(file->Read(size - 1, {&last, 1}));
  TRY(file->Write(
      size, AsBytes(fmt::format("{}{:02x}  {}\n", last == '\n' ? "" : "\n", fmt::join(sum, ""), name))));
  return file->Sync();
}

Result<> VaultSums::NoteInLogbook() {
  if (!RealDisk().Exists(path_)) return {};
  const auto file = TRY(RealDisk().Open(path_, Disk::Mode::kRead));
  std::unique_lock lock(mutex_);
  const uint64_t size = TRY(file->Size());
  lock.unlock();
  Sha256 hash;
  Bytes bytes;
  for (uint64_t at = 0; at < size; at += bytes.size()) {
    bytes.resize(std::min<uint64_t>(size - at, 1 << 20));
    TRY(file->Read(at, bytes));
    hash.Add(bytes);
  }
  logbook_.Note("vault", fmt::format("the first {} bytes of {} have the SHA-256 {:02x}", size, kFileName,
                                     fmt::join(hash.value(), "")));
  return {};
}

}  // namespace pgdiode
