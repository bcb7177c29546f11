#include "link/channel/messages.h"

namespace pgdiode {
namespace {

// A catalog lists these among its evictions, where an earlier release passes over them.
constexpr RunId kDiskKey = UINT64_MAX, kBorrowedKey = UINT64_MAX - 1;

constexpr uint8_t kVersion = 3;
constexpr uint8_t kPartMark = 0xff;  // No frame begins with it.
constexpr size_t kMaxNameSize = 256;
// Far beyond the loss budget a run can have a hole in every other frame. The lowest ones hold up the mirrors.
constexpr size_t kMaxIntervals = 256;

enum RequestType : uint8_t {
  kDescribe = 1,
  kFetch = 2,
  kDigest = 5,
  kUpkeep = 6,
  kMoveOn = 7,
  kImport = 8,
  kSeed = 9,
  kPresence = 10,
  kHistory = 11,
  kExpress = 12,
  kWatch = 13,
  kOutlines = 14
};

void WriteTestimony(ByteWriter& out, const std::optional<Testimony>& testimony) {
  out.U8(testimony ? 1 + testimony->first_hand.has_value() : 0);
  if (!testimony) return;
  testimony->shown.Write(out);
  if (!testimony->first_hand) return;
  testimony->first_hand->served.Write(out);
  out.U32(testimony->first_hand->receivers);
}

std::optional<Testimony> ReadTestimony(ByteReader& in) {
  const uint8_t kind = in.U8();
  if (kind == 0) return std::nullopt;
  Testimony testimony{Shown::Read(in)};
  if (kind == 2) testimony.first_hand = {Shown::Read(in), in.U32()};
  return testimony;
}

Intervals Shortened(Intervals held) {
  if (held.iterative_size() > kMaxIntervals) {
    held.subtract(Interval(std::next(held.begin(), kMaxIntervals / 2)->lower(),
                           std::prev(held.end(), kMaxIntervals / 2)->lower()));
  }
  return held;
}

void WriteRuns(ByteWriter& out, const std::vector<RunSummary>& runs) {
  for (const RunSummary& run : runs) {
    out.U64(run.run);
    run.facts.Write(out);
    WriteIntervals(out, Shortened(run.held));
  }
}

// Reads to the end.
std::vector<RunSummary> ReadRuns(ByteReader& in) {
  std::vector<RunSummary> runs;
  while (!in.rest().empty()) runs.push_back({in.U64(), RunFacts::Read(in), ReadIntervals(in)});
  return runs;
}

void WriteDescribe(ByteWriter& out, const DescribeRequest& describe) {
  out.Text(describe.mirror);
  describe.offset.Write(out);
  out.U8(describe.needs_copy);
  describe.roll.Write(out);
  for (const auto& [mirror, position, silence] : describe.mirrors) {
    out.Text(mirror);
    out.U64(position);
    out.Span(silence);
  }
}

// Reads to the end. Nothing if a name is too long.
std::optional<DescribeRequest> ReadDescribe(ByteReader& in) {
  DescribeRequest describe{in.Text(), ClockOffset::Read(in), in.U8() != 0, Roll::Read(in)};
  size_t longest = describe.mirror.size();
  while (in.ok() && !in.rest().empty()) {
    describe.mirrors.push_back({in.Text(), in.U64(), in.Span()});
    longest = std::max(longest, describe.mirrors.back().mirror.size());
  }
  return longest <= kMaxNameSize ? std::optional(std::move(describe)) : std::nullopt;
}

}  // namespace

void Shown::Write(ByteWriter& out) const {
  out.Time(at);
  out.U64(system_id);
  out.U64(lsn);
  out.U64(run);
}

Shown Shown::Read(ByteReader& in) { return {in.Time(), in.U64(), in.U64(), in.U64()}; }

void ImportRequest::Add(const FrameHeader& header) {
  AddRun({header.place.segment.run, RunFacts::Of(header), Intervals(Interval(header.start, header.end))},
         runs);
  bytes += header.place.bytes();
}

Bytes EncodeRequest(const Request& request) {
  Bytes bytes;
  ByteWriter out(bytes);
  out.U8(kVersion);
  if (const auto* describe = std::get_if<DescribeRequest>(&request)) {
    out.U8(kDescribe);
    WriteDescribe(out, *describe);
  } else if (const auto* watch = std::get_if<WatchRequest>(&request)) {
    out.U8(kWatch);
    out.Span(watch->span);
    out.U64(watch->seen);
    WriteDescribe(out, watch->describe);
  } else if (const auto* fetch = std::get_if<FetchRequest>(&request)) {
    out.U8(kFetch);
    out.U64(fetch->run);
    out.U64(fetch->from);
    out.U64(fetch->until);
    out.Span(fetch->wait);
    out.U8(fetch->statement.has_value());
    if (fetch->statement) {
      out.Text(fetch->statement->mirror);
      fetch->statement->shown.Write(out);
      out.U32(fetch->statement->receivers);
    }
    if (fetch->forwarded || fetch->scouting || fetch->waiting_until != 0 || !fetch->builder.empty() ||
        fetch->mode != FetchRequest::Mode::kPlain || fetch->linger != 0s) {
      out.U8(fetch->forwarded);
      out.U8(fetch->scouting);
      out.U64(fetch->waiting_until);
      out.Text(fetch->builder);
      out.U8(static_cast<uint8_t>(fetch->mode));
      out.Span(fetch->linger);
    }
  } else if (const auto* offer = std::get_if<ImportRequest>(&request)) {
    out.U8(kImport);
    out.U64(offer->bytes);
    WriteRuns(out, offer->runs);
  } else if (const auto* digest = std::get_if<DigestRequest>(&request)) {
    out.U8(kDigest);
    out.Text(digest->path);
    out.U32(digest->first_page);
    out.U8(digest->disputed);
  } else if (std::holds_alternative<MoveOnRequest>(request)) {
    out.U8(kMoveOn);
  } else if (std::holds_alternative<PresenceRequest>(request)) {
    out.U8(kPresence);
  } else if (std::holds_alternative<HistoryRequest>(request)) {
    out.U8(kHistory);
  } else if (std::holds_alternative<OutlinesRequest>(request)) {
    out.U8(kOutlines);
  } else if (const auto* express = std::get_if<ExpressRequest>(&request)) {
    out.U8(kExpress);
    out.U64(express->after);
  } else if (const auto* seed = std::get_if<SeedRequest>(&request)) {
    out.U8(kSeed);
    out.U8(seed->takes_unflagged_pages);
  } else {
    out.U8(kUpkeep);
  }
  return bytes;
}

Result<Request> ParseRequest(ByteView bytes) {
  ByteReader in(bytes);
  if (const uint8_t version = in.U8(); version != kVersion) {
    return Fail(fmt::format("a request has version {}, and this node speaks version {}", version, kVersion),
                "run the same release on all corporate-side nodes");
  }
  std::optional<Request> request;
  switch (in.U8()) {
    case kDescribe:
      if (auto describe = ReadDescribe(in)) request = std::move(*describe);
      break;
    case kWatch: {
      const Duration span = in.Span();
      const uint64_t seen = in.U64();
      if (auto describe = ReadDescribe(in)) request = WatchRequest{span, seen, std::move(*describe)};
      break;
    }
    case kFetch: {
      FetchRequest fetch{in.U64(), in.U64(), in.U64(), in.Span()};
      if (in.U8() != 0) fetch.statement = {in.Text(), Shown::Read(in), in.U32()};
      fetch.forwarded = !in.rest().empty() && in.U8() != 0;
      fetch.scouting = !in.rest().empty() && in.U8() != 0;
      fetch.waiting_until = in.rest().empty() ? 0 : in.U64();
      if (!in.rest().empty()) fetch.builder = in.Text();
      if (!in.rest().empty()) fetch.mode = static_cast<FetchRequest::Mode>(in.U8());
      if (!in.rest().empty()) fetch.linger = in.Span();
      if (fetch.mode > FetchRequest::Mode::kOnward) break;
      if (fetch.builder.size() <= kMaxNameSize &&
          (!fetch.statement || fetch.statement->mirror.size() <= kMaxNameSize))
        request = fetch;
      break;
    }
    case kImport: {
      ImportRequest offer{in.U64(), ReadRuns(in)};
      const auto is_like_first = [&](const RunSummary& run) {
        return run.facts.is_copy == offer.runs.front().facts.is_copy && !run.held.empty();
      };
      if (!offer.runs.empty() && std::ranges::all_of(offer.runs, is_like_first)) request = std::move(offer);
      break;
    }
    case kUpkeep:
      request = UpkeepRequest{};
      break;
    case kPresence:
      request = PresenceRequest{};
      break;
    case kHistory:
      request = HistoryRequest{};
      break;
    case kOutlines:
      request = OutlinesRequest{};
      break;
    case kExpress:
      request = ExpressRequest{in.U64()};
      break;
    case kMoveOn:
      request = MoveOnRequest{};
      break;
    case kSeed:
      request = SeedRequest{!in.rest().empty() && in.U8() != 0};
      break;
    case kDigest:
      if (DigestRequest digest{in.Text(), in.U32(), in.U8() != 0}; digest.path.size() <= kMaxNameSize)
        request = digest;
      break;
    default:
      break;
  }
  if (!request || !in.ok()) return Fail(kMalformedRequest);
  return std::move(*request);
}

Bytes ReplyPart::Encode(std::span<const Frame> frames) const {
  Bytes bytes;
  ByteWriter out(bytes);
  out.U8(kPartMark);
  out.U8(last);
  out.U8(backlog);
  out.U64(held_to);
  out.Span(timing.value_or(Timing{}).sent_at);
  out.Span(timing.value_or(Timing{}).waited);
  for (const Frame& frame : frames) out.Raw(frame.bytes());
  return bytes;
}

Result<std::pair<ReplyPart, std::vector<Frame>>> ReplyPart::Parse(ByteView bytes) {
  ByteReader in(bytes);
  if (in.U8() != kPartMark) return std::pair(ReplyPart{}, TRY(ParseFrames(bytes)));
  const ReplyPart part{in.U8() != 0, in.U8() != 0, in.U64(), Timing{in.Span(), in.Span()}};
  if (!in.ok()) return Fail("a reply is cut short");
  return std::pair(part, TRY(ParseFrames(in.rest())));
}

Bytes ExpressReply::Encode() const {
  Bytes bytes;
  ByteWriter out(bytes);
  out.U64(cursor);
  for (const Bytes& report : reports) out.Sized(report);
  return bytes;
}

Result<ExpressReply> ExpressReply::Parse(ByteView bytes) {
  ByteReader in(bytes);
  ExpressReply reply{in.U64()};
  while (in.ok() && !in.rest().empty()) ByteWriter(reply.reports.emplace_back()).Raw(in.Sized());
  if (!in.ok()) return Fail("a list of express reports is cut short");
  return reply;
}

Bytes Upkeep::Encode() const {
  Bytes bytes;
  ByteWriter out(bytes);
  out.U8(0);  // Unused.
  out.Text(damage);
  for (const std::string& mistake : mistakes) out.Text(mistake);
  return bytes;
}

Result<Upkeep> Upkeep::Parse(ByteView bytes) {
  ByteReader in(bytes);
  in.U8();
  Upkeep upkeep{in.Text()};
  while (in.ok() && !in.rest().empty()) upkeep.mistakes.push_back(in.Text());
  if (!in.ok()) return Fail("a sibling's upkeep is malformed");
  return upkeep;
}

const RunSummary* Catalog::Find(RunId run) const {
  const auto found =
      std::find_if(runs.begin(), runs.end(), [&](const RunSummary& r) { return r.run == run; });
  return found == runs.end() ? nullptr : &*found;
}

void Catalog::TakeBeacons(const BeaconTracker& tracker, Instant now) {
  offset = tracker.offset();
  roll = tracker.rivalry().roll();
  const auto take = [&](const HeardBeacon& heard) {
    beacons.push_back({heard.bytes, now - heard.at, heard.held_up});
  };
  if (tracker.latest()) take(*tracker.latest());
  for (const HeardBeacon& other : tracker.Others(now)) take(other);
}

bool Catalog::OfferBeacons(BeaconTracker& tracker, Instant now, WallTime wall, Duration slack) const {
  tracker.Learn(offset);
  tracker.Learn(roll);
  bool news = false;
  for (const Heard& heard : beacons) {
    news |= tracker.Offer(heard.beacon, now - heard.age, wall - heard.age, heard.held_up, slack) ==
            BeaconTracker::Outcome::kNew;
  }
  return news;
}

Bytes Catalog::Encode() const {
  Bytes bytes;
  ByteWriter out(bytes);
  out.U32(beacons.size());
  for (const Heard& heard : beacons) {
    out.Sized(heard.beacon);
    out.Span(heard.age);
    out.Span(heard.held_up);
  }
  offset.Write(out);
  roll.Write(out);
  WriteTestimony(out, testimony);
  out.U8(has_fibre);
  std::map<RunId, uint64_t> pairs = evicted;
  if (borrowed_bytes > 0) pairs.insert({{kDiskKey, disk}, {kBorrowedKey, borrowed_bytes}});
  for (const RunId run : importing) pairs[run] = 0;
  out.U32(pairs.size());
  for (const auto& [run, position] : pairs) {
    out.U64(run);
    out.U64(position);
  }
  WriteRuns(out, runs);
  return bytes;
}

Result<Catalog> Catalog::Parse(ByteView bytes) {
  ByteReader in(bytes);
  Catalog catalog;
  for (uint32_t left = in.U32(); left > 0 && in.ok(); --left) {
    const ByteView heard = in.Sized();
    catalog.beacons.push_back({Bytes(heard.begin(), heard.end()), in.Span(), in.Span()});
  }
  catalog.offset = ClockOffset::Read(in);
  catalog.roll = Roll::Read(in);
  catalog.testimony = ReadTestimony(in);
  catalog.has_fibre = in.U8() != 0;
  for (uint32_t left = in.U32(); left > 0 && in.ok(); --left) catalog.evicted.insert({in.U64(), in.U64()});
  if (const auto pair = catalog.evicted.extract(kDiskKey)) catalog.disk = pair.mapped();
  if (const auto pair = catalog.evicted.extract(kBorrowedKey)) catalog.borrowed_bytes = pair.mapped();
  std::erase_if(catalog.evicted, [&](const auto& pair) {
    return pair.first != 0 && pair.second == 0 && catalog.importing.insert(pair.first).second;
  });
  catalog.runs = ReadRuns(in);
  if (!in.ok()) return Fail("a catalog is cut short");
  return catalog;
}

Bytes WatchPart::Encode() const {
  Bytes bytes;
  ByteWriter out(bytes);
  out.U8(last);
  out.U64(seen);
  out.Span(waited);
  out.Raw(catalog.Encode());
  return bytes;
}

Result<WatchPart> WatchPart::Parse(ByteView bytes) {
  ByteReader in(bytes);
  WatchPart part{in.U8() != 0, in.U64(), in.Span()};
  part.catalog = TRY(Catalog::Parse(in.rest()));
  return part;
}

Bytes EncodeRunIds(const std::vector<RunId>& runs) {
  Bytes bytes;
  for (const RunId run : runs) ByteWriter(bytes).U64(run);
  return bytes;
}

Result<std::vector<RunId>> ParseRunIds(ByteView bytes) {
  if (bytes.size() % sizeof(RunId) != 0) return Fail("a list of runs is malformed");
  std::vector<RunId> runs;
  for (ByteReader in(bytes); !in.rest().empty();) runs.push_back(in.U64());
  return runs;
}

Bytes EncodeFrames(const std::vector<Frame>& frames) {
  size_t size = 0;
  for (const Frame& frame : frames) size += frame.bytes().size();
  Bytes bytes;
  bytes.reserve(size);
  for (const Frame& frame : frames) ByteWriter(bytes).Raw(frame.bytes());
  return bytes;
}

Result<std::vector<Frame>> ParseFrames(ByteView bytes) {
  std::vector<Frame> frames;
  while (!bytes.empty()) {
    auto frame = Frame::Parse(bytes);
    if (!frame) return Fail("a frame is damaged");
    bytes = bytes.subspan(frame->bytes().size());
    frames.push_back(std::move(*frame));
  }
  return frames;
}

}  // namespace pgdiode
