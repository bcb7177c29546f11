#include "past/restore/vault_feed.h"

namespace pgdiode {

std::string VaultFeed::History(Timeline timeline) {
  const auto found = plan_.histories.find(timeline);
  return found != plan_.histories.end() ? found->second : "";
}

Result<std::optional<WalFeed::Chunk>> VaultFeed::Read(Lsn from, Instant deadline, std::stop_token stop) {
  Result<std::optional<Chunk>> chunk = source_.ReadWal(from);
  if (!chunk) failure_.Set(chunk.error());
  if (chunk && !*chunk) {
    exhausted_ = true;
    Sleep(deadline - Now(), stop);
  }
  return chunk;
}

}  // namespace pgdiode
