// Both ends of a connection on which a mirror follows a receiver's catalog. docs/internals/fetching.md
// describes it.
#pragma once

#include "base/thread.h"
#include "link/channel/client.h"

namespace pgdiode {

// Gets one receiver's catalogs. For one thread.
class CatalogStream {
 public:
  static constexpr Duration kSpan = 1s;

  struct Heard {
    Instant asked;  // The receiver made the catalog after this.
    Result<Catalog> catalog;
  };

  CatalogStream(Endpoint receiver, KeyRing keys, std::stop_token stop)
      : client_(std::move(receiver), std::move(keys), std::move(stop)) {}

  // With `pushed`, it waits until the receiver has news, and puts a new question only once in kSpan.
  // Otherwise the receiver answers at once, as one of 0.5.1 always does.
  Heard Next(const std::function<DescribeRequest()>& question, bool pushed);
  // Whether the last catalog was pushed. If not, its caller pauses before the next.
  bool pushing() const { return pushing_; }

 private:
  Result<WatchPart> AwaitPush(const std::function<DescribeRequest()>& question);

  ReceiverClient client_;
  std::optional<Instant> asked_;  // Of the watch that has more parts to come.
  uint64_t seen_ = 0;
  bool pushing_ = false;
  Instant refused_until_;
};

// `news` is notified whenever `describe()` has a new beacon to give.
Result<> ServeWatch(const WatchRequest& request, Channel& channel, const std::function<Catalog()>& describe,
                    const Signal& news, const std::stop_token& stop);

}  // namespace pgdiode
