#pragma once

#include "mirror/machine.h"

namespace pgdiode {

// A Transfer that runs on a thread of its own.
class TransferThread final : public Transfer {
 public:
  using Body = std::function<Result<>(TransferThread&, const std::stop_token&)>;

  explicit TransferThread(Body body)
      : thread_(StartThread("build", [this, body = std::move(body)](const std::stop_token& stop) {
          outcome_.Set(body(*this, stop));
        })) {}

  std::optional<Result<>> outcome() const override { return outcome_.Get(); }
  uint64_t bytes() const override { return bytes_; }
  std::optional<Stage> stage() const override { return stage_.Get(); }

  void Report(const Stage& stage) { stage_.Set(stage); }
  // For the progress of a check.
  auto Checking() {
    return [this](uint64_t bytes, uint64_t total_bytes) { Report({true, bytes, total_bytes}); };
  }

  // `next` gives stretches of bytes, and then an empty one. So does the result, for good.
  std::function<Result<Bytes>()> Counting(std::function<Result<Bytes>()> next) {
    return [this, next = std::move(next)]() -> Result<Bytes> {
      Bytes stretch = ended_ ? Bytes() : TRY(next());
      ended_ = stretch.empty();
      bytes_ += stretch.size();
      return stretch;
    };
  }
  std::function<Result<Bytes>()> Counting(CopyFetcher& fetcher, const std::stop_token& stop) {
    return Counting([&fetcher, stop]() -> Result<Bytes> {
      while (!stop.stop_requested()) {
        if (auto stretch = fetcher.Take(Now() + 1s, stop)) return std::move(*stretch);
      }
      return Fail("stopping");
    });
  }

 private:
  Guarded<std::optional<Result<>>> outcome_;
  Guarded<std::optional<Stage>> stage_;
  std::atomic<uint64_t> bytes_ = 0;
  bool ended_ = false;
  std::jthread thread_;
};

}  // namespace pgdiode
