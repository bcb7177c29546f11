#pragma once

#include <map>

#include "link/plants/health.h"
#include "mirror/machine.h"

namespace pgdiode {

// Makes `directory` a database, once its pgdata is whole. `frames` gives a sibling's, until it gives none.
Result<> FinishDatabase(Disk& disk, const Path& directory, const Branch& branch, const Verifier& verifier,
                        const std::function<Result<std::vector<Frame>>()>& frames = {});

// Builds a database in a directory, from the first source in SeedOrder() that works. All but progress() is
// for one thread at a time.
class Seeder {
 public:
  explicit Seeder(const MirrorContext& context) : context_(context) {}

  // Begins to build, unless it is building. With `must_lead_on`, it passes over a copy whose WAL does not
  // reach the present.
  void Build(const Path& directory, bool must_lead_on);
  // Call often. Returns whether it is building, and so has a directory that is not yet a database.
  bool Step();
  void Cancel();

  // The last source gave a database that came to a dead end, so it is passed over.
  void RejectLast(const Health& dead_end);
  // It gave one that opened, so it is not to blame for what happens later.
  void AcceptLast() { last_source_ = last_damage_ = ""; }

  struct Progress {
    std::string doing;
    uint64_t bytes = 0;
    uint64_t estimated_bytes = 0;  // Or 0 if unknown.
  };
  Progress progress() const { return progress_.Get(); }

 private:
  struct Attempt {
    std::unique_ptr<CopyFetcher> fetcher;  // Unless it is from a sibling.
    std::unique_ptr<Activity> pulls;
    std::unique_ptr<Transfer> transfer;
    uint64_t bytes = 0;
    Instant advanced_at;
    Instant logged_at;
  };

  void TryNext();
  std::optional<Result<>> Watch();
  void Conclude(const Result<>& outcome);

  const MirrorContext context_;
  std::optional<Path> directory_;
  bool must_lead_on_ = false;
  std::vector<SeedSource> tried_;  // In this round.
  std::optional<Attempt> attempt_;
  std::string last_source_;
  SeedSource::Kind last_kind_{};
  std::string last_damage_;
  int repeats_ = 0;  // Of that damage, with no database opening in between.
  std::map<std::string, Instant> shunned_until_;
  Guarded<Progress> progress_;
};

}  // namespace pgdiode
