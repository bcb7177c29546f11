#include "link/channel/frame_stream.h"

namespace pgdiode {
namespace {

using Mode = FetchRequest::Mode;

constexpr Duration kLongestWait = 1s;
constexpr size_t kLeaseBytes = 4 << 20;
constexpr size_t kPartBytes = 256 << 10;  // Replay begins on one part while the next crosses.
constexpr uint64_t kTrialPositions = 512 << 10;
constexpr Duration kNear = 2ms;
constexpr Duration kLeaseInBacklog = 20ms;  // So a backlog can cross at 200 MB/s.
constexpr size_t kMaxDepth = 16;
constexpr int kDriftShare = 1000;  // Two clocks drift apart by less than a thousandth.

// As Spool::ReadBatch() counts them.
size_t Weight(const Frame& frame) {
  return std::max<size_t>(frame.bytes().size(), (frame.header().end - frame.header().start) / 4);
}

// Requests that do not wait are for a few frames that are needed again, or only looked at.
bool Follows(const FetchRequest& request) {
  return request.run != 0 && request.wait > 0s && !request.scouting;
}

// Gives no frames only once the deadline has passed, or none can come.
Result<std::vector<Frame>> AwaitFrames(const FetchRequest& request, const FrameStore& store, Instant deadline,
                                       const std::stop_token& stop) {
  const Instant latest = Now() + std::min(request.linger, FrameStream::kLongestLinger);
  for (bool reads = true;;) {
    const uint64_t seen = store.stored.count();
    std::vector<Frame> frames = reads ? TRY(store.read(request)) : std::vector<Frame>();
    if (!frames.empty() || stop.stop_requested()) return frames;
    const bool lingers = latest > deadline && store.at_end(request.run, request.from);
    const Instant until = lingers ? latest : deadline;
    if (Now() >= until) return frames;
    store.stored.Wait(seen, until, stop);
    // What is read counts as shown, and the asker may have died since. So it must ask again.
    reads = !lingers || Now() < deadline;
  }
}

// Returns where the frames end that it has sent, or else `request.sent_to`.
Result<uint64_t> Reply(FetchRequest request, Channel& channel, const FrameStore& store,
                       const std::stop_token& stop) {
  const Instant began = Now();
  const Instant deadline = began + std::min(request.wait, kLongestWait);
  const auto send = [&](ReplyPart part, std::span<const Frame> frames) {
    part.timing = {Now().time_since_epoch(), Now() - began};
    return channel.Send(part.Encode(frames));
  };
  if (request.mode == Mode::kPeek) request.until = std::min(request.until, request.from + 1);
  if (request.mode == Mode::kPeek || request.mode == Mode::kBatch) {
    std::vector<Frame> frames = TRY(AwaitFrames(request, store, deadline, stop));
    ReplyPart part;
    if (request.mode == Mode::kPeek && !frames.empty())
      part.held_to = store.reach(request.run, std::exchange(frames, {}).back().header().end);
    TRY(send(part, frames));
    return 0;
  }
  for (size_t total = 0; request.sent_to < request.until;) {
    const std::vector<Frame> frames = TRY(AwaitFrames(request, store, deadline, stop));
    if (frames.empty()) break;
    request.sent_to = frames.back().header().end;
    bool backlog = false;
    for (auto first = frames.begin(); first != frames.end();) {
      auto end = first;
      for (size_t bytes = 0; end != frames.end() && bytes < kPartBytes; ++end) {
        bytes += end->bytes().size();
        total += Weight(*end);
      }
      backlog |= end != frames.end() || total >= kLeaseBytes;
      const bool last = end == frames.end() && (total >= kLeaseBytes || Now() >= deadline);
      TRY(send({.last = last, .backlog = backlog}, {std::exchange(first, end), end}));
      if (last) return request.sent_to;
    }
  }
  TRY(send({}, {}));
  return request.sent_to;
}

}  // namespace

Result<> ServeFetch(FetchRequest first, Channel& channel, const FrameStore& store,
                    const std::stop_token& stop) {
  if (first.mode == Mode::kPlain) {
    const Instant deadline = Now() + std::min(first.wait, kLongestWait);
    return channel.Send(EncodeFrames(TRY(AwaitFrames(first, store, deadline, stop))));
  }
  for (FetchRequest request = std::move(first);;) {
    const RunId run = request.run;
    const uint64_t sent_to = TRY(Reply(std::move(request), channel, store, stop));
    Request next = TRY(ParseRequest(TRY(channel.Receive())));
    auto* fetch = std::get_if<FetchRequest>(&next);
    if (!fetch || fetch->mode == Mode::kPlain) return Fail("a stream of frames takes no other request");
    request = std::move(*fetch);
    if (request.mode == Mode::kOnward && request.run == run) request.sent_to = sent_to;
  }
}

FrameStream::FrameStream(Endpoint receiver, KeyRing keys, Lead& lead, size_t index, std::stop_token stop)
    : receiver_(std::move(receiver)),
      keys_(std::move(keys)),
      lead_(lead),
      index_(index),
      stop_(std::move(stop)) {}

void FrameStream::Step(const Next& next, const Take& take) {
  FetchRequest request;
  const auto step = [&]() -> Result<> {
    if (idle()) {
      if (claim_) Sleep(claim_->at + Lead::Grace(round_trip()) - Now(), stop_);
      const std::optional<FetchRequest> wanted = next();
      if (!wanted) {
        Resign();
        return {};
      }
      TRY(Begin(request = *wanted));
    }
    TRY(AskAhead(next));
    return Receive(take);
  };
  if (const Result<> stepped = step(); !stepped) {
    if (!idle()) request = asked_.front().request;
    HangUp();
    take(request, Fail(stepped.error()));
  }
}

Result<> FrameStream::Begin(FetchRequest request) {
  const std::optional<Claim> claim = std::exchange(claim_, std::nullopt);
  // A leader whose frames were of no use must let another try.
  const bool unused = request.from < std::exchange(line_.reached, 0);
  if (!Follows(request) || request.run != run_ || unused) Resign();
  if (!line_.channel) line_.channel = TRY(Channel::Connect(receiver_, keys_, stop_));
  request.mode = Mode::kBatch;
  if (!Follows(request)) return Send(std::move(request));

  run_ = request.run;
  const bool overdue = claim && claim->run == run_ && request.from < std::min(claim->until, request.until);
  const Lead::Role role =
      unused ? Lead::Role::kWatch : lead_.Choose(index_, run_, overdue, round_trip(), Now());
  if (role == Lead::Role::kTry) {
    request.until = std::min(request.until, request.from + kTrialPositions);
  } else {
    request.mode = role == Lead::Role::kLead ? Mode::kLease : Mode::kPeek;
  }
  return Send(std::move(request), role == Lead::Role::kTry);
}

// Enough leases that the receiver has the next when one ends.
size_t FrameStream::Depth() const {
  if (round_trip() < kNear) return 1;
  const Duration lease = line_.backlog ? kLeaseInBacklog : asked_.back().request.wait;
  return std::min<size_t>(2 + round_trip() / lease, kMaxDepth);
}

// Whatever else is wanted waits until the leases that are out have ended.
Result<> FrameStream::AskAhead(const Next& next) {
  const auto leased = [&] {
    const Mode mode = asked_.back().request.mode;
    return (mode == Mode::kLease || mode == Mode::kOnward) && lead_.Leads(index_, run_);
  };
  while (leased() && asked_.size() < Depth()) {
    std::optional<FetchRequest> request = next();
    const FetchRequest& last = asked_.back().request;
    if (!request || !Follows(*request) || request->run != last.run || request->until != last.until ||
        request->from < std::max(last.from, line_.reached))
      break;
    request->mode = Mode::kOnward;
    TRY(Send(std::move(*request)));
  }
  return {};
}

Result<> FrameStream::Send(FetchRequest request, bool trial) {
  // The leases that are asked ahead would linger one after another.
  if (round_trip() >= kNear) request.linger = 0s;
  asked_.push_back({std::move(request), Now(), trial});
  return line_.channel->Send(EncodeRequest(asked_.back().request));
}

Result<> FrameStream::Receive(const Take& take) {
  const Bytes message = TRY(line_.channel->Receive());
  const Instant now = Now();
  const auto [part, frames] = TRY(ReplyPart::Parse(message));
  const Asked asked = asked_.front();
  const FetchRequest& request = asked.request;
  if (part.last) asked_.pop_front();
  Duration queued{};
  if (part.timing) {
    const Duration took = std::max<Duration>(now - asked.at - part.timing->waited, 0s);
    line_.round_trip = std::min(line_.round_trip.value_or(took), took);
    queued = Queued(*part.timing, now);
  }
  line_.backlog = part.backlog;
  if (part.held_to > 0) claim_ = {request.run, part.held_to, now};

  const uint64_t end = frames.empty() ? request.from : frames.back().header().end;
  if (asked.trial) lead_.NoteTrial(index_, request.run, request.from, end, asked.at, now);
  const bool followed = Follows(request) && !frames.empty();
  if (followed) {
    line_.reached = end;
    lead_.NoteArrival(index_, request.run, {end, part.backlog, queued}, now);
  }
  const bool stored = take(request, frames);
  if (!followed) return {};
  lead_.NoteStored(index_, request.run);
  // The megabytes that follow would cross in vain.
  if (!idle() && (!stored || (part.backlog && !lead_.Leads(index_, request.run)))) HangUp();
  return {};
}

Duration FrameStream::Queued(const ReplyPart::Timing& timing, Instant now) {
  const Duration offset = now.time_since_epoch() - timing.sent_at;
  const Duration drift = (now - std::exchange(line_.offset_at, now)) / kDriftShare;
  line_.offset = line_.offset ? std::min(*line_.offset + drift, offset) : offset;
  return offset - *line_.offset;
}

void FrameStream::Resign() {
  claim_.reset();
  lead_.Resign(index_, std::exchange(run_, 0));
}

void FrameStream::HangUp() {
  Resign();
  asked_.clear();
  line_ = {};
}

}  // namespace pgdiode
