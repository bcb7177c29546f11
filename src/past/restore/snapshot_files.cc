#include "past/restore/snapshot_files.h"

#include "pagestore/take_in.h"
#include "primary/backup/backup_archive.h"

namespace pgdiode {

Result<std::map<std::string, uint64_t>> MakeSnapshotDirectories(const RestoreSource& source,
                                                                const Path& pgdata) {
  std::map<std::string, uint64_t> files = source.listing().files;
  for (const std::string& name : HiddenSegments(files)) files.erase(name);
  std::set<std::string> directories = source.listing().directories;
  for (const char* directory : StandardDirectories()) directories.insert(directory);
  for (const auto& [name, size] : files) directories.insert(Path(name).parent_path());
  for (const std::string& directory : directories) {
    std::error_code error;
    std::filesystem::create_directories(pgdata / directory, error);
    if (error)
      return Fail(fmt::format("cannot create {}: {}", (pgdata / directory).string(), error.message()));
  }
  return files;
}

Result<> ReadSnapshotFile(RestoreSource& source, const std::string& name, uint64_t size,
                          const std::function<Result<>(uint64_t, ByteView)>& visit) {
  Bytes part;
  for (uint64_t offset = 0; offset < size; offset += part.size()) {
    part.resize(std::min<uint64_t>(CopyPiece::kBytes, size - offset));
    TRY(source.Read(name, offset, part));
    TRY(visit(offset, part));
  }
  return {};
}

Result<> WriteSnapshotFile(RestoreSource& source, const std::string& name, uint64_t size, const Path& pgdata,
                           const std::function<Result<>(uint64_t)>& on_bytes) {
  const auto file = TRY(RealDisk().Open(pgdata / name, Disk::Mode::kWrite));
  return ReadSnapshotFile(source, name, size, [&](uint64_t offset, ByteView part) -> Result<> {
    TRY(file->Write(offset, part));
    return on_bytes ? on_bytes(part.size()) : Result<>();
  });
}

}  // namespace pgdiode
