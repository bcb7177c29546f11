#include "primary/backup/backup_buffer.h"

#include "primary/connection.h"

namespace pgdiode {
namespace {

constexpr Duration kLookInterval = 2ms;

}  // namespace

// Fails if a command may be waiting, and only the backup's end would free it.
Result<> BackupBuffer::Ask() {
  const Result<bool> waits = command_may_wait_();
  if (!watch_.Answer(waits.value_or(false), Now())) {
    pace_.Answer(waits.value_or(true), read_, watch_.in_doubt());
    return {};
  }
  return Fail(
      Error{"the base copy gave way to a command such as DROP DATABASE, since the primary's disk or network "
            "is slower than copy.max_mb_per_s",
            "it goes on at a lower rate", kBelowRateLimit});
}

Result<> BackupBuffer::Put(Chunk chunk) {
  read_ += chunk.size();
  if (watch_.NoteRead(chunk.size(), chunk.begins.has_value(), Now())) pace_.EndGulp();
  shared_.With([&](Shared& shared) {
    shared.chunks.push_back(std::move(chunk));
    peak_bytes_ = std::max(peak_bytes_.load(), read_ - shared.taken);
  });
  put_.Notify();
  while (true) {
    switch (pace_.Next(read_, shared_.With([](const Shared& shared) { return shared.taken; }), Now())) {
      case BackupPace::Step::kRead:
        if (watch_.ShouldAsk(Now())) TRY(Ask());
        return {};
      case BackupPace::Step::kWait:
        if (!Sleep(kLookInterval, stop_)) return Fail(Error{"stopped during a base copy", "", kStopped});
        watch_.NotePause(Now());
        if (watch_.ShouldAsk(Now())) TRY(Ask());
        break;
      case BackupPace::Step::kAsk:
        TRY(Ask());
        break;
      case BackupPace::Step::kGiveUp:
        return Fail("the base copy had to wait for so long that it would have held up the server",
                    "it is tried again; if this recurs, lower copy.max_mb_per_s or raise link.rate_mbit");
    }
  }
}

Result<> BackupBuffer::PassOver(uint64_t bytes, bool begins_file) {
  watch_.NoteRead(bytes, begins_file, Now());
  if (watch_.ShouldAsk(Now())) TRY(Ask());
  return {};
}

void BackupBuffer::End(Result<> outcome) {
  shared_.With([&](Shared& shared) { shared.outcome = std::move(outcome); });
  put_.Notify();
}

Result<std::optional<BackupBuffer::Chunk>> BackupBuffer::Take() {
  while (true) {
    const uint64_t seen = put_.count();
    std::optional<Chunk> next;
    const std::optional<Result<>> outcome = shared_.With([&](Shared& shared) {
      if (!shared.chunks.empty()) {
        next = std::move(shared.chunks.front());
        shared.chunks.pop_front();
        shared.taken += next->size();
      }
      return shared.outcome;
    });
    if (outcome) TRY(*outcome);
    if (next || outcome) return next;
    put_.Wait(seen, Now() + 1h);  // A stop request ends the reader, which then says so.
  }
}

}  // namespace pgdiode
