#pragma once

#include "receiver/import.h"
#include "tests/sim/host.h"

namespace pgdiode::sim {

class ReceiverHost;
using Receivers = std::vector<std::unique_ptr<ReceiverHost>>;

// A Receiver, run as src/receiver/node runs it.
class ReceiverHost final : public Host {
 public:
  ReceiverHost(World& world, size_t index, const Receivers& all);

  void Deliver(Instant at, std::shared_ptr<const Bytes> datagram, size_t fibre = 0);
  // Runs `pgdiode import` of these frames, until that ends or the receiver goes down.
  void StartImport(std::vector<Frame> frames);
  // Null while it is down.
  Receiver* receiver() const { return receiver_.get(); }
  uint64_t boots() const { return boots_; }
  bool has_fibre() const { return has_fibre_; }

  std::function<void(ByteView, Instant arrived)> on_datagram;  // Called for each that it reads.
  std::optional<Result<>> import_outcome;                      // Of the latest, once it has ended.
  Instant dark_until;                                          // Its own branch of the fibre is cut.

 private:
  class Peer;

  Result<> Boot() override;
  void Halt() override;
  void AfterStep() override;
  Instant Drain(size_t fibre);
  void Maintain();
  Result<std::vector<Frame>> Forward(const ReceiverHost& peer, const FetchRequest& request);

  const Receivers& all_;
  const bool has_fibre_;
  uint64_t boots_ = 0;
  std::unique_ptr<Receiver> receiver_;
  std::array<std::multimap<Instant, std::shared_ptr<const Bytes>>, 2> sockets_;  // For each fibre.
  uint64_t solve_work_ = 0;
  uint64_t frames_stored_ = 0;
  std::deque<Upstreams::Source> peers_;
  std::optional<Import> import_;
  std::optional<Tasks> tasks_;
};

// One connection to a receiver, as a ReceiverClient. A call begins a request, and is repeated, at due() or
// when the receiver's host is woken as a topic, until it returns the answer. That arrives a while after it
// was made.
class Client {
 public:
  Client(World& world, const Host& from, ReceiverHost& to) : world_(world), from_(from), to_(to) {}

  std::optional<Result<Catalog>> Describe(const DescribeRequest& request);
  std::optional<Result<std::vector<Frame>>> Fetch(const FetchRequest& request);
  Instant due() const { return due_; }

 private:
  template <typename Answer>
  std::optional<Result<Bytes>> Ask(Answer answer);

  World& world_;
  const Host& from_;
  ReceiverHost& to_;
  uint64_t boot_ = 0;
  Spool::Cursor cursor_;
  std::optional<Instant> asked_;
  std::optional<Result<Bytes>> reply_;
  Instant due_;
};

}  // namespace pgdiode::sim
