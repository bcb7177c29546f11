#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>

#include "base/datagrams.h"
#include "base/net/udp.h"
#include "base/thread.h"

namespace pgdiode {

// Drains the link's socket on a thread that does nothing else, and deals the packets out by key tag to a
// queue for each historian. The socket holds about 100 ms, and the queues together hold over 3 s at
// 800 Mbit/s, so a stalled disk or a long solve drops nothing. When they are full, the longest gives way: a
// historian that is stuck loses only its own packets.
class Intake {
 public:
  static constexpr size_t kCapacity = 320 << 20;

  struct Batch {
    Datagrams datagrams;
    Instant arrived;              // The first of them.
    bool after_overflow = false;  // The socket dropped some just before this one, which is alone here.
  };

  // One historian's packets. Thread-safe. The intake must outlive it.
  class Queue {
   public:
    Queue(Intake& intake, const std::vector<uint32_t>& key_tags);
    Queue(const Queue&) = delete;
    Queue& operator=(const Queue&) = delete;
    ~Queue();

    // Replaces the set of tags whose packets come here. Every queue that wants a tag gets a copy.
    void Want(const std::vector<uint32_t>& key_tags);
    // Most packets turn out to be unneeded, and waking for them costs more than opening them. So those that
    // `urgent` declines gather for a moment before Take() wakes. It runs on the draining thread. Without one,
    // all are urgent.
    void WakeFor(std::function<bool(ByteView datagram)> urgent);
    // Nothing on a stop request.
    std::optional<Batch> Take(const std::stop_token& stop);

    const Intake& intake() const { return intake_; }
    uint64_t drops() const { return drops_; }
    size_t bytes() const { return bytes_; }

   private:
    friend class Intake;

    void Flush();
    void NoteArrival(ByteView datagram, Instant arrived);
    void Charge(size_t added, size_t removed);

    Intake& intake_;
    Batch filling_;           // This and the next three are under the intake's lock.
    uint32_t overflows_ = 0;  // The socket's count when the last packet came.
    std::function<bool(ByteView)> urgent_;
    Instant wake_at_ = Instant::max();
    Guarded<std::deque<Batch>> batches_;
    Signal arrived_;
    std::atomic<size_t> bytes_ = 0;
    std::atomic<uint64_t> drops_ = 0;
  };

  explicit Intake(UdpInlet inlet, size_t capacity = kCapacity);

  // These belong to the socket, and to no one historian.
  uint64_t socket_drops() const { return inlet_.overflows(); }
  uint64_t malformed() const { return malformed_; }
  uint64_t unwanted() const { return unwanted_; }

 private:
  void Drain(const std::stop_token& stop);
  void Deal(ByteView datagram, Instant arrived);
  bool MakeRoom(const Queue& queue, ByteView datagram);

  UdpInlet inlet_;
  const size_t capacity_;
  std::mutex mutex_;
  std::multimap<uint32_t, Queue*> by_tag_;
  std::vector<Queue*> queues_;
  std::atomic<size_t> bytes_ = 0;
  std::atomic<uint64_t> malformed_ = 0;
  std::atomic<uint64_t> unwanted_ = 0;
  std::jthread thread_;
};

}  // namespace pgdiode
