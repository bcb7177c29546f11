#pragma once

#include "mirror/boot_memory.h"
#include "mirror/follower.h"
#include "mirror/lost_tail.h"
#include "mirror/machine.h"
#include "mirror/record_clock.h"

namespace pgdiode {

// What outlasts one database of a mirror, for the opening rule of the next.
struct Records {
  std::unique_ptr<BootMemory> memory;
  RecordClock clock;
  std::atomic<Instant> changed_at;  // Since when readers can have seen nothing new.
};

// Keeps the opening rule's witnesses ahead of what readers can see. It stands on both sides of a Follower:
//   - each fetch tells the receiver how far the branch has got, and the receiver notes what it then serves;
//   - the machine's memory has the branch's tip before the standby is given WAL up to there.
// Thread-safe.
class Recorder final : public FrameSink, public WalFeed {
 public:
  Recorder(const MirrorSettings& settings, const Clocks& clocks, Follower& follower, Records& records)
      : settings_(settings), clocks_(clocks), follower_(follower), records_(records) {}

  // Call once the opening rule is met, and then until it returns true. From then on readers may be let in.
  // It waits for one receiver to have the record, unless `unheard`.
  Result<bool> Begin(bool unheard);
  void Rest(bool resting) { resting_ = resting; }
  void Expect(const LostTail& tail) {
    awaits_ = tail.awaits();
    reclaim_until_ = tail.reclaim_until();
    witnessed_ = tail.witnessed();
  }

  void NotePlantsHistory(const std::optional<OtherHistory>& other) { other_history_.Set(other); }

  std::optional<FetchRequest> Next(const Catalog& catalog, const LiveRuns& runs) override;
  Result<> Offer(const std::vector<Frame>& frames) override { return follower_.Offer(frames); }
  Result<> TakeReply(const FetchRequest& request, const std::vector<Frame>& frames) override;

  End end() override { return follower_.end(); }
  std::string History(Timeline timeline) override { return follower_.History(timeline); }
  Result<std::optional<Chunk>> Read(Lsn from, Instant deadline, std::stop_token stop) override;
  // What can be read is synced, and replay must not wait for the rest.
  Result<> Sync() override { return {}; }
  bool Awaits() override { return awaits_; }
  std::optional<OtherHistory> PlantsOtherHistory() override { return other_history_.Get(); }

 private:
  Shown Present();
  Result<> Remember();

  const MirrorSettings& settings_;
  const Clocks& clocks_;
  Follower& follower_;
  Records& records_;

  std::atomic<bool> resting_ = false;
  std::atomic<bool> awaits_ = true;
  std::atomic<Lsn> reclaim_until_ = 0;
  std::atomic<bool> witnessed_ = false;  // Set after `reclaim_until_`, and read before it.
  Guarded<std::optional<OtherHistory>> other_history_;
  std::mutex mutex_;
  bool stating_ = false;
  size_t unstated_offers_ = 0;  // Of frames that no receiver has noted.
  bool heard_ = false;
  std::optional<Lsn> remembered_;  // The tip, as the machine's memory has it.
};

}  // namespace pgdiode
