#pragma once

#include <atomic>
#include <memory>

#include "primary/failover/contenders.h"
#include "primary/plant_config.h"

namespace pgdiode {

// The servers that a connection string names, as server_probe.h asks them. The simulator has its own.
class ListedServers {
 public:
  virtual ~ListedServers() = default;

  virtual Instant now() const = 0;
  virtual Result<std::vector<ServerAddress>> List(const std::stop_token& stop) = 0;
  virtual std::vector<ServerProbe> Probe(const std::vector<ServerAddress>& addresses,
                                         const std::function<bool(const Sighting&)>& suffices, Duration grace,
                                         const std::stop_token& stop) = 0;
  virtual Result<ServerHistory> History(const ServerAddress& address, const std::stop_token& stop) = 0;
  virtual Result<bool> StoppedAt(const ServerAddress& address, Lsn lsn, const std::stop_token& stop) = 0;
  virtual bool MayCommit(const ServerLife& server, const std::stop_token& stop) = 0;
  // Whether a sender of this historian stands on that server's Roster.
  virtual bool HasSender(const ServerLife& server, const std::stop_token& stop) = 0;
};

// Tells which of the servers that a connection string names is the plant. docs/plant.md has the rules. For
// one thread at a time.
class PrimaryFinder {
 public:
  static constexpr Duration kReviewInterval = 1s;

  // `contest` is what an earlier finder had. In doubt, a sender that has a partner goes to the server which
  // that works from, since the two could otherwise work from one each.
  explicit PrimaryFinder(const PrimaryConfig& config, Contest contest = {});
  explicit PrimaryFinder(std::shared_ptr<ListedServers> servers, Contest contest = {},
                         bool has_partner = false)
      : servers_(std::move(servers)), has_partner_(has_partner), contest_(std::move(contest)) {}

  // Asks every server, and gives the one whose WAL is to be shipped.
  Result<ServerLife> Find(const Shipped& shipped, const std::stop_token& stop);
  // Call every kReviewInterval while that one streams. Fails if the stream must end. As soon as it sees a new
  // server take writes, it calls `suspect` with the time from which that may have done so.
  Result<> Review(
      const Shipped& shipped, const std::stop_token& stop,
      const std::function<void(Instant)>& suspect = [](Instant) {});

  // Unless its id is zero, the server that is shipped is not proven to be the plant.
  const Contest& contest() const { return contest_; }
  // Whether two of its rivals take writes now.
  bool two_writable() const { return two_writable_; }
  // Set while another server takes writes, and ours does not say whether it still does.
  const std::optional<Error>& suspicion() const { return suspicion_; }

  // An operator's word that the plant has gone back to an older timeline. It counts only while Find() is
  // refusing to go there. For any thread.
  void AllowGoingBack();

 private:
  enum class GoingBack { kNotAsked, kRefused, kAllowed };

  Result<ServerHistory> HistoryOf(const ServerLife& writable, const std::stop_token& stop);
  std::vector<Contender> Writable(const std::vector<ServerProbe>& probes, const std::stop_token& stop);
  void AddAbsent(std::vector<Contender>& found, const std::vector<ServerProbe>& probes,
                 const std::stop_token& stop);
  void SuspectSilentServers(const std::vector<ServerProbe>& probes, const Shipped& shipped,
                            const std::stop_token& stop);
  std::optional<ServerLife> Prefer(std::vector<Contender> left, const std::vector<ServerProbe>& probes,
                                   const Shipped& shipped, const std::stop_token& stop);
  Result<ServerLife> Choose(const std::vector<ServerProbe>& probes, const Shipped& shipped,
                            const std::stop_token& stop);
  Result<> CheckGoingBack(const ServerLife& server, const std::vector<ServerProbe>& probes,
                          const Shipped& shipped, const std::stop_token& stop);

  const std::shared_ptr<ListedServers> servers_;
  const bool has_partner_;
  ServerLife chosen_;
  bool direct_ = false;  // As in its Sighting.
  Contest contest_;
  bool two_writable_ = false;
  bool tied_ = false;                      // More than one of the rivals continues the log.
  std::optional<Instant> guessing_since_;  // It has had to choose among those, and has found no partner.
  std::optional<Error> suspicion_;
  std::vector<Rival> suspects_;              // Those that it is about.
  std::map<ServerAddress, Instant> fit_at_;  // When each rival could last be shipped.
  std::map<ServerAddress, std::pair<uint64_t, ServerHistory>> histories_;  // With the life that each is of.
  std::atomic<GoingBack> going_back_ = GoingBack::kNotAsked;
};

// What the plant's operators are told of a contest, given its text.
Error DoubtTrouble(const std::string& text);

// The same as Find() for a command that connects once. It fails on any doubt.
Result<ServerLife> FindPrimary(const std::string& conninfo, const std::stop_token& stop,
                               const Shipped& shipped = {});

}  // namespace pgdiode
