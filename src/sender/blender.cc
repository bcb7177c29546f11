#include "sender/blender.h"

#include "sender/link_extras.h"

namespace pgdiode {
namespace {

constexpr Duration kYoungest = 1500ms;  // A frame's live waves are all but over.
// A shared blend can take three times as long as the outage, which may be a long weekend.
constexpr Duration kOldest = 14 * 24h;
constexpr double kAgeRatio = 1.75;
// Beside a short outage, a blend's waves and the mirror's replay take long too. So young taps are closer,
// which costs little: they read from the page cache.
constexpr Duration kFineAges = 1min;
constexpr double kFineRatio = 1.5;
// A blend is useless to a receiver that lacks its oldest part. So strand 0 stops at the first of these ages,
// and only strand 3 goes beyond the second.
constexpr Duration kYoungStrand = 5min;
constexpr Duration kOldStrand = 24h;
// A tap may run this far ahead of its age. It then gathers frames into blends worth sending, and an old tap
// rides out the echo of a checkpoint's flood in blends that would be sent anyway.
constexpr Duration kLeastLead = 500ms;
constexpr int kAgePerLead = 20;
constexpr double kAmpleSymbols = 1000;
// The strands share one blend when a tap is this late. A shared blend is harder to take apart, so a
// checkpoint's flood must not cause one. But a link that was short just now is likely to be so still.
constexpr Duration kLate = 6s;
constexpr Duration kLateAgain = 2s;
constexpr Duration kSharingMemory = 10s;
constexpr Duration kLostInFlight = 3s;  // Blends that a crash may have kept from leaving.

bool Has(const Recipe& recipe, const SymbolRange& place) {
  return std::ranges::any_of(recipe.parts, [&](const Recipe::Part& part) {
    return part.range.segment == place.segment && part.range.first < place.end() &&
           place.first < part.range.end();
  });
}

// Adds a frame's place to the recipe, unless that is full. Above offset 0, the last part is the same tap's.
bool AddPart(Recipe& recipe, const SymbolRange& place, uint32_t offset) {
  if (offset > 0) {
    SymbolRange& last = recipe.parts.back().range;
    if (last.segment == place.segment && last.end() == place.first) {
      last.count += place.count;
      return true;
    }
  }
  if (recipe.parts.size() == Recipe::MaxParts(place.symbol_size)) return false;
  recipe.parts.push_back({place, offset});
  return true;
}

}  // namespace

std::vector<Duration> Blender::TapAges() {
  std::vector<Duration> ages;
  for (Duration age = kYoungest; age < kOldest;) {
    ages.push_back(age);
    age = FromSeconds(Seconds(age) * (age < kFineAges ? kFineRatio : kAgeRatio));
  }
  return ages;
}

// A small blend's rest gathers the next one's symbols.
double Blender::UsualSymbols(double symbols_per_second) {
  const double rested = symbols_per_second * Seconds(kLongestRest);
  return std::max(rested / (1 + rested / kAmpleSymbols), symbols_per_second * Seconds(kLeastLead));
}

Blender::Blender(Spool& spool, const FrameLimits& limits, uint64_t reach, Instant now)
    : spool_(spool), limits_(limits), started_(now), sent_(SentLog(reach)) {
  for (const Duration age : TapAges()) {
    const int turn = static_cast<int>(taps_.size());
    taps_.push_back({age, age < kYoungStrand ? turn % Extras::kUsualStrands
                          : age < kOldStrand ? 2 - turn % 2
                                             : 3});
  }
}

void Blender::Add(const SentLog::Piece& piece) {
  sent_.With([&](SentLog& sent) { sent.Add(piece); });
}

void Blender::Skip(Instant now) {
  sent_.With([&](const SentLog& sent) {
    for (Tap& tap : taps_) tap.offset = std::max(tap.offset.value_or(0), sent.SentBy(now - tap.age));
  });
}

Instant Blender::due() {
  return sent_.With([&](const SentLog& sent) {
    Instant first = Instant::max();
    const uint64_t begin = sent.begin();
    const Instant begin_sent = begin < sent.end() ? sent.TimeOf(begin) : Instant();
    for (Tap& tap : taps_) {
      // Ages come from the spool's stamps, so a restart puts each tap back where it was.
      if (!tap.offset) tap.offset = sent.SentBy(started_ - tap.age - kLostInFlight);
      outrun_ |= &tap == &taps_.front() && *tap.offset < begin;
      tap.offset = std::max(*tap.offset, begin);
      if (*tap.offset < sent.end() && std::exchange(tap.timed, *tap.offset) != *tap.offset)
        tap.sent = *tap.offset == begin ? begin_sent : sent.TimeOf(*tap.offset);
      tap.due = *tap.offset < sent.end() ? tap.sent + tap.age : Instant::max();
      tap.due = std::max(tap.due, tap.rests_until);
      first = std::min(first, tap.due);
    }
    return first;
  });
}

bool Blender::Short(Instant now) { return now < sharing_until_ || due() <= now - kLateAgain; }

Duration Blender::Behind(Instant now) {
  due();
  return std::exchange(outrun_, false) ? Duration::max() : now - std::min(now, taps_.front().due);
}

int Blender::StrandOf(const Tap& tap, int strands) const {
  return strands == 2 ? static_cast<int>(&tap - taps_.data()) % 2 : std::min(tap.strand, strands - 1);
}

std::optional<Blender::Blend> Blender::Next(Instant now, int strands) {
  if (due() > now) return std::nullopt;
  std::vector<Tap*> order;
  for (Tap& tap : taps_) order.push_back(&tap);
  std::stable_sort(order.begin(), order.end(), [](const Tap* a, const Tap* b) { return a->due < b->due; });
  if (order.front()->due <= now - (now < sharing_until_ ? kLateAgain : kLate)) {
    sharing_until_ = now + kSharingMemory;
    strands = 1;
  }
  const bool shared = strands == 1;
  const int strand = StrandOf(*order.front(), strands);
  std::erase_if(order, [&](const Tap* tap) { return StrandOf(*tap, strands) != strand; });

  // The taps that are due come first, and decide the size. The others take what room that leaves.
  Blend blend;
  bool full = false;
  for (Tap* tap : order) {
    const bool due = tap->due <= now;
    const Duration lead = kLeastLead + (due && shared ? 0s : tap->age / kAgePerLead);
    const Instant newest = now - tap->age + lead;
    const uint64_t until = sent_.With([&](const SentLog& sent) { return sent.SentBy(newest); });
    if (due) {
      Pour(*tap, std::max(until, *tap->offset + 1), limits_.segment_symbols, now, blend);
      full |= *tap->offset < until;
    } else {
      Pour(*tap, until, blend.symbols.size() / limits_.symbol_size, now, blend);
    }
    tap->cursor.CloseFile();  // Its next turn may be days away.
  }
  if (blend.symbols.empty()) return std::nullopt;
  const double smallness =
      1 - static_cast<double>(blend.symbols.size()) / (kAmpleSymbols * limits_.symbol_size);
  // Segments may be small too, and a rest after each full blend would hold repair below the log.
  if (smallness > 0 && !full) {
    for (Tap* tap : order) tap->rests_until = now + FromSeconds(smallness * Seconds(kLongestRest));
  }
  return blend;
}

// Adds the tap's frames that begin before `until`, as far as they fit in `room` symbols.
void Blender::Pour(Tap& tap, uint64_t until, uint32_t room, Instant now, Blend& blend) {
  for (uint32_t filled = 0; filled < room;) {
    const Spool::Cursor before = tap.cursor;
    uint64_t after = 0;
    const auto frame = Read(tap, until, after);
    if (!frame) return;
    const SymbolRange& place = frame->header().place;
    // A frame from before a change of settings may not fit any blend, and is left to plain visits. One that
    // two taps reach at once goes in once.
    const bool fits = place.symbol_size == limits_.symbol_size && place.count <= limits_.segment_symbols;
    if (fits && !Has(blend.recipe, place)) {
      if (filled + place.count > room || !AddPart(blend.recipe, place, filled)) {
        tap.cursor = before;
        return;
      }
      const size_t at = size_t{filled} * place.symbol_size;
      blend.symbols.resize(std::max(blend.symbols.size(), at + place.bytes()));
      XorInto(MutableBytes(blend.symbols).subspan(at), frame->bytes());
      filled += place.count;
    }
    if (fits) NotePoured(tap, place, now, blend);
    tap.offset = after;
  }
}

void Blender::NotePoured(Tap& tap, const SymbolRange& place, Instant now, Blend& blend) const {
  SymbolRange& poured = tap.poured;
  if (poured.segment != place.segment) {
    if (poured.count > 0 && spool_.Index(poured.segment).Symbols().size() == poured.count)
      blend.passed.emplace_back(poured.segment, tap.poured_at);
    poured = place.Part(0, 0);
  }
  if (poured.end() == place.first) poured.count += place.count;
  tap.poured_at = now;
}

// The tap's next frame that begins before `until`, and the offset after it. The tap steps over what the spool
// has lost.
std::optional<Frame> Blender::Read(Tap& tap, uint64_t until, uint64_t& after) {
  while (*tap.offset < until) {
    const SentLog::Piece piece = sent_.With([&](const SentLog& sent) {
      tap.offset = std::max(*tap.offset, sent.begin());
      return sent.PieceAt(std::min(*tap.offset, sent.end() - 1));
    });
    const auto offset_of = [&](uint64_t position) {
      return piece.offset + (std::min(position, piece.stop) - piece.start);
    };
    const uint64_t position = piece.start + (*tap.offset - piece.offset);
    if (auto frame = spool_.Read(piece.run, position, tap.cursor).value_or(std::nullopt)) {
      after = offset_of(frame->header().end);
      return frame;
    }
    const Intervals held = spool_.Held(piece.run);
    tap.offset =
        offset_of(Holds(held, position) ? piece.stop : NextAbove(held, position).value_or(piece.stop));
  }
  return std::nullopt;
}

}  // namespace pgdiode
