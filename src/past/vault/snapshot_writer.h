#pragma once

#include "pagestore/sibling_pass.h"
#include "past/vault/changed_pieces.h"
#include "past/vault/data_files.h"

namespace pgdiode::vault {

// Stores the pages of a base backup that differ from its parent's. The parent must be of the same history,
// and the result is consistent no earlier than the parent is, since a page may keep the parent's hint bits.
// After a failure, drop it: expiry removes what it wrote.
class SnapshotWriter {
 public:
  struct Options {
    Duration age{};            // As in WalSummary.
    std::set<DataId> damaged;  // Nothing in these is used again.
    size_t file_bytes = DataWriter::kFileBytes;
    bool signed_copy = false;
  };
  // Replay of the result will begin at `start`.
  SnapshotWriter(const Period& period, Snapshot parent, Lsn start, const Options& options);

  // Takes a file over from the parent without reading it, if the stamp shows that it has not changed.
  bool Keep(const std::string& path, const FileStamp& stamp);
  // Where so many bytes, at an offset in a piece, are stored already, if they are.
  using Locate = std::function<std::optional<PageAddress>(size_t offset, size_t size)>;
  // Takes a piece that leaves nothing out. A file's pieces come together, in order.
  Result<> Put(const CopyPiece& piece, const FileStamp& stamp, const Locate& locate = {});
  // In place of Put(), for a piece that no WAL has changed since the parent's start. False if the parent's
  // cannot be used.
  Result<bool> KeepPiece(const CopyPiece& piece, const FileStamp& stamp);

  // Makes the data files durable. `frames` has written those that Locate pointed to.
  Result<Snapshot> Finish(const CopyListing& listing, const DataWriter* frames = nullptr);
  // For a pass of a signed copy that was interrupted: the parent, with what has been put laid over it. The
  // result can only be the parent of the next pass.
  Result<Snapshot> Interrupt();

  // What the parent has in a piece's place: less, or nothing, if its file is short or missing.
  Result<Bytes> ReadParent(const CopyPiece& piece);

 private:
  bool MayShare(const BlockAddress& address) const { return !retired_.contains(address.file); }
  static Result<> StorePages(DataWriter& writer, const CopyPiece& piece, std::span<const size_t> pages,
                             PageList& list);
  // Returns the parent's list for that piece, if it can be read.
  Result<std::optional<PageList>> BeginPiece(const CopyPiece& piece, const FileStamp& stamp);
  void EndPiece(const BlockAddress& address, const PageList& list);
  Result<> EndFile();
  Result<> FinishData();

  const Snapshot parent_;
  const Lsn start_;
  const Duration age_;
  const std::set<DataId> retired_;
  DataReader reader_;
  DataWriter changed_;
  // Unchanged pages of retired files. They are likely to last, so they are kept apart.
  DataWriter moved_;
  SnapshotIndex index_;

  // The file that is being put.
  std::string path_;
  SnapshotFile file_;
  PieceList pieces_;
  PieceList parent_pieces_;
  std::set<std::string> incomplete_;
};

// Stores the planned files of a running standby. Add backup_label and global/pg_control afterwards.
// `changed` may be null. Otherwise it is of the WAL from the parent's start to this snapshot's.
Result<CopyListing> StorePass(const PassPlan& plan, const ChangedPieces* changed, const PieceReader& read,
                              SnapshotWriter& writer);

}  // namespace pgdiode::vault
