#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "base/fd.h"
#include "base/result.h"
#include "pgext/shared/bulletin_page.h"

namespace pgdiode {

// Memory that a standby reads through the libraries of src/pgext. Posting there needs no disk, and
// reading needs no descriptor.
//
// A session reads the state whenever it is asked for it, and compares its expiry with the clock. So nothing
// has to happen for `live` to end. Thread-safe.
class Bulletin {
 public:
  static Result<std::unique_ptr<Bulletin>> Make();
  ~Bulletin();

  // For Postmaster::Start().
  int descriptor() const { return file_.get(); }
  BulletinPage& page() const { return page_; }
  // Call before each start of a server.
  void ExpectServer();

  // `suspended` is how long this machine has been so in all, which an Instant leaves out.
  void PostState(std::string_view state, std::string_view reason, Instant expiry,
                 Duration suspended = TimeSuspended());
  void PostHistory(const ServedHistory& history);
  // Readers are shut out 10 s after the latest call.
  void RenewReadersLease();
  // What pg_last_xact_replay_timestamp() says until the server has replayed a commit. The epoch is NULL.
  void PostEarlierCommit(WallTime time) { page_.earlier_commit = time.time_since_epoch() / 1us; }
  // By OID. A reader's session there ends if it begins another transaction.
  void PostClosed(const std::set<uint32_t>& databases);
  // It takes effect at once, and ends the sessions of a key that is no longer among those.
  void PostHubAccess(const HubAccess& access);
  // One of BulletinPage::kFiles. It takes effect at the next reload.
  Result<> PostFile(std::string_view name, std::string_view text);
  // As in DataDirectory::WriteShadows().
  Result<> PostShadows(const std::map<std::string, std::string>& files);

  static Duration TimeSuspended();

 private:
  Bulletin(Fd file, BulletinPage& page) : file_(std::move(file)), page_(page) {}
  Result<> Post(Posted<BulletinPage::File>& place, std::string_view name, std::string_view text);

  const Fd file_;
  BulletinPage& page_;
  std::mutex mutex_;
  BulletinPage::State state_{};
  Duration suspended_ = TimeSuspended();
  Instant doubted_until_;
};

}  // namespace pgdiode
