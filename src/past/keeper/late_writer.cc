#include "past/keeper/late_writer.h"

#include "past/vault/coverage.h"

namespace pgdiode {
namespace {

constexpr Duration kStep = 2s;

// Where the segment begins that has the last whole commit up to `end`, or else where the period does.
Result<Lsn> SegmentOfLastCommit(vault::PeriodWal& wal, const WalLayout& layout, Lsn end) {
  Lsn start = layout.SegmentStart(end - 1);
  for (; start > wal.total()->start; start -= layout.segment_bytes) {
    if (TRY(vault::NextCommit(wal, layout, start, start, std::min(end, start + layout.segment_bytes)))) break;
  }
  return start;
}

// Files that are missing may be put back, so no others may take their names.
Result<bool> HasAllItsFiles(const vault::Period& period, Lsn end) {
  const auto wal = TRY(vault::PeriodWal::Open(period));
  const std::vector<uint32_t> receipts = TRY(period.WalReceipts());
  const Result<> unbroken = wal->CheckUnbroken();
  if (!unbroken && unbroken.error().code != kVaultDamaged) return Fail(unbroken.error());
  return unbroken && (receipts.empty() || receipts.back() <= TRY(wal->FileHolding(end - 1)));
}

}  // namespace

Result<std::unique_ptr<vault::WalWriter>> ResumeAt(const vault::Period& period, Lsn end) {
  if (!TRY(HasAllItsFiles(period, end))) return nullptr;
  auto writer = TRY(vault::WalWriter::Resume(period, {}));
  if (writer && writer->end() != end) writer.reset();
  return writer;
}

Result<std::unique_ptr<vault::WalWriter>> BeginWithStem(const vault::Period& period, vault::PeriodWal& stem,
                                                        Lsn joint, const vault::KeeperTime& now) {
  const Lsn start = TRY(SegmentOfLastCommit(stem, TRY(stem.ContextAt(joint - 1)).layout, joint));
  vault::WalContext context = TRY(stem.ContextAt(start));
  context.served_from = UINT64_MAX;
  // The abandoned history may have had a timeline of the same number.
  std::erase_if(context.histories, [&](const auto& history) { return history.first > context.timeline; });
  auto writer = std::make_unique<vault::WalWriter>(period, context, start, vault::WalWriter::Limits());
  while (writer->end() < joint) TRY(writer->Add(*TRY(stem.FrameHolding(writer->end())), now));
  return writer;
}

Result<std::string> AddLateWal(vault::WalWriter& writer, std::vector<Frame> frames, Lsn goal,
                               const FetchWal& fetch, const vault::KeeperTime& now) {
  const Lsn from = writer.end();
  for (const Instant deadline = Now() + kStep; !frames.empty();) {
    for (const Frame& frame : frames) TRY(writer.Add(frame, now));
    frames.clear();
    if (writer.end() < goal && Now() < deadline)
      frames = fetch(writer.run(), writer.end(), goal).value_or(std::vector<Frame>());
  }
  TRY(writer.Close(now));
  return fmt::format("period {} of the vault has taken the late WAL from {} to {}", writer.period().number(),
                     FormatLsn(from), FormatLsn(writer.end()));
}

}  // namespace pgdiode
