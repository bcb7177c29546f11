#pragma once

#include "mirror/branch_keeper.h"
#include "mirror/branch_reader.h"
#include "pgformat/wal_prover.h"

namespace pgdiode {

// Extends a branch. This is where the prefix promise is kept: a frame is accepted only if its signature
// holds, its records pass their CRCs, and the bytes already held, followed by its own, have its digest. A
// frame of another run must also prove that back to a commit. For one thread at a time.
class BranchWriter {
 public:
  struct Parts {
    Spool& spool;
    Guarded<Holdings>& holdings;
    BranchReader& reader;
    BranchKeeper& keeper;
    Signal& changed;  // When the holdings have more to read.
  };
  BranchWriter(const Parts& parts, Branch branch, Verifier verifier)
      : parts_(parts), verifier_(std::move(verifier)), branch_(std::move(branch)) {}

  // Call first.
  Result<> Recover();
  Result<bool> Adopt(const Path& pgdata, Lsn end);
  Result<> Offer(const std::vector<Frame>& frames);

  // At the tip. Nothing while WAL that it needs is lost.
  const std::optional<LogHasher>& hasher() const { return hasher_; }

  // Call now and then. It forgets the oldest of too many legs if they end before `keep`.
  Result<> Tend(Lsn keep);

 private:
  // Frames that extend the branch, which count only once the keeper has admitted them.
  struct Draft {
    LogPoint tip;
    std::optional<LogHasher> hasher;
    WalProver prover;
    std::vector<AcceptedFrame> frames;
  };

  Result<std::optional<LogHasher>> Rehash(Lsn start);
  std::optional<Lsn> FirstHole() const;
  Result<> RebuildHasher();
  void Refuse(RunId run, Kinship kinship);
  void RefuseRot(RunId run, const Error& rot);
  Result<> Extend(Draft& draft, const Frame& frame);
  Result<> Commit(Draft draft);
  void Publish();

  Parts parts_;
  Verifier verifier_;
  Branch branch_;
  std::optional<LogHasher> hasher_;  // At the tip.
  WalProver prover_;                 // The same.
  std::optional<Lsn> anchor_lost_;   // As in Holdings.
};

}  // namespace pgdiode
