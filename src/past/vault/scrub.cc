#include "past/vault/scrub.h"

#include "past/vault/period_wal.h"
#include "past/vault/snapshot_format.h"

namespace pgdiode::vault {
namespace {

class PeriodScrub {
 public:
  PeriodScrub(const Period& period, const ScrubOptions& options, FramesByKey& checked)
      : period_(period), options_(options), checked_(checked) {}

  Result<> Run() {
    layout_ = WalContext::LoadAny(period_).value_or(WalContext()).layout;
    const std::vector<SnapshotId> snapshots = TRY(period_.SnapshotsAndPatches());
    for (const SnapshotId& id : snapshots) TRY(Report(ReadSnapshot(id), [&] { return Exists(id); }));
    for (const SnapshotId& id : TRY(period_.MissingSnapshots()))
      options_.found(period_.Damaged(SnapshotName(id), "is missing").value(), 0);
    for (const Lsn end : TRY(period_.KeyRecords())) {
      const std::string name = KeyRecordName(end);
      const auto read = [&]() -> Result<> { return ReadFile(TRY(SealedReader::Open(period_, name))); };
      TRY(Report(read(), [&] { return period_.disk().Exists(period_.PathOf(name)); }));
    }
    TRY(ReadAllWal(snapshots));
    for (const auto& [id, use] : data_)
      TRY(Report(
          ReadData(id, use.frames), [&, user = use.last_user] { return Exists(user); }, id));
    return {};
  }

 private:
  struct DataUse {
    SnapshotId last_user;
    bool frames = false;
  };

  // Whether this scrub is to read the file's blocks.
  bool Reach(bool data, uint64_t file) const {
    const ScrubPlace place(period_.number(), data, file);
    if (place < options_.from || file % options_.shares != options_.share) return false;
    options_.reached(place);
    return true;
  }

  bool Exists(const SnapshotId& id) const { return period_.disk().Exists(period_.PathOf(SnapshotName(id))); }

  bool NeedsWalBefore(Lsn end) const {
    const std::vector<SnapshotId> snapshots =
        period_.SnapshotsAndPatches().value_or(std::vector<SnapshotId>());
    const auto needs = [&](const SnapshotId& id) { return layout_.SegmentStart(id.start) < end; };
    return std::ranges::any_of(snapshots, needs);
  }

  // Whether the file is still needed is asked only after the failure.
  Result<> Report(const Result<>& outcome, const std::function<bool()>& needed, DataId data = 0) const {
    if (stopped_) return Fail("stopping");
    if (!outcome && needed()) options_.found(outcome.error(), data);
    return {};
  }

  Result<> ReadFile(const SealedReader& file, const std::function<Result<>(ByteView)>& check = {}) {
    uint32_t offset = 0;
    return file.ForEachBlock([&](const SealedReader::Block& block) -> Result<> {
      stopped_ = !options_.pace(block.next - std::exchange(offset, block.next));
      if (stopped_) return Fail("stopping");
      return check ? check(block.content) : Result<>();
    });
  }

  Result<> CheckSignature(const Frame& frame, const std::string& name) {
    if (!options_.signatures) return {};
    ++checked_[frame.key()];
    const Verifier::Verdict verdict = keys_.Judge(frame);
    if (verdict == Verifier::Verdict::kGood) return {};
    if (verdict == Verifier::Verdict::kForged) return period_.Damaged(name, "has a forged frame");
    return Fail(fmt::format("{} has a frame that is signed by key {}, which is {}",
                            period_.PathOf(name).string(), FormatKeyId(frame.key()),
                            verdict == Verifier::Verdict::kRevoked ? "revoked" : "unknown"));
  }

  Result<> ReadSnapshot(const SnapshotId& id) {
    TRY(ReadFile(TRY(SealedReader::Open(period_, SnapshotName(id)))));
    const SnapshotSummary summary = TRY(SnapshotSummary::Load(period_, id));
    for (const auto& [data, file] : summary.data) data_[data].last_user = id;
    for (const DataId data : summary.frames) data_[data].frames = true;
    return {};
  }

