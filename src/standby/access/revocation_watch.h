#pragma once

#include "standby/access/lookout.h"

namespace pgdiode {

// Keeps a Lookout on the plant's present history. That is the standby's own until the plant leaves it, by a
// fork or for another cluster. From then on it is the sender's latest run, since only a run is known to be
// one history.
class RevocationWatch {
 public:
  // As for Lookout.
  RevocationWatch(const WalLayout& layout, int major_version, WalFeed& replayable, OpenWalAhead open)
      : layout_(layout), major_version_(major_version), replayable_(replayable), open_(std::move(open)) {}

  // Call often. Returns a new object for every change.
  std::shared_ptr<const Revocations> Tend(Lsn replayed);

 private:
  const WalLayout layout_;
  const int major_version_;
  WalFeed& replayable_;
  const OpenWalAhead open_;
  std::optional<OtherHistory> watched_;
  std::optional<Lookout> lookout_;
  std::shared_ptr<const Revocations> published_;
};

}  // namespace pgdiode
