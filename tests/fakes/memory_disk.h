#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <random>
#include <set>

#include "base/disk.h"

namespace pgdiode {

// A disk in memory that fails as real ones do, and the same way for the same seed. Files are sparse.
// Directories become durable at once, and their entries only through SyncDirectory(). Thread-safe. It must
// outlive its open files.
class MemoryDisk final : public Disk {
 public:
  static constexpr size_t kBlockBytes = 4096;
  static constexpr size_t kSectorBytes = 512;

  explicit MemoryDisk(uint64_t seed = 1) : random_(seed) {}

  Result<std::shared_ptr<File>> Open(const Path& path, Mode mode) override;
  bool Exists(const Path& path) override;
  Result<std::vector<std::string>> List(const Path& directory) override;
  Result<> MakeDirectories(const Path& directory) override;
  Result<> Remove(const Path& path) override;
  Result<> Rename(const Path& from, const Path& to) override;
  Result<> SyncDirectory(const Path& directory) override;

  struct Faults {
    // The chance that each such call fails. A failed write may have written some of its bytes. After a failed
    // sync, as on Linux, dirty data counts as clean: it is gone at once, or at the next power cut.
    double read = 0;
    double write = 0;
    double sync = 0;
    uint64_t capacity = UINT64_MAX;  // A write that needs a block beyond this fails with kDiskFull.
    // After this many more changes and syncs, every call fails until the power is cut.
    uint64_t dies_after = UINT64_MAX;
  };
  void SetFaults(const Faults& faults);
  bool dead() const;

  enum class Unsynced {
    kForgotten,  // All of it.
    kTorn,       // Each sector, file length and directory change survives or not.
  };
  // Files that were open fail from now on.
  void CutPower(Unsynced fate = Unsynced::kTorn);

  // Returns false if there is no such byte, or nothing was ever written to its block.
  bool FlipBit(const Path& path, uint64_t offset);
  // In any file whose path holds `part`.
  bool FlipRandomBit(std::string_view part = {});

  // What the files with a name take, in whole blocks.
  uint64_t used() const;
  uint64_t bytes_read() const { return bytes_read_; }
  int open_files() const { return open_files_; }

 private:
  class Handle;
  using Block = std::array<uint8_t, kBlockBytes>;
  struct Content {
    std::map<uint64_t, std::shared_ptr<Block>> blocks;  // Copied when written, if shared.
    uint64_t size = 0;
  };
  struct Inode {
    Content cached;
    Content durable;
    std::set<uint64_t> dirty;  // Blocks.
    std::map<const File*, File::Lock> locks;
  };
  using Names = std::map<std::string, std::shared_ptr<Inode>>;

 public:
  // All that is on the disk, synced or not. Cheap.
  class Image {
    friend class MemoryDisk;
    std::map<std::string, Content> files_;
    std::set<std::string> directories_;
  };
  Image Snapshot() const;
  // Swaps the disk for an old one, or with `{}` for an empty one. Files that were open fail from now on.
  void Restore(const Image& image);

 private:
  bool Chance(double chance);
  Result<> Spend();
  uint64_t Used() const;
  bool IsDirectory(const std::string& name) const;
  void Change(const Names& change);
  void Tear(Inode& inode);
  static bool Flip(Inode& inode, uint64_t offset);

  mutable std::mutex mutex_;
  std::mt19937_64 random_;
  Faults faults_;
  uint64_t boots_ = 0;
  std::atomic<uint64_t> bytes_read_ = 0;
  std::atomic<int> open_files_ = 0;
  std::set<std::string> directories_;
  Names names_;
  Names durable_names_;
  std::map<uint64_t, Names> unsynced_changes_;  // In order. Each is atomic. A null removes the name.
  std::map<std::string, std::vector<uint64_t>> changes_by_directory_;
  uint64_t changes_ = 0;
};

}  // namespace pgdiode
