#include "hub/fdw/past_refusals.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <optional>

#include "hub/fdw/digests.h"
#include "hub/fdw/refusals_directory.h"

extern "C" {
#include <storage/fd.h>
#include <utils/timestamp.h>
}

namespace pgdiode::hub {
namespace {

// A file holds this, in the machine's own byte order.
struct StoredRefusal {
  uint64 Checksum() const {
    return hash_bytes_extended(reinterpret_cast<const unsigned char*>(this),
                               offsetof(StoredRefusal, checksum), 0);
  }

  Freshness reached;
  uint64 exempt_mirror = 0;  // The digest of its label.
  uint64 checksum = 0;
};

// With no position, a mirror must have a commit from after the refusal.
Freshness FreshnessAt(TimestampTz time) { return {UINT64_MAX, time}; }

// A route never frees its memory, so this takes none.
using RefusalPath = std::array<char, 64>;

RefusalPath PathOfRefusals(const PastRefusals& of, const char* suffix = "") {
  RefusalPath path{};
  snprintf(path.data(), path.size(), "%s/" UINT64_FORMAT "-" UINT64_FORMAT "%s", kHubRefusalsDirectory,
           DigestOf(of.historian), DigestOf(of.role), suffix);
  return path;
}

// A file that is damaged, or cannot be read, bars all that it could have barred.
std::optional<StoredRefusal> LoadRefusal(const char* path) {
  struct stat status {};
  if (stat(path, &status) != 0) {
    if (errno == ENOENT) return std::nullopt;
    return StoredRefusal{FreshnessAt(GetCurrentTimestamp())};
  }
  StoredRefusal stored;
  const int file = BasicOpenFile(path, O_RDONLY);
  const bool whole = file >= 0 && read(file, &stored, sizeof stored) == sizeof stored;
  if (file >= 0) close(file);
  if (whole && stored.checksum == stored.Checksum()) return stored;
  return StoredRefusal{FreshnessAt(time_t_to_timestamptz(status.st_mtime + 1))};
}

// It does not wait for the disk, since a query may be refused by every mirror of the fleet.
bool SaveRefusal(const char* path, const char* draft, StoredRefusal stored) {
  stored.checksum = stored.Checksum();
  const int file = BasicOpenFile(draft, O_WRONLY | O_CREAT | O_TRUNC);
  if (file < 0) return false;
  const bool whole = write(file, &stored, sizeof stored) == sizeof stored;
  return close(file) == 0 && whole && rename(draft, path) == 0;
}

}  // namespace

void PastRefusals::Add(const char* mirror, const Freshness& reached) const {
  const TimestampTz time = reached.last_commit != 0 ? reached.last_commit : GetCurrentTimestamp();
  const StoredRefusal next =
      reached.position != 0 ? StoredRefusal{reached} : StoredRefusal{FreshnessAt(time), DigestOf(mirror)};
  const RefusalPath path = PathOfRefusals(*this);
  // Nothing raises an error while the lock is held.
  const int directory = BasicOpenFile(kHubRefusalsDirectory, O_RDONLY | O_DIRECTORY);
  bool kept = directory >= 0;
  while (kept && flock(directory, LOCK_EX) != 0) kept = errno == EINTR;
  if (kept) {
    const std::optional<StoredRefusal> last = LoadRefusal(path.data());
    kept = (last && !last->reached.IsBefore(next.reached)) ||
           SaveRefusal(path.data(), PathOfRefusals(*this, ".new").data(), next);
  }
  const int cause = errno;
  if (directory >= 0) close(directory);
  if (kept) return;
  errno = cause;
  ereport(LOG_SERVER_ONLY,
          errmsg("could not note that historian \"%s\" has refused role \"%s\": %m", historian, role));
}

bool PastRefusals::empty() const { return !LoadRefusal(PathOfRefusals(*this).data()); }

bool PastRefusals::Bar(const char* mirror, const char* state, const Freshness& reached) const {
  if (!IsOneOf(state, {"stale", "halted"})) return false;
  const std::optional<StoredRefusal> last = LoadRefusal(PathOfRefusals(*this).data());
  return last && last->exempt_mirror != DigestOf(mirror) && reached.IsBefore(last->reached);
}

}  // namespace pgdiode::hub
