#pragma once

#include <map>

#include "mirror_node/puller.h"

namespace pgdiode {

// Builds a database in a directory, from the first source in SeedOrder() that works. Build() is for one
// thread at a time. The rest is thread-safe.
class Seeder {
 public:
  explicit Seeder(const MirrorContext& context) : context_(context) {}

  // Tries until it succeeds, or returns false on a stop request. With `must_lead_on`, it passes over a copy
  // whose WAL does not reach the present.
  bool Build(const Path& directory, bool must_lead_on, const std::stop_token& stop);
  // The last source gave a database that halted, so it is passed over for a while.
  void RejectLast();

  struct Progress {
    std::string doing;
    uint64_t bytes = 0;
    uint64_t estimated_bytes = 0;  // Or 0 if unknown.
  };
  Progress progress() const { return progress_.Get(); }

 private:
  bool TryEach(const Path& directory, bool must_lead_on, const std::stop_token& stop);
  bool Try(const std::string& source, const Path& directory, const std::function<Result<>()>& build);
  void Count(const Bytes& piece, uint64_t estimated_bytes = 0);
  Result<> FromCopy(RunId copy, const Path& directory, const std::stop_token& stop);
  Result<> FromSibling(const Endpoint& sibling, const Path& directory, const std::stop_token& stop);

  const MirrorContext context_;
  Guarded<Progress> progress_;
  Instant logged_at_;
  Guarded<std::string> last_source_;
  Guarded<std::map<std::string, Instant>> shunned_until_;
};

}  // namespace pgdiode
