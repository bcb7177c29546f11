// What the files of a copy must hold, by the pieces that came. They may lie on a mirror's disk for hours
// before it has a manifest of them, and nothing is learned from them until they are held against this.
#pragma once

#include <bitset>

#include "base/disk.h"
#include "pagestore/known_tags.h"

namespace pgdiode {

// The CRC-32C of each piece, with the pages that it left out, by its path and index. It takes 6 MB for each
// TB.
class PieceSums {
 public:
  void Set(const std::string& path, uint32_t index, uint32_t crc);
  std::optional<uint32_t> Find(const std::string& path, uint32_t index) const;
  // Calls `visit(path, index, crc)` for each, in order.
  void ForEach(auto visit) const {
    for (const auto& [first, group] : groups_) {
      for (uint32_t i = 0; i < kGroupPieces; ++i) {
        if (group.known[i]) visit(first.first, first.second + i, group.crcs[i]);
      }
    }
  }
  bool operator==(const PieceSums&) const = default;

 private:
  static constexpr uint32_t kGroupPieces = 64;
  struct Group {
    std::bitset<kGroupPieces> known;
    std::array<uint32_t, kGroupPieces> crcs{};
    bool operator==(const Group&) const = default;
  };

  std::map<std::pair<std::string, uint32_t>, Group> groups_;  // By their first pieces.
};

struct CopySums {
  PieceSums pieces;
  std::optional<CopyListing> listing;

  // For a piece that has been settled against `own`. It replaces what was known of its place.
  void Note(const CopyPiece& piece, ByteView own);

  Bytes Encode() const;
  // Adds what Encode() gave. False if that is malformed.
  [[nodiscard]] bool Merge(ByteView encoded);
};

// Sums on disk, which are only ever added to.
class SumsFile {
 public:
  // It makes a missing file, and ignores a damaged end.
  static Result<SumsFile> Open(const Path& path);

  const CopySums& found() const { return found_; }
  // Durable once it returns.
  Result<> Append(const CopySums& sums);

 private:
  Result<> WriteRecord(const CopySums& sums);

  std::shared_ptr<File> file_;
  uint64_t end_ = 0;
  CopySums found_;
};

}  // namespace pgdiode
