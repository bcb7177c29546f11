#pragma once

#include "mirror/branch_reader.h"
#include "mirror/branch_record.h"
#include "postgres/wal/wal_prover.h"

namespace pgdiode {

// Extends a branch. This is where the prefix promise is kept: a frame is accepted only if its signature
// holds, its records pass their CRCs, and the bytes already held, followed by its own, have its digest. A
// frame of another run must also prove that back to a commit. It is durable here before it shows in the
// holdings, so the standby never holds WAL that the branch has forgotten. For one thread at a time.
class BranchWriter {
 public:
  struct Parts {
    Spool& spool;
    Guarded<Holdings>& holdings;
    BranchReader& reader;
    Signal& changed;  // When the holdings have more to read.
  };
  BranchWriter(const Parts& parts, BranchRecord record, Branch branch, Verifier verifier)
      : parts_(parts),
        record_(std::move(record)),
        verifier_(std::move(verifier)),
        branch_(std::move(branch)) {}

  // Call first.
  Result<> Recover();
  Result<bool> Adopt(const Path& pgdata, const StandbyEnd& end);
  Result<bool> Owns() const { return record_.Owns(); }
  Result<> Offer(const std::vector<Frame>& frames);

  // Saves the tip, and forgets the oldest of too many legs if they end before `keep`.
  Result<> Save(Lsn keep);
  // Recover() would begin here.
  Lsn saved_tip() const { return record_.saved_tip(); }

 private:
  // Frames that extend the branch, which count only once they are durable.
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
  BranchRecord record_;
  Verifier verifier_;
  Branch branch_;
  std::optional<LogHasher> hasher_;  // At the tip.
  WalProver prover_;                 // The same.
  std::optional<Lsn> anchor_lost_;   // As in Holdings.
};

}  // namespace pgdiode
