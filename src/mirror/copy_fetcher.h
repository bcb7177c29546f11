#pragma once

#include <deque>

#include "base/thread.h"
#include "mirror/branch.h"
#include "mirror/frame_sink.h"
#include "mirror/sources.h"

namespace pgdiode {

// Pulls one of the plant's base copies from the receivers, in order, even while it is still arriving.
// Thread-safe.
class CopyFetcher final : public FrameSink {
 public:
  // `passes` are oldest first. It gives what they do not hold, as far as each next one builds on them.
  // `builder` is the mirror's name, if it builds a database from them.
  CopyFetcher(std::vector<RunSummary> passes, Verifier verifier, std::string builder = {});
  CopyFetcher(RunId copy, Verifier verifier)
      : CopyFetcher(std::vector<RunSummary>{{copy}}, std::move(verifier)) {}

  std::optional<FetchRequest> Next(const Catalog& catalog, const LiveRuns& runs) override;
  Result<> Offer(const std::vector<Frame>& frames) override;

  // The next stretch of bytes, which is empty after the last, or nothing if none came by the deadline.
  std::optional<Bytes> Take(Instant deadline, const std::stop_token& stop);

  RunId copy() const { return passes_.back().run; }
  const CopyBasis& basis() const { return passes_.back().facts.basis; }
  uint64_t position() const;  // In all that it gives.
  // The passes that have been begun once so many bytes have been given, each holding what has been of it.
  std::vector<RunSummary> PassesAfter(uint64_t bytes) const;
  Lsn log_start() const;  // The redo point of the copy, once its first or last frame is here.
  bool ended() const;     // All of it has been fetched.
  bool refused() const { return refused_; }  // The last frame that would have been next was not the plant's.
  // Once the last stretch has been taken.
  Branch branch() const;

 private:
  uint64_t EndOf(size_t pass) const;

  const std::vector<RunSummary> passes_;
  const Verifier verifier_;
  const std::string builder_;
  Signal changed_;

  std::mutex offer_mutex_;
  mutable std::mutex mutex_;
  uint64_t position_ = 0;
  std::deque<Bytes> stretches_;
  size_t buffered_ = 0;
  Branch branch_;
  bool ended_ = false;
  std::atomic<bool> refused_ = false;
};

}  // namespace pgdiode
