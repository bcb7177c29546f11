#pragma once

#include <mutex>

#include "channel/messages.h"

namespace pgdiode {

// What a mirror's receivers have told it, taken together.
struct Outlook {
  std::optional<HeardBeacon> heard;
  Catalog catalog;                  // Everything that the receivers which answer hold between them.
  std::vector<std::string> silent;  // Those that do not answer, each with the cause.
  size_t answering = 0;
  // What each of those that answer says of this mirror, with its name.
  std::vector<std::pair<std::string, std::optional<Testimony>>> testimonies;
};

// Thread-safe.
class Sources {
 public:
  Sources(const std::vector<std::string>& receivers, const Verifier& verifier, Duration max_skew);

  void Note(size_t receiver, Catalog catalog, Instant now, WallTime wall);
  void NoteFailure(size_t receiver, const Error& error);

  Outlook outlook(Instant now) const;
  // The receiver's latest catalog, or null, and the run that carries the log now, or 0.
  std::pair<std::shared_ptr<const Catalog>, RunId> Latest(size_t receiver) const;

 private:
  struct Source {
    std::string name;
    std::shared_ptr<const Catalog> catalog;
    Instant at;
    std::string failure = "no answer yet";
  };

  mutable std::mutex mutex_;
  std::vector<Source> sources_;
  BeaconTracker beacons_;
};

}  // namespace pgdiode
