#pragma once

#include <condition_variable>
#include <mutex>

#include "base/disk_watch.h"
#include "mirror/high_water_mark.h"
#include "mirror/judge.h"
#include "mirror/recorder.h"

namespace pgdiode {

// One database of a mirror, running: its branch, its standby, its state and whether it is open. A mirror has
// two while one is replacing the other. Tick() and Overrule() are for one thread at a time.
class Replica {
 public:
  // With no `mark` it admits no readers. Null if `directory` holds no database that can be trusted.
  static Result<std::unique_ptr<Replica>> Start(const MirrorContext& context, const Path& directory,
                                                Records& records, const std::optional<HighWaterMark>& mark);
  // Ends its loans first.
  ~Replica();

  struct Report {
    Health health;
    Health log_health;               // As if its files were sound.
    Lsn gap_end = 0;                 // Of the missing WAL that this names, if any.
    bool undecided = false;          // As in Judge.
    bool cleared = false;            // By the AdmissionPolicy.
    bool awaits_comparison = false;  // Only NoteCompared() is missing for that.
    bool astray = false;             // It is not cleared, and may not be of the history that was last shown.
    std::optional<Shown> unreached;  // It is not cleared, and ends before this, which readers have seen.
    std::string closed_because;
    Follower::View log;
    StandbyStatus standby;
    std::optional<Judge::Current> current;
    Descent descent;
  };
  // Tells the standby its state, and what is known of its history. One that is `replaceable` stays closed: at
  // a dead end for good, and otherwise until its owner has seen it cleared.
  Report Tick(const Outlook& outlook, Instant now, bool replaceable);
  // Until then, one that came from a sibling stays closed. Thread-safe.
  Result<> NoteCompared();
  bool uncompared() const { return uncompared_; }
  // Before the first Tick().
  void Recall(const Descent& descent);
  // An operator's decision.
  void Overrule();
  // While it rests it asks for no WAL, which receivers would keep for it at the cost of a base copy.
  void Rest(bool resting) { recorder_.Rest(resting); }
  // A repair or a new database must be proven against its branch, however far behind its replay is.
  void FetchFarAhead(bool far) { follower_->LiftBound(far); }

  // Call each second. It waits for the disk.
  void Maintain();

  // While a sibling is copying it, it keeps its WAL and is not destroyed.
  // A loan is no lock, so its holder may take any lock, or another loan.
  struct Loan {
    struct GiveBack {
      void operator()(Replica* replica) const;
    };
    Replica& replica;
    std::stop_token recalled;
    std::unique_ptr<Replica, GiveBack> counted;
  };
  Loan Lend();
  // The branch for a copy of the standby that needs WAL from `start` to `end`. `send` then gets the frames
  // of that WAL that are held here, since no receiver may have them any more, and at last none.
  Branch Offshoot(Timeline timeline, Lsn start, Lsn end) const;
  Result<> SendFrames(const Branch& offshoot, const std::function<Result<>(const std::vector<Frame>&)>& send);

  const Path& directory() const { return directory_; }
  bool for_readers() const { return mark_.has_value(); }
  // Until then, its branch may be one that the plant has left.
  bool admitting() const { return standing_ == Standing::kInUse; }
  // It is halted, since the plant has gone on with another history.
  bool forked() const { return forked_; }
  Follower& follower() const { return *follower_; }
  Standby& standby() const { return *standby_; }

 private:
  using Standing = AdmissionPolicy::Standing;

  Replica(const MirrorContext& context, Path directory, std::unique_ptr<Follower> follower, Records& records,
          std::optional<HighWaterMark> mark);

  Result<> CheckOrigin();
  void NotePlantsHistory(const Outlook& outlook);
  std::optional<std::string> ReportHistory(const Situation& situation, const Health& health,
                                           bool replaceable);

  const MirrorContext context_;
  const Path directory_;
  const std::unique_ptr<Follower> follower_;
  Recorder recorder_;
  Judge judge_;
  std::optional<HighWaterMark> mark_;
  LostTail lost_tail_;
  DiskWatch disk_watch_;
  std::atomic<Standing> standing_ = Standing::kUnproven;
  std::atomic<bool> uncompared_;
  std::atomic<bool> forked_ = false;
  bool overruled_ = false;  // Until the standby has been told.
  std::optional<Lsn> damaged_at_;
  // The last start of the standby after which its files still named this history. Start() vouches for the
  // first.
  std::atomic<uint64_t> vouched_start_ = 1;
  std::atomic<bool> disowned_ = false;
  std::string inventory_;
  bool live_ = false;
  std::stop_source recalled_;
  std::mutex loans_mutex_;
  std::condition_variable loan_ended_;
  std::atomic<int> loans_ = 0;
  std::unique_ptr<Standby> standby_;
  std::unique_ptr<Activity> pulls_;
  std::unique_ptr<Activity> attendance_;
};

}  // namespace pgdiode
