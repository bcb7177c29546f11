#pragma once

#include <atomic>

#include "base/thread.h"
#include "past/vault/vault.h"

namespace pgdiode {

// The WAL of one plan. It ends at the plan's stop, so replay can go no further.
class VaultFeed final : public WalFeed {
 public:
  // Both must outlive this.
  VaultFeed(const RestorePlan& plan, RestoreSource& source) : plan_(plan), source_(source) {}

  End end() override { return {plan_.timeline, plan_.stop}; }
  std::string History(Timeline timeline) override;
  Result<std::optional<Chunk>> Read(Lsn from, Instant deadline, std::stop_token stop) override;

  // Whether somebody has asked for more than there is.
  bool exhausted() const { return exhausted_; }
  std::optional<Error> failure() const { return failure_.Get(); }

 private:
  const RestorePlan& plan_;
  RestoreSource& source_;
  std::atomic<bool> exhausted_ = false;
  Guarded<std::optional<Error>> failure_;
};

}  // namespace pgdiode
