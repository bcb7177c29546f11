#include "sender/ledger.h"

#include "link/spool/state_file.h"

namespace pgdiode {
namespace {

constexpr const char* kLedgerName = "ledger";
// Which of the last fields are there.
constexpr uint8_t kOrdered = 1, kEarlierDoubts = 2, kOwed = 4;
constexpr uint8_t kResumable = 1, kOnDisks = 2;  // Of the copy under way.

void WriteRuns(ByteWriter& out, const std::vector<RunId>& runs) {
  out.U16(runs.size());
  for (const RunId run : runs) out.U64(run);
}

std::vector<RunId> ReadRuns(ByteReader& in) {
  std::vector<RunId> runs(in.U16());
  for (RunId& run : runs) run = in.U64();
  return runs;
}

Ledger::Copies ReadCopies(ByteReader& in) {
  const Lsn patch_since = in.U64();
  const std::vector<RunId> passes = ReadRuns(in);
  const uint8_t flags = in.U8();
  return {patch_since, passes,   (flags & kResumable) != 0, ReadRuns(in), in.Span(), in.U64(),
          in.U64(),    in.U64(), (flags & kOnDisks) != 0};
}

void WriteOwed(ByteWriter& out, const Ledger::Owed& owed) {
  out.U64(owed.from);
  out.U64(owed.pinned_until);
  WriteRuns(out, owed.runs);
  out.U8(owed.floods.size());
  for (const Ledger::Owed::Flood& flood : owed.floods) {
    out.U64(flood.to);
    out.U64(flood.resume_from);
    for (const Duration time : {flood.grown, flood.first_sent, flood.last_sent}) out.Span(time);
  }
  out.U64(owed.round_from);
  out.Span(owed.round_began);
  owed.rate.Write(out);
}

Ledger::Owed ReadOwed(ByteReader& in) {
  Ledger::Owed owed{in.U64(), in.U64(), ReadRuns(in)};
  owed.floods.resize(in.U8());
  for (Ledger::Owed::Flood& flood : owed.floods)
    flood = {in.U64(), in.U64(), in.Span(), in.Span(), in.Span()};
  owed.round_from = in.U64();
  owed.round_began = in.Span();
  owed.rate = UsualRate::Read(in);
  return owed;
}

void WriteContest(ByteWriter& out, const Contest& contest) {
  out.U32(contest.id);
  out.Text(contest.text);
  for (const auto& [server, history] : contest.rivals) {
    out.U32(server.address.size());
    for (const auto& [keyword, value] : server.address) {
      out.Text(keyword);
      out.Text(value);
    }
    out.U64(server.began);
    out.U64(history ? history->system_id : 0);
    const std::vector<TimelineSpan> spans = history.value_or(ServerHistory{}).spans;
    out.U32(spans.size());
    for (const TimelineSpan& span : spans) {
      out.U32(span.timeline);
      out.U64(span.begin);
      out.U64(span.end);
    }
  }
}

// Reads to the end.
Contest ReadContest(ByteReader& in) {
  Contest contest{in.U32(), in.Text()};
  while (in.ok() && !in.rest().empty()) {
    Rival& rival = contest.rivals.emplace_back();
    for (uint32_t left = in.U32(); left > 0 && in.ok(); --left)
      rival.server.address.insert({in.Text(), in.Text()});
    rival.server.began = in.U64();
    ServerHistory history{in.U64()};
    for (uint32_t left = in.U32(); left > 0 && in.ok(); --left)
      history.spans.push_back({in.U32(), in.U64(), in.U64()});
    if (!history.spans.empty()) rival.history = std::move(history);
  }
  return contest;
}

}  // namespace

bool Ledger::NoteContest(const Contest& next) {
  const uint32_t before = std::exchange(contest, next).id;
  if (before == next.id) return false;
  std::erase(earlier_doubts, next.id);
  if (before != 0) earlier_doubts.push_back(before);
  if (earlier_doubts.size() > Beacon::Doubt::kMostEarlier) earlier_doubts.erase(earlier_doubts.begin());
  return true;
}

Intervals Ledger::ToSendAgain() const {
  Intervals wal;
  if (backfill) wal += *backfill;
  if (!owed.floods.empty()) wal += Interval(owed.from, owed.floods.back().to);
  return wal;
}

Bytes Ledger::Encode() const {
  Bytes bytes;
  ByteWriter out(bytes);
  out.Span(clock);
  out.U8(log.has_value());
  if (log) {
    out.U64(log->system_id);
    out.U64(log->sent);
    log->furthest.Write(out);
  }
  out.U8(copy_owed);
  out.U64(last_copy);
  out.Span(last_copy_clock);
  out.Time(last_copy_time);
  out.Text(last_break);
  out.Time(last_break_time);
  out.Time(last_fork_time);
  out.U64(run);
  left.Write(out);
  if (log) {
    log->furthest.anchor.Write(out);
    out.U64(log->furthest_run);
    out.U64(log->proof_from);
  }
  out.U64(copies.patch_since);
  WriteRuns(out, copies.passes);
  out.U8((copies.resumable ? kResumable : 0) | (copies.on_disks ? kOnDisks : 0));
  WriteRuns(out, copies.last_passes);
  out.Span(copies.needed_at);
  out.U64(copies.whole_start);
  out.U64(copies.whole_bytes);
  out.U64(copies.redo);
  out.U64(life);
  out.U64(skipped_to);
  const bool owes = owed != Owed{};
  const bool flagged = !contest.rivals.empty() || !earlier_doubts.empty() || owes;
  if (backfill || ordered_after || flagged) {
    out.U64(backfill ? backfill->lower() : 0);
    out.U64(backfill ? backfill->upper() : 0);
  }
  if (ordered_after || flagged) out.Time(ordered_after.value_or(WallTime()));
  if (flagged) {
    out.U8((ordered_after ? kOrdered : 0) | (earlier_doubts.empty() ? 0 : kEarlierDoubts) |
           (owes ? kOwed : 0));
    if (!earlier_doubts.empty()) out.U8(earlier_doubts.size());
    for (const uint32_t id : earlier_doubts) out.U32(id);
    if (owes) WriteOwed(out, owed);
    WriteContest(out, contest);
  }
  return bytes;
}

std::optional<Ledger> Ledger::Parse(ByteView bytes) {
  ByteReader in(bytes);
  const Duration clock = in.Span();
  std::optional<Log> log;
  if (in.U8() != 0) log = Log{in.U64(), in.U64(), LogPoint::Read(in)};
  Ledger ledger{clock,     log,       in.U8() != 0, in.U64(),  in.Span(),
                in.Time(), in.Text(), in.Time(),    in.Time(), in.U64()};
  ledger.left = Departure::Read(in);
  if (ledger.log && !in.rest().empty()) {
    ledger.log->furthest.anchor = Anchor::Read(in);
    ledger.log->furthest_run = in.U64();
    ledger.log->proof_from = in.U64();
  }
  if (!in.rest().empty()) ledger.copies = ReadCopies(in);
  if (!in.rest().empty()) ledger.life = in.U64();
  if (!in.rest().empty()) ledger.skipped_to = in.U64();
  if (!in.rest().empty()) ledger.backfill = Interval{in.U64(), in.U64()};
  if (ledger.backfill && ledger.backfill->upper() == 0) ledger.backfill.reset();
  if (!in.rest().empty()) ledger.ordered_after = in.Time();
  if (!in.rest().empty()) {
    const uint8_t fields = in.U8();
    if ((fields & kOrdered) == 0) ledger.ordered_after.reset();
    ledger.earlier_doubts.resize((fields & kEarlierDoubts) != 0 ? in.U8() : 0);
    for (uint32_t& id : ledger.earlier_doubts) id = in.U32();
    if ((fields & kOwed) != 0) ledger.owed = ReadOwed(in);
    ledger.contest = ReadContest(in);
  }
  return in.ok() ? std::optional(std::move(ledger)) : std::nullopt;
}

Result<Ledger> Ledger::Load(Disk& disk, const Path& data_dir) {
  const auto saved = TRY(LoadState(disk, data_dir / kLedgerName));
  return (saved ? Parse(*saved) : std::nullopt).value_or(Ledger{});
}

Result<> Ledger::Save(Disk& disk, const Path& data_dir) const {
  return SaveState(disk, data_dir / kLedgerName, Encode());
}

}  // namespace pgdiode
