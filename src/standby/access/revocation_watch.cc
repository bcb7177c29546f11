#include "standby/access/revocation_watch.h"

namespace pgdiode {

std::shared_ptr<const Revocations> RevocationWatch::Tend(Lsn replayed) {
  const std::optional<OtherHistory> present = replayable_.PlantsOtherHistory();
  if (std::exchange(watched_, present) != present || !lookout_)
    lookout_.emplace(layout_, major_version_, replayable_, open_, present);
  std::shared_ptr<const Revocations> found = lookout_->Tend(replayed);
  // What was known stands until something takes its place.
  const bool ready = found->looked && (!present || !found->rights.empty() || !found->roles.empty());
  if (ready || !published_ || !published_->looked) published_ = std::move(found);
  return published_;
}

}  // namespace pgdiode
