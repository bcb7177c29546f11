// A locale can be edited, or patched by a distribution, with no change of version. So plant and mirror also
// compare what each collation does to a sample of strings.
#pragma once

#include <map>

#include "pgformat/inventory.h"
#include "primary/connection.h"

namespace pgdiode {

// Of a server. Each takes 38 bytes of its inventory.
inline constexpr size_t kMostCollationDigests = 40;

// For one server. A digest takes it some 50 ms, so each is kept for a minute, or until a reload.
class CollationDigests {
 public:
  using ByDefinition = decltype(Inventory::collation_digests);

  // Of the collations that the session's database uses.
  Result<ByDefinition> Take(Connection& plant);

  // Each is the locale of one of those.
  struct Comparison {
    std::optional<std::string> unlike;      // The plant has another digest for it.
    std::optional<std::string> uncompared;  // The plant has never given one.
  };
  // Where `plants` lacks a digest, the last one that it had counts.
  Result<Comparison> Compare(Connection& standby, const ByDefinition& plants);

 private:
  struct Known {
    std::string digest;
    std::string load_time;
    Instant until;
  };

  // Empty if the session cannot use that collation.
  Result<std::string> DigestOf(const Row& collation, Connection& sql);

  std::map<std::string, Known> known_;
  ByDefinition plants_;
};

}  // namespace pgdiode
