// Keeps a mirror that has yet to hear of a revocation from overruling a sibling that has.
#pragma once

#include "hub/fdw/past_refusals.h"
#include "pgext/shared/hub_login.h"

namespace pgdiode::hub {

// What is known of those of a historian's mirrors that have refused a role or a right.
class MirrorsThatRefused {
 public:
  void Add(const char* state, const Freshness& reached) {
    if (furthest_ == nullptr || furthest_->IsBefore(reached)) furthest_ = New<Freshness>(reached);
    if (IsOneOf(state, {"live"}) && (furthest_live_ == nullptr || furthest_live_->IsBefore(reached)))
      furthest_live_ = New<Freshness>(reached);
    hears_plant_ |= !IsOneOf(state, {"stale"});
  }

  // Takes libpq's text of a failed login. Returns whether that is such a refusal, which then goes to `past`
  // too.
  bool AddLogin(const char* error, const char* mirror, const PastRefusals& past) {
    std::array<char, 32> state{};
    Freshness reached;
    if (const char* const detail = strstr(error, kRefusalDetailStart)) {
      // NOLINTNEXTLINE(cert-err34-c): a number that is cut short only bars fewer mirrors
      sscanf(detail, kRefusalDetailToScan, state.data(), &reached.position, &reached.last_commit);
    } else if (strstr(error, " 42501: ") == nullptr) {  // PostgreSQL's own check of CONNECT.
      return false;
    }
    Add(state.data(), reached);
    past.Add(mirror, reached);
    return true;
  }

  // Whether a mirror is further behind than one of them. A mirror that hears the plant may refuse ahead of
  // its replay, so it is ahead of every mirror that may be cut off.
  bool AreAheadOf(const char* state, const Freshness& reached) const {
    if (IsOneOf(state, {"live"})) return furthest_live_ != nullptr && reached.IsBefore(*furthest_live_);
    return furthest_ != nullptr &&
           (reached.IsBefore(*furthest_) || (hears_plant_ && IsOneOf(state, {"stale", "halted"})));
  }

 private:
  const Freshness* furthest_ = nullptr;
  const Freshness* furthest_live_ = nullptr;
  bool hears_plant_ = false;
};

}  // namespace pgdiode::hub
