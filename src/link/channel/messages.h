// What corporate-side nodes say to each other. docs/internals/wire-format.md has the layouts.
#pragma once

#include <functional>
#include <variant>

#include "link/plants/beacon_tracker.h"
#include "link/spool/spool.h"

namespace pgdiode {

// The most that a mirror can have shown its readers, as of some time.
struct Shown {
  WallTime at;  // By the mirror's RecordClock.
  uint64_t system_id = 0;
  Lsn lsn = 0;
  RunId run = 0;  // One with that WAL. A position alone would not tell the sides of a fork apart.

  void Write(ByteWriter& out) const;
  static Shown Read(ByteReader& in);
};

// What a mirror that may be open says of itself with each fetch.
struct Statement {
  std::string mirror;
  Shown shown;
  uint32_t receivers = 0;  // That it follows.
};

// What a receiver can say of a mirror.
struct Testimony {
  Shown shown;  // From its last statement.
  // Unless that was read from a disk, which may be an old one.
  struct FirstHand {
    Shown served;  // The same, or as far as the reply went.
    uint32_t receivers = 0;
  };
  std::optional<FirstHand> first_hand;
};

// Where a mirror needs WAL from, as far as a receiver knows.
struct MirrorPlace {
  std::string mirror;
  Lsn position = 0;
  Duration silence{};
};

// Asks for a Catalog.
struct DescribeRequest {
  std::string mirror;  // Empty if no mirror asks.
  ClockOffset offset;  // The receiver keeps it, unless it knows of a later decision.
  // The mirror has no database that can go on, so it needs a copy more than the WAL that it last read.
  bool needs_copy = false;
  Roll roll;  // The receiver merges it with its own.
  // Those that an import must not leave behind: a peer's own, or the mirror that asks while it is closed.
  std::vector<MirrorPlace> mirrors;
};

// Asks for a Catalog with each beacon that comes within `span`, as WatchParts.
struct WatchRequest {
  Duration span{};
  uint64_t seen = 0;  // As in the last part that the asker has had.
  DescribeRequest describe;
};

// Asks for frames of a run, in order from the one that holds `from`, up to `until`, a hole or a few
// megabytes.
struct FetchRequest {
  RunId run = 0;
  uint64_t from = 0;
  uint64_t until = UINT64_MAX;
  Duration wait{};  // For the first of them.
  std::optional<Statement> statement;
  bool scouting = false;   // The asker will only look at them, so no room is kept for them.
  bool forwarded = false;  // A receiver asks for one of its mirrors, so no other peer is asked in turn.
  // Unless zero, the asker has these frames itself and will take them up to here. The receiver only notes
  // that.
  Lsn waiting_until = 0;
  // The mirror that asks, if it builds a database from this copy or, with `scouting`, stores it in its vault.
  std::string builder;

  // The reply to all but the first is made of ReplyParts. A receiver of 0.5.1 takes each for the first.
  enum class Mode : uint8_t {
    kPlain,
    kBatch,   // The same frames, in one part.
    kPeek,    // No frames, but how far it holds them, once it has the first.
    kLease,   // Frames as they come, for all of `wait` or a few megabytes.
    kOnward,  // A lease that leaves out what the one before it has sent.
  };
  Mode mode = Mode::kPlain;
  // An empty reply may be held back this long in all, while the plant is on this run and nothing lies beyond
  // `from`.
  Duration linger{};
  uint64_t sent_to = 0;  // The receiver sets it: the frames before it are on their way to the asker.
};

// One message of the reply to a fetch.
struct ReplyPart {
  bool last = true;
  bool backlog = false;  // The receiver had more at hand than one part takes.
  uint64_t held_to = 0;  // For a peek, if it has the first frame.
  struct Timing {
    Duration sent_at{};  // By the receiver's steady clock.
    Duration waited{};   // Since it read the request.
  };
  std::optional<Timing> timing;

  Bytes Encode(std::span<const Frame> frames) const;
  // A plain reply counts as one part, with no timing.
  static Result<std::pair<ReplyPart, std::vector<Frame>>> Parse(ByteView bytes);
};

// Answers a FetchRequest.
using FrameReader = std::function<Result<std::vector<Frame>>(const FetchRequest&)>;

// Offers a receiver the WAL of an export, or the passes of a base copy, oldest first. The roles on the
// channel are then reversed: the receiver sends FetchRequests, and ends the import with an empty message or
// an error.
struct ImportRequest {
  uint64_t bytes = 0;  // That its frames would take in a spool.
  std::vector<RunSummary> runs;

