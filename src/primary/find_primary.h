#pragma once

#include <atomic>
#include <memory>

#include "primary/contenders.h"

namespace pgdiode {

// The servers that a connection string names, as server_probe.h asks them. The simulator has its own.
class ListedServers {
 public:
  virtual ~ListedServers() = default;

  virtual Instant now() const = 0;
  virtual Result<std::vector<ServerAddress>> List(const std::stop_token& stop) = 0;
  virtual std::vector<ServerProbe> Probe(const std::vector<ServerAddress>& addresses,
                                         const std::function<bool(const Sighting&)>& suffices,
                                         const std::stop_token& stop) = 0;
  virtual Result<ServerHistory> History(const ServerAddress& address, const std::stop_token& stop) = 0;
  virtual Result<bool> StoppedAt(const ServerAddress& address, Lsn lsn, const std::stop_token& stop) = 0;
  virtual bool MayCommit(const ServerLife& server, const std::stop_token& stop) = 0;
};

// Tells which of the servers that a connection string names is the plant. docs/plant.md has the rules. For
// one thread at a time.
class PrimaryFinder {
 public:
  static constexpr Duration kReviewInterval = 2s;
  // One of two that took writes still counts for this long after it has gone, since it may be restarting.
  static constexpr Duration kRestartTime = 15s;

  explicit PrimaryFinder(std::string conninfo);
  explicit PrimaryFinder(std::shared_ptr<ListedServers> servers) : servers_(std::move(servers)) {}

  // Asks every server, and gives the one whose WAL may be shipped.
  Result<ServerLife> Find(const Shipped& shipped, const std::stop_token& stop);
  // Call every kReviewInterval while that one streams. Fails if the stream must end.
  Result<> Review(const Shipped& shipped, const std::stop_token& stop);
  // After either has succeeded: why another server may be the plant, though only this one continues the log.
  const std::optional<Error>& doubt() const { return doubt_; }

  // An operator's word that the plant has gone back to an older timeline. It counts only while Find() is
  // refusing to go there. For any thread.
  void AllowGoingBack();

 private:
  enum class GoingBack { kNotAsked, kRefused, kAllowed };
  struct Rival {
    Contender contender;
    Instant counts_until;
  };

  Result<ServerHistory> HistoryOf(const ServerLife& writable, const std::stop_token& stop);
  std::vector<Contender> Writable(const std::vector<ServerProbe>& probes, const std::stop_token& stop);
  std::vector<Contender> Absent(const std::vector<ServerProbe>& probes);
  void Remember(const std::vector<Contender>& left, const std::vector<ServerProbe>& probes);
  Result<ServerLife> Choose(const std::vector<ServerProbe>& probes, const Shipped& shipped,
                            const std::stop_token& stop);
  Result<> CheckGoingBack(const ServerLife& server, const std::vector<ServerProbe>& probes,
                          const Shipped& shipped, const std::stop_token& stop);

  const std::shared_ptr<ListedServers> servers_;
  ServerLife chosen_;
  std::optional<Error> doubt_;
  std::map<uint64_t, Rival> rivals_;  // By life: those between which the last choice could not decide.
  std::map<ServerAddress, std::pair<uint64_t, ServerHistory>> histories_;  // With the life that each is of.
  Instant own_address_due_;
  std::atomic<GoingBack> going_back_ = GoingBack::kNotAsked;
};

// The same for a command that connects once. It fails on any doubt.
Result<ServerLife> FindPrimary(const std::string& conninfo, const std::stop_token& stop,
                               const Shipped& shipped = {});

}  // namespace pgdiode
