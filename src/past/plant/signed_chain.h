#pragma once

#include "base/disk.h"
#include "mirror/branch.h"
#include "past/vault/plant_clock.h"
#include "pgformat/wal_prover.h"

namespace pgdiode {

// Proves that a sequence of frames is one whole base copy and the WAL after it, with a patch at each gap, by
// the plant's signatures and digests alone. So whoever chose the frames could only end the history early. It
// does no I/O.
class SignedChain {
 public:
  explicit SignedChain(Verifier verifier) : verifier_(std::move(verifier)) {}

  // Returns what the frame adds: all of a copy's frame, and the WAL beyond end(). The passes of a copy come
  // oldest first, each from its start. A frame that is refused changes nothing.
  Result<Bytes> Add(const Frame& frame);

  // Whether it would go on with a patch that begins with this frame.
  bool TakesPatch(const FrameHeader& first) const;

  // The header of the whole copy's last frame, once that has come.
  const std::optional<FrameHeader>& whole_copy() const { return whole_copy_; }
  // The same for the latest copy or patch. The methods below are only for then, and tell of what follows it.
  const std::optional<FrameHeader>& copy() const { return copy_; }
  const Branch& branch() const { return branch_; }
  Lsn end() const { return branch_.tip.point.lsn; }
  bool consistent() const { return hasher_ && end() >= branch_.pinned_until; }
  // Once it is consistent().
  const LogHasher& hasher() const { return *hasher_; }
  // The same at any time, given the frame of WAL that comes next.
  LogHasher HasherBefore(const FrameHeader& next) const {
    return hasher_ ? *hasher_ : LogHasher(branch_.layout, end(), next.digest.previous);
  }
  // For the operator: its position, and the time of its last commit. A frame's time would be too late by the
  // sender's backlog.
  std::string DescribeEnd() const;
  struct NewTablespace {
    uint32_t oid = 0;
    Path place;
    bool during_copy = false;
  };
  // Those that replay will make.
  const std::vector<NewTablespace>& tablespaces() const { return tablespaces_; }

 private:
  Result<> AddToCopy(const FrameHeader& header, const FrameNotes& notes);
  Result<> AddToWal(const FrameHeader& header, Frame::Opened& opened);
  Result<> Scan(ByteView wal);

  Verifier verifier_;
  RunId pass_ = 0;
  uint64_t pass_bytes_ = 0;
  std::optional<FrameHeader> whole_copy_;
  std::optional<FrameHeader> copy_;
  Branch branch_;
  std::optional<LogHasher> hasher_;
  WalProver prover_;
  std::optional<RecordScanner> records_;
  std::optional<vault::CommitScanner> commits_;
  std::optional<WallTime> last_commit_;
  std::vector<NewTablespace> tablespaces_;
};

}  // namespace pgdiode
