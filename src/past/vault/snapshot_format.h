// A snapshot is a tree. Its own file lists the database's files. Each of those has a block that lists its
// pieces, each piece has a block that lists its pages, and pages lie in groups. All but the first level are
// in data files, and a snapshot shares with earlier ones whatever has not changed.
#pragma once

#include "pagestore/stamps.h"
#include "past/vault/sealed_file.h"

namespace pgdiode::vault {

struct BlockAddress {
  DataId file = 0;
  uint32_t offset = 0;

  bool operator==(const BlockAddress&) const = default;
};

// The addresses of a file's PageLists, one for each MiB.
using PieceList = std::vector<BlockAddress>;
Bytes EncodePieceList(const PieceList& pieces);
std::optional<PieceList> ParsePieceList(ByteView bytes);

struct PageAddress {
  enum Kind : uint8_t {
    kInGroup,
    kInFrame,          // Of a signed copy. The page may go on in the next block.
    kInFrameUnsummed,  // The same, and its reader must give it a checksum.
  };

  BlockAddress block;
  uint32_t at = 0;  // In the block's unpacked bytes.
  Kind kind = kInGroup;

  bool operator==(const PageAddress&) const = default;
};

// The pages of one piece. The last may be short.
struct PageList {
  struct Page {
    PageAddress address;
    std::array<uint8_t, 12> digest{};  // Two pages that have the same can stand in for each other.

    bool operator==(const Page&) const = default;
  };

  uint32_t bytes = 0;
  std::vector<Page> pages;

  Bytes Encode() const;
  static std::optional<PageList> Parse(ByteView bytes);
  bool operator==(const PageList&) const = default;
};

struct SnapshotFile {
  // As in PassFile. It has a change time only if all of the file was read under that. In a signed copy it has
  // only the size.
  FileStamp stamp;
  BlockAddress pieces;
  std::map<DataId, uint32_t> items;  // How many of its pages and lists each data file has.

  bool operator==(const SnapshotFile&) const = default;
};

// What expiry needs to know of a snapshot.
struct SnapshotSummary {
  struct DataFile {
    uint32_t items = 0;  // All that were written to it.
    Duration age{};      // As in WalSummary.

    bool operator==(const DataFile&) const = default;
  };

  Duration age{};
  std::map<DataId, DataFile> data;  // All that it needs.
  std::vector<DataId> frames;       // Those that hold a signed copy's frames, in order.

  Bytes Encode() const;
  static std::optional<SnapshotSummary> Parse(ByteView bytes);
  static Result<SnapshotSummary> Load(const Period& period, const SnapshotId& id);
  bool operator==(const SnapshotSummary&) const = default;
};

struct SnapshotIndex {
  std::set<std::string> directories;  // As in CopyListing.
  std::map<std::string, SnapshotFile> files;

  Bytes Encode() const;
  // Refuses a path that does not belong in a base backup.
  static std::optional<SnapshotIndex> Parse(ByteView bytes);
  bool operator==(const SnapshotIndex&) const = default;
};

struct Snapshot {
  SnapshotSummary summary;
  SnapshotIndex index;

  static Result<Snapshot> Load(const Period& period, const SnapshotId& id);
  // Only once its data files, and the period's WAL up to `id.consistent_at`, are durable.
  Result<> Publish(const Period& period, const SnapshotId& id) const;
};

struct NewSnapshot {
  SnapshotId id;
  Snapshot snapshot;
};

// Whether a snapshot may be restored from, built on, or kept in place of an earlier one. Release 0.5.0 took
// snapshots that can lack committed changes, and nothing in them shows which do. Its signed copies are sound.
// A later snapshot loses this standing while it is in doubt.
Result<bool> IsProven(const Period& period, const SnapshotId& id);

// Reads the snapshot's own file, and fails if any of its data files is missing.
Result<> CheckPresent(const Period& period, const SnapshotId& id);

// Keeps the snapshot, and all WAL after it, from expiring until the result is dropped.
Result<std::shared_ptr<File>> PinSnapshot(const Period& period, const SnapshotId& id);

}  // namespace pgdiode::vault