  void Add(const FrameHeader& header);
};

// Asks a mirror for a base copy of its own standby, less what the asker holds from earlier passes.
struct SeedRequest {
  // It can use pages that a vacuum has left as they were. A mirror of 0.5.1 cannot.
  bool takes_unflagged_pages = true;
};

// Asks a mirror for the digests of the pages in a MiB of one of its files. The reply is Evidence.
struct DigestRequest {
  std::string path;
  uint32_t first_page = 0;
  bool disputed = false;  // The asker has found a difference there.
};

// Asks a mirror for its Upkeep.
struct UpkeepRequest {};

// Asks a mirror for its Presence.
struct PresenceRequest {};

// An operator's order to reseed, for a mirror that is halted at a gap. The reply says whether it is (1).
struct MoveOnRequest {};

// Asks a mirror for its Branch, or a receiver for the runs that it has heard, the last heard last.
struct HistoryRequest {};

// Asks a mirror for its history::Outlines.
struct OutlinesRequest {};

// Asks a receiver for the express reports that it has taken since an earlier reply.
struct ExpressRequest {
  uint64_t after = 0;  // That reply's cursor, or 0.
};

struct ExpressReply {
  uint64_t cursor = 0;
  std::vector<Bytes> reports;  // As signed.

  Bytes Encode() const;
  static Result<ExpressReply> Parse(ByteView bytes);
};

using Request = std::variant<DescribeRequest, FetchRequest, ImportRequest, SeedRequest, DigestRequest,
                             UpkeepRequest, PresenceRequest, MoveOnRequest, HistoryRequest, ExpressRequest,
                             WatchRequest, OutlinesRequest>;

// How a node also refuses a kind of request that its release does not know.
inline constexpr const char* kMalformedRequest = "a request is malformed";

Bytes EncodeRequest(const Request& request);
Result<Request> ParseRequest(ByteView bytes);

// What a receiver holds.
struct Catalog {
  struct Heard {
    Bytes beacon;  // As signed.
    Duration age{};
    Duration held_up{};
  };
  std::vector<Heard> beacons;  // The latest, if it has heard any, and then those of other runs that it hears.
  std::optional<Testimony> testimony;  // About the mirror that asks.
  std::vector<RunSummary> runs;
  std::map<RunId, uint64_t>
      evicted;  // The positions below which it will not collect a run again; under 0, any WAL.
  bool has_fibre = true;
  ClockOffset offset;
  Roll roll;
  uint64_t disk = 0;            // Its DiskId(), if it has borrowed.
  uint64_t borrowed_bytes = 0;  // What it holds beyond its own quota, and gives back as that disk fills.
  std::set<RunId> importing;    // Copies whose rest is to come from removable disks.

  const RunSummary* Find(RunId run) const;
  uint64_t EvictedOf(RunId run) const { return evicted.contains(run) ? evicted.at(run) : 0; }
  void TakeBeacons(const BeaconTracker& tracker, Instant now);
  // Passes on the offset, the roll, and the beacons as of when they came off the fibre. Returns whether one
  // of them is now the tracker's latest.
  bool OfferBeacons(BeaconTracker& tracker, Instant now, WallTime wall, Duration slack = {}) const;

  Bytes Encode() const;
  static Result<Catalog> Parse(ByteView bytes);
};

// One message of the reply to a watch.
struct WatchPart {
  bool last = true;
  uint64_t seen = 0;  // The receiver's count of the news that the catalog has.
  Duration waited{};  // From when the receiver read the request, until it began on the catalog.
  Catalog catalog;

  Bytes Encode() const;
  static Result<WatchPart> Parse(ByteView bytes);
};

// What a mirror is doing about its own files, so that its siblings need not all do the same at once.
struct Upkeep {
  std::string damage;                 // What it is rebuilding for, if anything.
  std::vector<std::string> mistakes;  // What a rebuild brought back.

  Bytes Encode() const;
  static Result<Upkeep> Parse(ByteView bytes);
};

Bytes EncodeRunIds(const std::vector<RunId>& runs);
Result<std::vector<RunId>> ParseRunIds(ByteView bytes);

// Frames one after another. Parsing checks their checksums, but not their signatures.
Bytes EncodeFrames(const std::vector<Frame>& frames);
Result<std::vector<Frame>> ParseFrames(ByteView bytes);

}  // namespace pgdiode
