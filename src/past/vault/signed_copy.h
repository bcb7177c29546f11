// A vault keeps the plant's base copy as the frames that the plant signed, and lists where each page lies in
// them. So the copy is a snapshot like any other, and later ones need not store its pages again.
#pragma once

#include "past/vault/snapshot_writer.h"

namespace pgdiode::vault {

// After a failure, drop it.
class SignedCopyWriter {
 public:
  // Of an interrupted pass, so many bytes count.
  struct Pass {
    RunId run = 0;
    uint64_t bytes = UINT64_MAX;
    Lsn since = 0;  // As in CopyBasis. A patch has one pass.
  };
  // The passes come oldest first. The copy must be made of pieces. Of a patch, only the frames are kept.
  SignedCopyWriter(Period period, std::vector<Pass> passes, SnapshotWriter::Options options);

  // The run, and the position in it, that the next frame must hold.
  RunId run() const { return passes_[pass_].run; }
  uint64_t position() const { return position_; }
  // Checks the frame's signature too.
  Result<> Add(const Frame& frame);

  // Once the last frame has been added.
  const std::optional<NewSnapshot>& stored() const { return stored_; }

 private:
  Result<> Put(CopyPiece& piece);
  Result<> Finish(const FrameHeader& last, Lsn consistent_at, const CopyListing& listing);
  std::optional<PageAddress> Locate(uint64_t position, size_t size, PageAddress::Kind kind) const;

  const Period period_;
  const std::vector<Pass> passes_;
  const SnapshotWriter::Options options_;
  DataWriter frames_;
  Lsn first_start_ = 0;  // The redo point of the first pass.
  std::optional<NewSnapshot> stored_;

  // The pass that is being added.
  size_t pass_ = 0;
  uint64_t position_ = 0;
  std::map<uint64_t, BlockAddress> blocks_;  // The frames that the parser still needs, by their starts.
  CopyParser parser_;
  std::optional<SnapshotWriter> writer_;
  std::optional<CopyListing> listing_;
};

// That of the first pass. Its signature has not been checked.
Result<Frame> FirstCopyFrame(const Period& period, const SnapshotId& copy);
// Gives the frames of all passes, in order. Their signatures have not been checked.
Result<> ForEachCopyFrame(const Period& period, const SnapshotId& copy,
                          const std::function<Result<>(const Frame&)>& visit);

}  // namespace pgdiode::vault
