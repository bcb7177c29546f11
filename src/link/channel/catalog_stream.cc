#include "link/channel/catalog_stream.h"

namespace pgdiode {
namespace {

// Beacons are 200 ms apart. When one is missing, the catalog goes without it.
constexpr Duration kLongestGap = 300ms;
constexpr Duration kLeastGap = 50ms;
constexpr Duration kAfterRefusal = 1min;  // The receiver may have been upgraded by then.

}  // namespace

Result<> ServeWatch(const WatchRequest& request, Channel& channel, const std::function<Catalog()>& describe,
                    const Signal& news, const std::stop_token& stop) {
  const Instant began = Now();
  WatchPart part{.last = false, .seen = request.seen};
  for (Instant earliest = began; !part.last; earliest = Now() + kLeastGap) {
    news.Wait(part.seen, Now() + kLongestGap, stop);
    if (Now() < earliest) Sleep(earliest - Now(), stop);
    part.seen = news.count();
    part.waited = Now() - began;
    part.last = part.waited >= std::min(request.span, CatalogStream::kSpan) || stop.stop_requested();
    part.catalog = describe();
    TRY(channel.Send(part.Encode()));
  }
  return {};
}

Result<WatchPart> CatalogStream::AwaitPush(const std::function<DescribeRequest()>& question) {
  if (!asked_) {
    asked_ = Now();
    TRY(client_.Watch({kSpan, seen_, question()}));
  }
  return client_.NextWatchPart();
}

CatalogStream::Heard CatalogStream::Next(const std::function<DescribeRequest()>& question, bool pushed) {
  pushing_ = false;
  if (pushed && Now() >= refused_until_) {
    const Instant began = Now();
    Result<WatchPart> part = AwaitPush(question);
    const Instant asked = *asked_;
    if (!part || part->last) asked_.reset();
    if (part) {
      pushing_ = true;
      seen_ = part->seen;
      // Both clocks only count time here, and the receiver's cannot make its word younger than it is.
      return {asked + std::clamp<Duration>(part->waited, 0s, Now() - asked), std::move(part->catalog)};
    }
    client_.HangUp();
    if (part.error().message == kMalformedRequest) refused_until_ = Now() + kAfterRefusal;
    // Unless that would be another long wait, a new connection tells whether the receiver is at fault.
    if (Now() - began > kSpan) return {asked, Fail(part.error())};
  }
  if (std::exchange(asked_, std::nullopt)) client_.HangUp();
  const Instant asked = Now();
  return {asked, client_.Describe(question())};
}

}  // namespace pgdiode
