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
  CopyFetcher(RunId copy, Verifier verifier) : copy_(copy), verifier_(std::move(verifier)) {}

  std::optional<FetchRequest> Next(const Catalog& catalog, const LiveRuns& runs) override;
  Result<> Offer(const std::vector<Frame>& frames) override;

  // The next piece of the archive, which is empty after the last, or nothing if none came by the deadline.
  std::optional<Bytes> Take(Instant deadline, const std::stop_token& stop);

  RunId copy() const { return copy_; }
  uint64_t position() const;
  Lsn log_start() const;  // The redo point of the copy, once its first piece has been taken.
  bool ended() const;     // All of it has been fetched.
  // Once the last piece has been taken.
  Branch branch() const;

 private:
  const RunId copy_;
  const Verifier verifier_;
  Signal changed_;

  std::mutex offer_mutex_;
  mutable std::mutex mutex_;
  uint64_t position_ = 0;
  std::deque<Bytes> pieces_;
  size_t buffered_ = 0;
  Branch branch_;
  bool ended_ = false;
};

}  // namespace pgdiode
