#pragma once

#include "pagestore/page_proof.h"
#include "pagestore/stamps.h"

namespace pgdiode {

// Keeps the PieceReadings of a whole database in a file with no name, which takes 0.5% of the database's
// size.
class SavedReadings {
 public:
  struct SavedFile {
    FileStamp stamp;
    uint64_t first_slot = 0;
    uint32_t pieces = 0;
  };

  static Result<SavedReadings> Create(Disk& disk, const Path& directory);

  // A file's pieces must come together and in order. Piece 0 replaces what was saved of that file.
  Result<> Add(const std::string& path, uint32_t index, const FileStamp& stamp, const PieceReading& reading);
  // Nothing if the piece was not saved with that stamp, or if the disk has damaged it.
  std::optional<PieceReading> Find(const std::string& path, uint32_t index, const FileStamp& stamp) const;
  const std::map<std::string, SavedFile>& files() const { return files_; }

  explicit SavedReadings(std::shared_ptr<File> file) : file_(std::move(file)) {}

 private:
  std::shared_ptr<File> file_;
  std::map<std::string, SavedFile> files_;
  uint64_t slots_ = 0;
};

}  // namespace pgdiode
