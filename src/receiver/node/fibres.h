#pragma once

#include "base/text/json.h"
#include "receiver/node/intake.h"
#include "receiver/receiver.h"

namespace pgdiode {

// A receiver's fibres: none, one or two. It gives the receiver what they bring, and tells how each fares.
class Fibres {
 public:
  struct Inlet {
    Endpoint listen;
    std::shared_ptr<Intake> intake;  // Its socket closes once no historian uses it.
    std::unique_ptr<Intake::Queue> queue;
  };
  Fibres(Receiver& receiver, std::vector<Inlet> inlets);

  // `threads` must end before this does. `on_job` is called when packets have given the receiver something to
  // solve.
  void Start(Threads& threads, const std::function<void()>& on_job);
  void Want(const std::vector<KeyId>& tags);

  // The receiver's counters, with what came to a socket and was for no historian.
  Receiver::Counters Counted() const;
  uint64_t socket_drops() const;
  uint64_t queue_drops() const;
  // The status's "link".
  Json Status(Instant now) const;
  // Names a fibre that is dark, or loses too much, while the other hides that. Otherwise empty.
  std::string Trouble(Instant now) const;

 private:
  void Open(size_t fibre, const std::function<void()>& on_job, const std::stop_token& stop);
  uint64_t Sum(const std::function<uint64_t(Intake::Queue&)>& count) const;
  bool Dark(size_t fibre, Instant now) const;

  Receiver& receiver_;
  const std::vector<Inlet> inlets_;
  const Instant started_ = Now();
  std::mutex taking_;
  std::atomic<uint64_t> missed_at_socket_ = 0;
};

}  // namespace pgdiode
