// `pgdiode export --copy` has the running sender read the plant, since only that can prove a copy to belong
// to its log. The frames go back over the command's connection, and the command writes the disks.
#pragma once

#include "base/work_pool.h"
#include "ops/node/control.h"
#include "sender/copy_carrier.h"
#include "sender/sender.h"

namespace pgdiode {

// The kinds of message on that connection.
inline constexpr char kFrameMessage = 'F';
// The bytes read and expected, and those of WAL that must cross the link before the copy can end (8 each).
// Then the sender's trouble.
inline constexpr char kProgressMessage = 'P';
inline constexpr char kDurableMessage =
    'D';  // From the command: a run, and how much of it is durable (8 each).

// The sender's end. It packs frames on several threads, and signs and sends them in order.
class Courier final : public CopyCarrier {
 public:
  // `resumes` is the first pass of the copy that the command has begun, or 0.
  Courier(Sender& sender, CommandStream command, RunId resumes);

  RunId resumes() const { return resumes_; }
  bool gone() const { return !HasRoom(); }
  // Tells the command the outcome. Call it last.
  void Dismiss(const Result<>& outcome);

  Result<bool> HasRoom() const override;
  void Put(const FrameHeader& header, FrameNotes notes, Bytes content) override;
  uint64_t Durable(RunId run) const override;

 private:
  struct Packing {
    FrameHeader header;
    std::future<FrameBody> body;
  };
  struct Shared {
    std::deque<Packing> queue;
    std::pair<RunId, uint64_t> durable;
    bool gone = false;
  };

  Result<> Deliver(const std::stop_token& stop);
  Result<> TellProgress(const std::stop_token& stop);

  Sender& sender_;
  CommandStream command_;
  const RunId resumes_;
  mutable Guarded<Shared> shared_;
  Signal queued_;
  WorkPool packers_;
  std::jthread delivering_;
};

// Where a command's courier waits for the thread that takes copies. Thread-safe.
class CourierDesk {
 public:
  static constexpr const char* kTrouble = "export";  // Is set while an unfinished copy has no courier.

  void Admit(Sender& sender, GivenCommand command);
  // The one that is still there, if any, and a token that is stopped when another comes.
  std::pair<std::shared_ptr<Courier>, std::stop_token> Look();

 private:
  std::mutex mutex_;
  std::shared_ptr<Courier> courier_;
  std::stop_source arrival_;
};

}  // namespace pgdiode
