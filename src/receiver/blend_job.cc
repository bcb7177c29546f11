#include "receiver/blend_job.h"

#include "codec/coding/raptorq.h"

namespace pgdiode {
namespace {

using Outcome = SolveJob::Outcome;

MutableBytes Slice(Bytes& block, const Interval& symbols, size_t symbol_size) {
  return MutableBytes(block).subspan(symbols.lower() * symbol_size, boost::icl::size(symbols) * symbol_size);
}

Result<bool> Decode(const BlendJob& job, const Intervals& holes, MutableBytes blend) {
  const size_t size = job.name.symbol_size;
  Bytes records(job.symbols * (BlendJob::kIdSize + size));
  TRY(job.scratch->Read(0, records));
  std::vector<RepairSymbol> repair;
  for (ByteReader in(records); !in.rest().empty();) {
    const RepairSymbol symbol{in.U32(), in.Raw(size)};
    if (symbol.id >= job.name.count && symbol.id <= kMaxRaptorQId) repair.push_back(symbol);  // Disks rot.
  }
  return RaptorQDecode(blend, size, MissingSymbols(holes, 0), repair);
}

Interval Moved(const Interval& symbols, uint64_t from, uint64_t to) {
  return {symbols.lower() - from + to, symbols.upper() - from + to};
}

}  // namespace

void BlendHoles::Add(const Recipe::Part& part, const Intervals& held) {
  const SymbolRange& range = part.range;
  for (const Interval& hole : Intervals(Interval(range.first, range.end())) - held) {
    const Interval place = Moved(hole, range.first, part.offset);
    clashes += places & place;
    places.add(place);
    lost.push_back({part.At(place), static_cast<uint32_t>(place.lower())});
  }
}

Result<Outcome> BlendJob::Run(Spool& spool, const KeepFrame& keep) const {
  const size_t size = name.symbol_size;
  Bytes known(name.bytes());  // The sum of what is held.
  BlendHoles holes;
  for (const Recipe::Part& part : recipe.parts) {
    auto read = spool.ReadBlock(part.range);
    if (!read && read.error().code == Spool::kBadRange) return Outcome::kBadFrames;
    Spool::Block block = TRY(std::move(read));
    for (const Interval& held : block.held) {
      XorInto(Slice(known, Moved(held, part.range.first, part.offset), size),
              Slice(block.symbols, Moved(held, part.range.first, 0), size));
    }
    holes.Add(part, block.held);
  }

  Bytes blend = known;
  if (!TRY(Decode(*this, holes.places, blend))) return Outcome::kNeedsMore;
  for (const Recipe::Part& lost : holes.lost) {
    for (const Interval& places : Intervals(lost.places()) - holes.clashes) {
      SymbolRange range = lost.At(places);
      MutableBytes bytes = Slice(blend, places, size);
      XorInto(bytes, Slice(known, places, size));
      // A clash may begin or end inside a frame, which then stays missing.
      const bool whole = places == lost.places();
      for (; !whole && range.count > 0 && !FrameAt(range, bytes); bytes = bytes.subspan(size))
        range = range.Part(range.first + 1, range.end());
      if (!TRY(StoreFrames(range, bytes, {}, keep)) && whole) return Outcome::kBadFrames;
    }
  }
  return Outcome::kRebuilt;
}

}  // namespace pgdiode
