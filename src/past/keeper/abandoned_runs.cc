#include "past/keeper/abandoned_runs.h"

#include "past/vault/coverage.h"

namespace pgdiode {
namespace {

using Commit = std::optional<vault::CommitScanner::Record>;

constexpr Lsn kShortSearch = 1 << 20, kLongestSearch = 256 << 20;

// In the unbroken WAL at the run's end, from its first whole page on.
Result<Commit> LastCommit(const RunSummary& log, const WalLayout& layout, const FetchWal& fetch) {
  const Interval held = *log.held.rbegin();
  Commit last;
  for (Lsn bytes = kShortSearch; bytes <= kLongestSearch; bytes *= 16) {
    const Lsn from = held.upper() - std::min<Lsn>(bytes, length(held));
    vault::CommitScanner scanner(layout,
                                 (from + layout.page_bytes - 1) / layout.page_bytes * layout.page_bytes);
    while (scanner.position() < held.upper()) {
      for (const Frame& frame : TRY(fetch(log.run, scanner.position(), held.upper()))) {
        const Bytes wal = TRY(frame.Open()).content;
        const auto note = [&](const vault::CommitScanner::Record& record) {
          last = record.committed ? record : last;
        };
        if (!scanner.Feed(ByteView(wal).subspan(scanner.position() - frame.header().start), note))
          return last;
      }
    }
    if (last || from == held.lower()) break;
  }
  return last;
}

Result<> Tell(const vault::Period& period, const RunSummary& log, const FetchWal& fetch, Commit& commit) {
  const auto wal = TRY(vault::PeriodWal::Open(period));
  if (!wal->total() || wal->total()->start >= log.held.rbegin()->upper()) return {};
  const vault::WalSummary& total = *wal->total();
  const WalLayout layout = TRY(vault::WalContext::LoadAny(period)).layout;
  if (layout.system_id != log.facts.system_id || TRY(wal->SharesHistory(log.run, log.held.rbegin()->upper())))
    return {};
  if (!commit) commit = TRY(LastCommit(log, layout, fetch));
  if (!commit || commit->after < total.start) return {};
  const WallTime time = *commit->committed;
  if (time < total.clocks.front().earliest || time >= total.clocks.back().latest()) return {};
  if (commit->end <= total.end) {
    const Commit own = TRY(vault::NextCommit(*wal, layout, total.start, commit->end - 1, commit->end));
    if (own && own->committed == time) return {};
  }
  return period.WriteReceipt(vault::EarlierEndName({time, time}));
}

}  // namespace

Result<> AbandonedRuns::Step(const Outlook& outlook, const FetchWal& fetch) {
  if (!outlook.heard || outlook.plants == Plants::kTwo) return {};
  std::erase_if(noted_, [&](const auto& entry) {
    return outlook.silent.empty() && !outlook.catalog.Find(entry.first);
  });
  const Instant deadline = Now() + 1s;
  for (const RunSummary& log : outlook.catalog.runs) {
    if (log.facts.is_copy || log.run == outlook.heard->beacon.run || outlook.shunned.contains(log.run) ||
        log.held.empty() || contains(noted_[log.run], *log.held.rbegin()))
      continue;
    // WAL that cannot be fetched now is no trouble of the vault's, and must not hold up the other runs.
    bool fetched = true;
    const auto fetch_or_note = [&](RunId run, Lsn from, Lsn until) {
      Result<std::vector<Frame>> frames = fetch(run, from, until);
      fetched = frames.has_value();
      return frames;
    };
    Commit commit;
    for (const vault::Period& period : TRY(vault::Period::List(store_))) {
      const Result<> told = Tell(period, log, fetch_or_note, commit);
      if (!fetched) break;
      if (!told && !IsDamage(told.error())) return Fail(told.error());
    }
    if (fetched) noted_[log.run] = log.held;
    if (Now() > deadline) break;
  }
  return {};
}

}  // namespace pgdiode
