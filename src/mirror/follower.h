#pragma once

#include "mirror/branch_writer.h"
#include "mirror/frame_sink.h"

namespace pgdiode {

inline constexpr const char* kRefusedWal = "refused WAL";  // An Error::code.

// The WAL of one of a mirror's databases, between the receivers and the standby. It joins the parts that
// choose frames (NextFetch, Scout), check and store them (BranchWriter), make them durable (BranchKeeper) and
// give them out (BranchReader). Thread-safe.
class Follower final : public FrameSink, public WalFeed {
 public:
  static Result<> Create(Disk& disk, const Path& directory, const Branch& branch);
  // The same for an offshoot of a sibling's branch, with the frames that `next` gives until it gives none.
  static Result<> Create(Disk& disk, const Path& directory, const Branch& branch, const Verifier& verifier,
                         const std::function<Result<std::vector<Frame>>()>& next);
  // Afterwards the directory has no branch, whatever else is left in it.
  static Result<> Destroy(Disk& disk, const Path& directory);
  static bool Exists(Disk& disk, const Path& directory);
  // Null if the directory has no sound branch.
  static Result<std::unique_ptr<Follower>> Open(Disk& disk, const Path& directory, const Verifier& verifier);

  // Call before the first Next(). False if the standby's files may be of another history. Otherwise their
  // Origin is kept up to date from now on.
  Result<bool> Adopt(const Path& pgdata, Lsn end);
  // Whether those files are still in their place.
  Result<bool> Owns();

  std::optional<FetchRequest> Next(const Catalog& catalog, const LiveRuns& runs) override;
  Result<> Offer(const std::vector<Frame>& frames) override;
  Result<> TakeReply(const FetchRequest& request, const std::vector<Frame>& frames) override;

  End end() override;
  std::string History(Timeline timeline) override;
  Result<std::optional<Chunk>> Read(Lsn from, Instant deadline, std::stop_token stop) override;
  Result<> Sync() override { return keeper_.Sync(); }
  // As in BranchKeeper. Read() keeps to it by itself.
  Lsn Secure(Lsn from) { return keeper_.Secure(from); }

  // It fetches no more than this beyond what has been read. The rest waits at the receivers.
  void LimitAhead(uint64_t bytes);
  // Whether that is the only limit, without Holdings::kMaxAhead.
  void LiftBound(bool lifted);

  // Call about once a second. Saves the tip, and drops the WAL that is over a segment older than `needed`.
  Result<> Maintain(Lsn needed);
  // The next few frames of the branch, for a sibling. None if they are no longer here.
  Result<std::vector<Frame>> Frames(Lsn from, Lsn until, Spool::Cursor& cursor);

  using View = LogView;
  View view() const;
  Branch branch() const;
  std::string inventory() const;

 private:
  Follower(BranchRecord record, Branch branch, std::unique_ptr<Spool> spool, const Verifier& verifier);

  const Verifier verifier_;
  const std::unique_ptr<Spool> spool_;
  mutable Guarded<Holdings> holdings_;
  Signal changed_;
  BranchReader reader_;
  BranchKeeper keeper_;
  Guarded<BranchWriter> writer_;  // Taken before `holdings_`.
};

}  // namespace pgdiode
