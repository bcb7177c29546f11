// How far a mirror had got when it last refused a role or a right. All the hub's sessions share that, and it
// outlasts a restart, so that a mirror which is cut off does not answer the role while that sibling is down.
// A mirror that hears the plant applies each revocation by itself.
#pragma once

#include "hub/fdw/freshness.h"

namespace pgdiode::hub {

struct PastRefusals {
  // `reached` has no position if the mirror has not given one. Its `last_commit` may then be the plant's time
  // now, and the hub's own counts otherwise. A failure to write only goes to the log.
  void Add(const char* mirror, const Freshness& reached) const;
  bool empty() const;
  // Whether the mirror may be cut off, and is behind one of them.
  bool Bar(const char* mirror, const char* state, const Freshness& reached) const;

  static constexpr const char* kWhyBarred =
      "it may be cut off from the plant, and is behind a mirror that has refused this role";

  const char* historian = nullptr;
  const char* role = nullptr;
};

}  // namespace pgdiode::hub
