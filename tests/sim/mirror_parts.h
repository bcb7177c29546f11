// The parts of a running mirror, wired as in puller.cc, replica.cc and seeder.cc of src/mirror_node.
#pragma once

#include "mirror/copy_fetcher.h"
#include "mirror/opening.h"
#include "mirror/seed_order.h"
#include "tests/sim/model_standby.h"
#include "tests/sim/receiver_host.h"

namespace pgdiode::sim {

struct MirrorContext {
  World& world;
  Host& host;
  Process& process;
  const Receivers& receivers;
  Sources& sources;
};

// Starts tasks that feed `sink` from every receiver. They wake the sink, as a topic, after each offer.
void StartPullers(const MirrorContext& context, FrameSink& sink, Tasks& tasks);

struct Replica {
  Replica(const MirrorContext& context, std::unique_ptr<Follower> opened, Database& database,
          const std::optional<Opening>& rule);

  void Tick(const Outlook& outlook, Instant now, bool may_open);
  // Whether `run` holds the WAL at `lsn`, and the branch may take it from there.
  bool CanUse(const RunSummary& run, Lsn lsn) const;

  const std::unique_ptr<Follower> follower;
  ModelStandby standby;
  Judge judge;
  std::optional<Opening> opening;
  uint64_t admitted_start = 0;
  bool overruled = false;
  Tasks tasks;

  // As of the last Tick().
  Follower::View log;
  Health health;
  std::optional<std::string> obstacle;
  std::string logged;
};

// A new database, and the branch that goes with it.
struct Seed {
  Branch branch;
  Database database;
  std::vector<Frame> frames;  // From a sibling.
};

// Finds a source for a new database, and fetches it.
class Seeder {
 public:
  using Sibling = std::function<const Replica*()>;  // Null while it has nothing to give.

  Seeder(const MirrorContext& context, std::vector<Sibling> siblings)
      : context_(context), siblings_(std::move(siblings)) {}

  // Call until it returns a seed.
  std::optional<Seed> Step(bool must_lead_on);
  bool busy() const { return fetching_.has_value(); }
  // Passes over the last source for a while.
  void Shun(Duration duration) { shunned_until_[last_source_] = context_.world.now() + duration; }

 private:
  struct Fetching {
    Fetching(const MirrorContext& context, RunId copy);

    CopyFetcher fetcher;
    Bytes archive;
    Instant progress_at;
    Tasks tasks;
  };

  bool Choose(uint64_t source);
  std::optional<Seed> ContinueCopy();
  std::optional<Seed> FromSibling(size_t index);
  std::optional<Seed> Unpack(const Bytes& archive, const Branch& branch) const;

  const MirrorContext context_;
  const std::vector<Sibling> siblings_;
  std::optional<Fetching> fetching_;
  uint64_t last_source_ = 0;  // A copy's run, or a sibling's index.
  std::map<uint64_t, Instant> shunned_until_;
};

}  // namespace pgdiode::sim