  Result<> ReadData(DataId id, bool frames) {
    if (!Reach(/*data=*/true, id)) return {};
    const SealedReader file = TRY(SealedReader::Open(period_, DataName(id)));
    return ReadFile(file, [&](ByteView content) -> Result<> {
      if (!frames) return {};
      const std::optional<Frame> frame = Frame::Parse(content);
      return frame ? CheckSignature(*frame, DataName(id)) : file.Malformed();
    });
  }

  Result<> ReadContext(const ContextId& id) {
    TRY(ReadFile(TRY(SealedReader::Open(period_, ContextName(id)))));
    layout_ = TRY(WalContext::Load(period_, id)).layout;
    return {};
  }

  Result<> CheckWalBlock(const WalBlock& block, uint32_t number) {
    if (const ContextId id = block.summary.context; std::exchange(context_, id) != id)
      TRY(Report(ReadContext(id), [&] { return NeedsWalBefore(block.summary.end); }));
    for (const Frame& frame : block.frames) TRY(CheckSignature(frame, WalName(number)));
    return {};
  }

  Result<> ReadWalFile(const WalFile& file, uint32_t number) {
    if (!Reach(/*data=*/false, number)) return {};
    if (file.finished) {
      return ReadFile(file.reader, [&](ByteView content) -> Result<> {
        const std::optional<WalBlock> block = WalBlock::Parse(content);
        return block ? CheckWalBlock(*block, number) : file.reader.Malformed();
      });
    }
    for (const WalEntry& block : file.blocks) TRY(CheckWalBlock(TRY(file.Read(block)), number));
    return {};
  }

  Result<> ReadWal(uint32_t number) {
    const bool follows = std::exchange(next_wal_, number + 1) == number;
    const auto present = [&] { return period_.disk().Exists(period_.PathOf(WalName(number))); };
    const auto file = WalFile::Open(period_, number);
    if (!file) {
      wal_end_ = UINT64_MAX;
      return Report(Fail(file.error()), present);
    }
    if (!*file) {
      next_wal_ = number;
      return {};
    }
    TRY(Report(ReadWalFile(**file, number), [&] { return present() || !(*file)->finished; }));
    const WalSummary summary = (*file)->summary();
    const Lsn last_end = std::exchange(wal_end_, summary.end);
    if (follows && last_end != 0 && last_end != UINT64_MAX && last_end != summary.start)
      return Report(period_.Damaged(WalName(number), "does not continue the file before it"), present);
    if (follows) return {};
    return Report(period_.Damaged(WalName(number - 1), "is missing"),
                  [&] { return NeedsWalBefore(summary.start); });
  }

  Result<> ReadAllWal(const std::vector<SnapshotId>& snapshots) {
    const std::vector<uint32_t> receipts = TRY(period_.WalReceipts());
    for (const uint32_t volume : TRY(period_.Volumes())) {
      for (const uint32_t number : TRY(period_.WalFiles(volume))) TRY(ReadWal(number));
      const std::string catalogue = CatalogueName(volume);
      const auto read = [&]() -> Result<> { return ReadFile(TRY(SealedReader::Open(period_, catalogue))); };
      const auto present = [&] { return period_.disk().Exists(period_.PathOf(catalogue)); };
      if (present()) TRY(Report(read(), present));
    }
    if (!receipts.empty() && receipts.back() >= next_wal_) {
      return Report(period_.Damaged(WalName(next_wal_), "is missing"),
                    [&] { return NeedsWalBefore(UINT64_MAX); });
    }
    if (snapshots.empty() || snapshots.back().consistent_at <= wal_end_) return {};
    return Report(period_.Damaged(WalName(next_wal_), "is missing"),
                  [&] { return Exists(snapshots.back()); });
  }

  const Period& period_;
  const PeriodKeys keys_{period_};
  const ScrubOptions& options_;
  FramesByKey& checked_;
  bool stopped_ = false;
  std::map<DataId, DataUse> data_;
  WalLayout layout_;
  ContextId context_;
  uint32_t next_wal_ = 0;
  Lsn wal_end_ = 0;
};

}  // namespace

Result<FramesByKey> Scrub(const Store& store, const ScrubOptions& options) {
  FramesByKey checked;
  for (const Period& period : TRY(Period::ListWithBranches(store)))
    TRY(PeriodScrub(period, options, checked).Run());
  return checked;
}

}  // namespace pgdiode::vault
