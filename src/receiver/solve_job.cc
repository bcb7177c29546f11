#include "receiver/solve_job.h"

#include "codec/coding/raptorq.h"
#include "codec/coding/reed_solomon.h"

namespace pgdiode {
namespace {

Result<bool> Decode(const SolveJob& job, const Intervals& holes, MutableBytes symbols) {
  const size_t size = job.range.symbol_size;
  Bytes bytes(job.repair.size() * size);
  std::vector<RepairSymbol> repair;
  for (const SolveJob::Repair& stored : job.repair) {
    const MutableBytes symbol = MutableBytes(bytes).subspan(repair.size() * size, size);
    TRY(job.scratch->Read(stored.offset, symbol));
    repair.push_back({stored.id, symbol});
  }
  const auto decode = job.code == PacketType::kFragment ? ReedSolomonDecode : RaptorQDecode;
  return decode(symbols, size, MissingSymbols(holes, job.range.first), repair);
}

}  // namespace

Result<SolveJob::Outcome> SolveJob::Run(Spool& spool, const KeepFrame& keep) const {
  auto read = spool.ReadBlock(range);
  if (!read && read.error().code == Spool::kBadRange) return Outcome::kBadFrames;
  Spool::Block block = TRY(std::move(read));
  const Intervals holes = Intervals(Interval(range.first, range.end())) - block.held - loose;
  if (!holes.empty() && !TRY(Decode(*this, holes, block.symbols))) return Outcome::kNeedsMore;
  return TRY(StoreFrames(range, block.symbols, block.held, keep)) ? Outcome::kRebuilt : Outcome::kBadFrames;
}

std::vector<uint32_t> MissingSymbols(const Intervals& holes, uint32_t first) {
  std::vector<uint32_t> missing;
  for (const Interval& hole : holes) {
    for (uint64_t symbol = hole.lower(); symbol < hole.upper(); ++symbol) missing.push_back(symbol - first);
  }
  return missing;
}

Result<bool> StoreFrames(const SymbolRange& range, ByteView symbols, const Intervals& held,
                         const KeepFrame& keep) {
  bool all = true;
  for (uint32_t at = ReachFrom(held, range.first); at < range.end();) {
    const auto frame =
        FrameAt(range.Part(at, range.end()), symbols.subspan(size_t{at - range.first} * range.symbol_size));
    const auto verdict = frame ? TRY(keep(*frame)) : Verifier::Verdict::kForged;
    // Sound frames may follow those of a revoked key.
    if (verdict != Verifier::Verdict::kGood && verdict != Verifier::Verdict::kRevoked) return false;
    all &= verdict == Verifier::Verdict::kGood;
    at = ReachFrom(held, frame->header().place.end());
  }
  return all;
}

}  // namespace pgdiode
