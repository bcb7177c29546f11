// Writing the pieces of a copy, from the plant or a sibling, and reading them back as they arrive.
#pragma once

#include <deque>

#include "base/thread.h"
#include "pagestore/copy_sums.h"
#include "pagestore/piece_writer.h"
#include "pagestore/slice_reader.h"
#include "pagestore/stamps.h"
#include "pagestore/take_in.h"

namespace pgdiode {

// Makes `pgdata` hold only what the copy lists.
Result<> TrimToListing(const Path& pgdata, const CopySums& sums);

// Checks that the disk holds what a copy brought. A thread reads each finished file back, past the page
// cache, while later files arrive, so that little is left to read at the end.
class CopyCheck {
 public:
  // Gets each piece that is read, and the stamp that its file had before.
  using OnRead = std::function<void(const CopyPiece&, const FileStamp&)>;

  // It does not read the pieces that are `known`.
  explicit CopyCheck(Path pgdata, KnownTags known = {}, OnRead on_read = {});

  // Has the file read back soon, unless that has been done since it last changed.
  void Queue(const std::string& path);
  // Fails with kDamaged unless the listed files have those sums. It reads those that have changed since they
  // were read back, or never were. Call it once, and then TakeTags() or StampWhatMatchesManifest().
  Result<> Prove(const CopySums& sums, const OnBytes& progress, const std::stop_token& stop);
  uint64_t bytes_read() const { return bytes_read_; }
  // What TakeIn() need not read again.
  KnownTags TakeTags() { return std::move(known_); }
  // After TakeInFromSibling(): spares the first start from reading the files that no WAL of the copy changes,
  // and whose every page is as the sibling's manifest has it.
  Result<> StampWhatMatchesManifest();

 private:
  struct Reading {
    FileStamp stamp;             // From before it was read.
    std::vector<uint32_t> sums;  // Of each piece.
  };

  void Work(const std::stop_token& stop);
  Result<> ReadBack(const std::string& path, const std::stop_token& stop);
  // Fills in the piece's bytes, and returns their CRC-32C.
  Result<uint32_t> Read(CopyPiece& piece, const std::stop_token& stop);

  const Path pgdata_;
  const OnRead on_read_;
  Guarded<std::deque<std::string>> queue_;
  Signal queued_;
  std::atomic<uint64_t> bytes_read_ = 0;

  // The thread's, until Prove() ends it.
  SliceReader reader_{pgdata_};
  std::map<std::string, Reading> readings_;
  KnownTags known_;
  std::jthread thread_;
};

// Writes pieces into a data directory, keeps their sums, and queues each finished file for its check.
class CopyStore {
 public:
  // `check` must outlive the result. It is also given the files of earlier attempts.
  static Result<CopyStore> Open(const Path& pgdata, const Path& sums, CopyCheck& check);

  // `trusts_hints` is as in CopyPiece::Settle().
  Result<> Put(CopyPiece& piece, const std::function<bool(ByteView)>& trusts_hints);
  // Makes all pieces so far durable.
  Result<> Sync();
  Result<> Finish(const CopyListing& listing);

 private:
  CopyStore(const Path& pgdata, SumsFile file, CopyCheck& check)
      : pgdata_(pgdata), writer_(pgdata), file_(std::move(file)), check_(check) {}

  const Path pgdata_;
  PieceWriter writer_;
  SumsFile file_;
  CopyCheck& check_;
  CopySums unsaved_;
  std::vector<std::string> finished_;  // Files that have yet to be synced.
};

}  // namespace pgdiode
