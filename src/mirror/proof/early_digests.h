// A database from a sibling is compared with the plant's base copy before it opens. Both are digested while
// the database arrives, so that the comparison need not read either again.
#pragma once

#include "mirror/proof/copy_reader.h"
#include "pagestore/copy_piece.h"
#include "pagestore/saved_readings.h"

namespace pgdiode {

struct EarlyDigests {
  SavedReadings own;
  SavedReadings plant;             // Its stamps are empty.
  std::optional<CopyExtent> copy;  // Nothing unless `plant` has all of a copy.
};

// Hands them from the transfer that made them to the next comparison. Thread-safe.
class EarlyDigestsSlot {
 public:
  void Put(std::optional<EarlyDigests> digests) {
    held_.With([&](auto& held) { held = std::move(digests); });
  }
  std::optional<EarlyDigests> Take() {
    return held_.With([](auto& held) { return std::exchange(held, std::nullopt); });
  }

 private:
  Guarded<std::optional<EarlyDigests>> held_;
};

// Makes EarlyDigests. They only save time, so it gives them up on any failure, or if the disk is nearly full.
class EarlyDigester {
 public:
  // Starts to read the receivers' newest whole copy, if they have one. Its files go into `directory`.
  EarlyDigester(const MirrorContext& context, Path directory);

  // For a piece that was read from the disk after its file had that stamp.
  void NoteOwn(const CopyPiece& piece, const FileStamp& stamp);
  // It does not wait for the rest of the plant's copy.
  std::optional<EarlyDigests> Finish();

 private:
  Result<> Add(SavedReadings EarlyDigests::*side, const Piece& piece, const FileStamp& stamp,
               const PieceReading& reading);
  void DigestPlantCopy(const MirrorContext& context, RunId copy, const std::stop_token& stop);

  const Path directory_;
  Guarded<std::optional<EarlyDigests>> digests_;
  std::jthread thread_;
};

}  // namespace pgdiode
