#pragma once

#include <map>
#include <optional>

#include "base/net/endpoint.h"
#include "base/thread.h"

namespace pgdiode {

struct MirrorContact {
  std::optional<Address> address;   // Of `candidates`, the last that has answered, or else the first.
  std::string failure;              // Empty if its server answers.
  std::vector<Address> candidates;  // The last that its name has had.

  std::string NumericHost() const;
};

// By Endpoint::Text().
using MirrorContacts = std::map<std::string, MirrorContact>;

// Looks up each mirror's name, and then tries all their servers at once, without logging in.
MirrorContacts ContactMirrors(const std::vector<Endpoint>& mirrors, const std::stop_token& stop = {});

// Keeps contacts up to date, on threads of its own. So no query waits for a name server, and few wait for a
// frozen mirror.
class MirrorWatch {
 public:
  MirrorWatch();

  // From now on it watches these and no others. Returns once the new ones have been contacted.
  void Watch(const std::vector<Endpoint>& mirrors, const std::stop_token& stop);
  MirrorContacts contacts() const { return contacts_.Get(); }

 private:
  void ResolveAgain(bool only_failed, const std::stop_token& stop);
  void ProbeAgain();

  Guarded<MirrorContacts> contacts_;
  Threads threads_;
};

}  // namespace pgdiode
