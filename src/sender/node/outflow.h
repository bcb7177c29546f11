#pragma once

#include <list>

#include "base/net/udp.h"
#include "ops/node/config.h"
#include "sender/link.h"
#include "sender/recent_longest.h"

namespace pgdiode {

// Puts a link's packets on the fibre, from a thread that does nothing else.
class Outflow {
 public:
  Outflow(const LinkBudget& budget, std::vector<UdpOutlet> outlets);

  Link& link() { return link_; }
  uint64_t send_errors() const { return send_errors_; }
  // The longest time of late from when packets were due until they had left.
  Duration slowest_pass() const { return passes_.longest(); }
  // An error from a failed send until a second has passed without another.
  Result<> Outcome() const;
  // Fails if, as far as this machine can see, no packet would leave by any port. Of a route or a carrier it
  // knows without sending, and for a minute it remembers that every port refused its packets.
  Result<> WayOut() const;

 private:
  struct Port {
    UdpOutlet outlet;
    std::span<const ByteView> unsent;
    bool failed = false;  // In this batch.
    Instant paid_at;      // When it will have earned the time for which others have waited for it.
  };

  static std::vector<Port> PortsOf(std::vector<UdpOutlet> outlets);
  void Transmit(const std::stop_token& stop);
  void Send(std::span<const ByteView> datagrams, const std::stop_token& stop);
  void Note(Port& port, const Result<>& sent);

  Link link_;
  std::vector<Port> ports_;
  std::atomic<uint64_t> send_errors_ = 0;
  RecentLongest passes_{30s};
  Guarded<Result<>> failure_;
  std::atomic<Instant> failed_at_;
  std::atomic<Instant> refused_since_ = Instant::max();  // While no port takes packets.
  std::atomic<Instant> refused_at_;
  struct Probe {
    Instant due;
    Result<> outcome;
  };
  mutable Guarded<Probe> probe_;  // The historians on the link share each look at its routes.
  Doorbell stopping_;
  std::jthread thread_;
};

// The fibres of one process. Senders with the same link.to share one. Thread-safe.
class Outflows {
 public:
  static constexpr const char* kDisagreement = "link disagreement";  // An Error::code.

  // Refuses a sender that has an address in common with an earlier one, unless all of [link] is the same.
  // `file` is where `config` came from.
  Result<Outflow*> For(const Path& file, const SenderConfig& config);
  // The node of that file has stopped, and no longer has a say in its fibre's [link].
  void Release(const Path& file);

 private:
  struct Fibre {
    std::set<std::string> addresses;
    LinkBudget budget;
    std::set<Path> files;  // Those that use it.
    std::unique_ptr<Outflow> outflow;
  };

  std::mutex mutex_;
  std::list<Fibre> fibres_;
};

}  // namespace pgdiode
