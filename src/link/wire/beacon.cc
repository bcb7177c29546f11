#include "link/wire/beacon.h"

#include <random>

namespace pgdiode {
namespace {

constexpr uint8_t kVersion = 1;
constexpr std::string_view kPurpose = "pgdiode beacon";
constexpr size_t kMaxHeld = 4;

// Leaves the newest gap open, and others in turn, so that each is told of sooner or later. To leave out a
// range instead would halt a mirror that can still be repaired.
Intervals Coarsened(const Intervals& held, uint64_t turn) {
  if (held.iterative_size() <= kMaxHeld) return held;
  Intervals coarse(hull(held));
  const Intervals gaps = coarse - held;
  coarse -= *gaps.rbegin();
  for (size_t i = 0; i < kMaxHeld - 2; ++i) {
    coarse -= *std::next(gaps.begin(),
                         static_cast<ptrdiff_t>((turn * (kMaxHeld - 2) + i) % (gaps.iterative_size() - 1)));
  }
  return coarse;
}

}  // namespace

void Departure::Write(ByteWriter& out) const {
  out.U64(run);
  out.U64(lsn);
}

Departure Departure::Read(ByteReader& in) {
  return in.rest().empty() ? Departure{} : Departure{in.U64(), in.U64()};
}

Bytes Beacon::Sign(const Signer& signer) const {
  Bytes bytes;
  ByteWriter out(bytes);
  out.U8(kVersion);
  out.U64(run);
  out.U64(sequence);
  out.Time(time);
  out.Span(silence_limit);
  out.U8(plant.has_value());
  if (plant) {
    out.U64(plant->system_id);
    out.U64(plant->flushed);
    out.U64(plant->committed);
    out.Span(plant->silence);
    plant->cut.Write(out);
    WriteIntervals(out, Coarsened(plant->held, sequence));
    out.U64(plant->run_start);
    out.U64(plant->sample.after);
    out.U64(plant->sample.run);
    // A run's turn comes at regular steps, which must not always meet the same gaps.
    WriteIntervals(out, Coarsened(plant->sample.held, std::minstd_rand(sequence)() >> 8));
  }
  out.U64(copy.run);
  out.U8(copy.owed);
  for (const uint64_t number :
       {copy.first_held, copy.bytes, copy.estimated_bytes, slot_bytes, slot_limit_bytes, spool_bytes}) {
    out.U64(number);
  }
  out.Time(forked_at);
  out.U64(limits.link_bytes_per_second);
  out.U32(limits.loss_ppm);
  out.Span(limits.burst);
  out.U64(limits.spool_quota_bytes);
  out.U64(backlog_bytes);
  Bytes tail;
  ByteWriter after(tail);
  (plant ? plant->cut.anchor : Anchor{}).Write(after);
  left.Write(after);
  after.Time(clock_origin);
  after.U64(boot);
  after.U64(life());
  after.U64(shipped_run);
  after.Time(plant ? plant->clock : WallTime());
  if (plant) after.U32(plant->inventory);
  const auto fitted = [&](const std::string& text, size_t words) {
    return text.substr(
        0, kMinSymbolSize - kSignatureSize - words * sizeof(uint32_t) - bytes.size() - tail.size());
  };
  if (machine != 0 || spare_machine != 0 || doubt.id != 0 || !doubt.earlier.empty()) {
    for (const uint32_t number : {machine, spare_machine, doubt.id}) after.U32(number);
    if (doubt.id != 0) after.Text(fitted(doubt.text, 3 + doubt.earlier.size()));
    after.U32(doubt.earlier.size());
    for (const uint32_t id : doubt.earlier) after.U32(id);
  }
  out.Text(fitted(trouble, 1));
  out.Raw(tail);
  signer.Sign(kPurpose, bytes);
  return bytes;
}

std::optional<Beacon> Beacon::Parse(ByteView bytes, const Verifier& verifier) {
  if (!verifier.Verify(kPurpose, bytes)) return std::nullopt;
  ByteReader in(bytes.first(bytes.size() - kSignatureSize));
  if (in.U8() != kVersion) return std::nullopt;
  Beacon beacon{in.U64(), in.U64(), in.Time(), in.Span()};
  if (in.U8() != 0) {
    beacon.plant =
        Plant{in.U64(),           in.U64(),          in.U64(), in.Span(),
              LogPoint::Read(in), ReadIntervals(in), in.U64(), {in.U64(), in.U64(), ReadIntervals(in)}};
  }
  beacon.copy = {in.U64(), in.U8() != 0, in.U64(), in.U64(), in.U64()};
  beacon.slot_bytes = in.U64();
  beacon.slot_limit_bytes = in.U64();
  beacon.spool_bytes = in.U64();
  beacon.forked_at = in.Time();
  beacon.limits = {in.U64(), in.U32(), in.Span(), in.U64()};
  beacon.backlog_bytes = in.U64();
  beacon.trouble = in.Text();
  const Anchor anchor = Anchor::Read(in);
  if (beacon.plant) beacon.plant->cut.anchor = anchor;
  beacon.left = Departure::Read(in);
  if (!in.rest().empty()) beacon.clock_origin = in.Time();
  if (!in.rest().empty()) beacon.boot = in.U64();
  if (!in.rest().empty()) (beacon.plant ? beacon.plant->life : beacon.last_life) = in.U64();
  if (!in.rest().empty()) beacon.shipped_run = in.U64();
  const WallTime clock = in.rest().empty() ? WallTime() : in.Time();
  if (beacon.plant) beacon.plant->clock = clock;
  if (!in.rest().empty() && beacon.plant) beacon.plant->inventory = in.U32();
  if (!in.rest().empty()) {
    beacon.machine = in.U32();
    beacon.spare_machine = in.U32();
    beacon.doubt.id = in.U32();
    if (beacon.doubt.id != 0) beacon.doubt.text = in.Text();
  }
  for (uint32_t left = in.rest().empty() ? 0 : in.U32(); left > 0 && in.ok(); --left)
    beacon.doubt.earlier.push_back(in.U32());
  return in.ok() ? std::optional(std::move(beacon)) : std::nullopt;
}

}  // namespace pgdiode
