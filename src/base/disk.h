// The few file operations that durable state needs. The simulator swaps in a disk that forgets and rots.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"

namespace pgdiode {

using Path = std::filesystem::path;

// An open file. Safe to use from several threads.
class File {
 public:
  virtual ~File() = default;
  // Fills `out`. Bytes past the end of the file read as zeros.
  virtual Result<> Read(uint64_t offset, MutableBytes out) = 0;
  virtual Result<> Write(uint64_t offset, ByteView bytes) = 0;
  virtual Result<uint64_t> Size() = 0;
  virtual Result<> Sync() = 0;
  // Hands that part to the disk now. It waits only while the disk's queue is full, and makes nothing durable.
  virtual void StartWriting(uint64_t /*offset*/, uint64_t /*bytes*/) {}

  enum class Lock { kShared, kExclusive };
  // False if another opening of the file, in any process, has a lock that conflicts. It lasts until this one
  // is closed.
  virtual Result<bool> TryLock(Lock lock) = 0;
};

class Disk {
 public:
  enum class Mode { kRead, kWrite /* Reads too. Creates a missing file, for its owner alone. */ };

  virtual ~Disk() = default;
  virtual Result<std::shared_ptr<File>> Open(const Path& path, Mode mode) = 0;
  virtual bool Exists(const Path& path) = 0;
  // The names in a directory, sorted.
  virtual Result<std::vector<std::string>> List(const Path& directory) = 0;
  virtual Result<> MakeDirectories(const Path& directory) = 0;
  // Removes a file or a whole directory. It is no error if there is none.
  virtual Result<> Remove(const Path& path) = 0;
  virtual Result<> Rename(const Path& from, const Path& to) = 0;
  virtual Result<> SyncDirectory(const Path& directory) = 0;

  Result<std::string> ReadFile(const Path& path, uint64_t max_bytes = 64 << 20);
  // Afterwards, even after a power cut, the file holds `content`; after a failure, that or its old content.
  Result<> ReplaceFile(const Path& path, std::string_view content);
};

Disk& RealDisk();

}  // namespace pgdiode
