#pragma once

#include <set>

#include "link/channel/messages.h"
#include "mirror/branch.h"
#include "mirror/live_runs.h"

namespace pgdiode {

struct Holdings;

// Proves runs for which nobody vouches, by the runs that follow them.
//
// Such a run may be a clone's, so a branch cannot follow it on its own word. But a frame's digest names all
// the WAL before it. So the scout goes on ahead of the tip, storing nothing, until it meets a run that is
// vouched for. If that continues what it has read, all of that is the plant's. What those runs hold further
// on may not be.
class Scout {
 public:
  // What to read next of the receiver that holds `catalog`, if only such runs lead on from the tip.
  std::optional<FetchRequest> Next(const Holdings& holdings, const Catalog& catalog, const LiveRuns& runs);
  // Takes the reply, whose signatures have been checked. `at_tip` has hashed the branch.
  Result<> Take(const Holdings& holdings, const LogHasher& at_tip, const std::vector<Frame>& frames);
  // The tip has moved there, so the search begins anew.
  void Restart(Lsn tip);
  // Withdraws the proofs that rest on a run which is no longer to be followed.
  void Review(const Holdings& holdings, const LiveRuns& runs);

  // How far each run is proven. An entry stays until the tip has passed it, for a frame may be on its way.
  const std::map<RunId, Lsn>& proven() const { return proven_; }
  // How far it has read, or 0.
  Lsn position() const { return hasher_ ? hasher_->position() : 0; }
  // The runs that it has tried in vain.
  std::set<RunId> PassedOver() const;

 private:
  void Return();
  void HeedNewWitnesses(const Holdings& holdings, const LiveRuns& runs);

  std::map<RunId, Lsn> proven_;
  std::map<RunId, Lsn> witnesses_;  // Each with the position at which it gave proof.

  std::map<RunId, Lsn> trail_;  // How far it has read each run.
  RunId last_ = 0;
  Timeline timeline_ = 0;
  std::optional<LogHasher> hasher_;  // At the trail's end.
  std::set<RunId> vouched_;          // Of the runs that it has asked for there.
  std::set<RunId> refused_;          // They do not continue the trail.
  std::set<RunId> unproven_;         // No commit shows whether they do, though one further on may.
  std::set<RunId> astray_;           // Nothing continues them.
  std::set<RunId> set_out_with_;     // The runs that were vouched for when the search began.
};

}  // namespace pgdiode
