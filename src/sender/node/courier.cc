#include "sender/node/courier.h"

#include <sstream>

namespace pgdiode {
namespace {

constexpr size_t kMaxQueued = 64;
constexpr size_t kMaxPackers = 6;
constexpr Duration kProgressInterval = 250ms;
constexpr Duration kListenInterval = 20ms;

}  // namespace

Courier::Courier(Sender& sender, CommandStream command, RunId resumes)
    : sender_(sender),
      command_(std::move(command)),
      resumes_(resumes),
      packers_("pack-copy", std::clamp<size_t>(std::thread::hardware_concurrency() / 2, 1, kMaxPackers)),
      delivering_(StartThread("courier", [this](const std::stop_token& stop) {
        std::ignore = Deliver(stop);
        shared_.With([](Shared& shared) { shared.gone = true; });
      })) {}

void Courier::Dismiss(const Result<>& outcome) {
  delivering_ = {};
  command_.Answer(outcome);
}

Result<bool> Courier::HasRoom() const {
  return shared_.With([](const Shared& shared) -> Result<bool> {
    if (shared.gone) return Fail("`pgdiode export` has ended");
    return shared.queue.size() < kMaxQueued;
  });
}

void Courier::Put(const FrameHeader& header, FrameNotes notes, Bytes content) {
  const auto task = std::make_shared<std::packaged_task<FrameBody()>>(
      [notes = std::move(notes), content = std::move(content)] { return FrameBody(notes, content); });
  shared_.With([&](Shared& shared) { shared.queue.push_back({header, task->get_future()}); });
  packers_.Add([task] { (*task)(); });
  queued_.Notify();
}

uint64_t Courier::Durable(RunId run) const {
  return shared_.With(
      [&](const Shared& shared) { return shared.durable.first == run ? shared.durable.second : 0; });
}

Result<> Courier::TellProgress(const std::stop_token& stop) {
  Bytes message;
  ByteWriter out(message);
  sender_.yard().board.With([&](const Board& board) {
    out.U64(board.ledger.copies.on_disks ? board.copy_read : 0);
    out.U64(board.copy.estimated_bytes);
    const Lsn sent = std::max(board.ledger.log ? board.ledger.log->sent : 0, board.log_start);
    out.U64(board.ledger.copies.on_disks ? board.copy_waits_for - std::min(board.copy_waits_for, sent) : 0);
  });
  out.Raw(AsBytes(sender_.troubles().Text()));
  return command_.Send(kProgressMessage, message, stop);
}

// Returns only with an error.
Result<> Courier::Deliver(const std::stop_token& stop) {
  FrameLimits limits = sender_.transmitter().limits();
  limits.symbol_size = kMaxSymbolSize;
  std::optional<RunWriter> writer;
  for (Instant progress_at; !stop.stop_requested();) {
    while (const auto message = TRY(command_.Receive(Instant()))) {
      ByteReader in(message->bytes);
      shared_.With([&](Shared& shared) { shared.durable = {in.U64(), in.U64()}; });
    }
    if (Now() >= progress_at) {
      progress_at = Now() + kProgressInterval;
      TRY(TellProgress(stop));
    }
    const uint64_t seen = queued_.count();
    std::optional<Packing> next;
    shared_.With([&](Shared& shared) {
      if (shared.queue.empty()) return;
      next = std::move(shared.queue.front());
      shared.queue.pop_front();
    });
    if (!next) {
      queued_.Wait(seen, Now() + kListenInterval, stop);
      continue;
    }
    if (const RunId run = next->header.place.segment.run; !writer || writer->run() != run)
      writer.emplace(run, limits, sender_.yard().signer);
    TRY(command_.Send(kFrameMessage, writer->Sign(next->header, next->body.get()).bytes(), stop));
  }
  return Fail("stopping");
}

void CourierDesk::Admit(Sender& sender, GivenCommand command) {
  std::string verb;
  RunId resumes = 0;
  std::istringstream(command.text) >> verb >> resumes;
  const std::lock_guard lock(mutex_);
  if (courier_ && !courier_->gone())
    return command.Answer(Fail("another `pgdiode export --copy` is running", "wait for it, or stop it"));
  sender.troubles().Set(kTrouble, "");  // The command would show the advice to run it.
  courier_ = std::make_shared<Courier>(sender, CommandStream(std::move(command.giver)), resumes);
  std::exchange(arrival_, {}).request_stop();
}

std::pair<std::shared_ptr<Courier>, std::stop_token> CourierDesk::Look() {
  const std::lock_guard lock(mutex_);
  if (courier_ && courier_->gone()) courier_.reset();
  return {courier_, arrival_.get_token()};
}

}  // namespace pgdiode
