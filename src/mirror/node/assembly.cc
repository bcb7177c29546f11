#include "mirror/node/assembly.h"

#include "mirror/node/transfer_thread.h"
#include "pagestore/control_file.h"
#include "pagestore/patch.h"
#include "pagestore/piece_writer.h"
#include "pagestore/take_in.h"
#include "primary/connection.h"

namespace pgdiode {
namespace {

// A restart fetches again what came in this time, and a small spool may hold little more.
constexpr Duration kSaveInterval = 500ms;
constexpr Duration kRestartpointPatience = 30min;

// The fetcher's bytes. Receivers may evict whatever has been fetched, so a stop request takes effect only
// once that has been given. `rest` is called whenever the fetcher has nothing, and before the stop.
CopySource Draining(TransferThread& thread, CopyFetcher& fetcher, const std::stop_token& stop,
                    std::function<Result<>()> rest) {
  return thread.Counting([&, rest = std::move(rest), end = UINT64_MAX]() mutable -> Result<Bytes> {
    for (;;) {
      if (stop.stop_requested()) end = std::min(end, fetcher.position());
      if (thread.bytes() < end) {
        if (auto stretch = fetcher.Take(Now() + kSaveInterval, stop)) return std::move(*stretch);
      }
      TRY(rest());
      if (thread.bytes() >= end) return Fail("stopping");
    }
  });
}

Result<> WritePieces(const Workshop& workshop, CopyFetcher& fetcher, CopyCheck& check, TransferThread& thread,
                     const std::stop_token& stop) {
  Workshop::Notes notes = TRY(workshop.Load());
  notes.summed |= notes.passes.empty();
  CopyStore store = TRY(CopyStore::Open(workshop.pgdata(), workshop.sums(), check));
  uint64_t written = 0;
  uint64_t saved = 0;
  Instant save_at = Now() + kSaveInterval;
  const auto save = [&]() -> Result<> {
    TRY(store.Sync());
    AddPasses(fetcher.PassesAfter(saved = written), notes.passes);
    save_at = Now() + kSaveInterval;
    return workshop.Save(notes);
  };
  // A later pass is on record before it writes, or an earlier one could be finished over its newer pages.
  const auto note = [&](uint64_t position) {
    const RunSummary pass = fetcher.PassesAfter(written = position).back();
    const bool unrecorded =
        pass.facts.basis.parent != 0 && std::ranges::count(notes.passes, pass.run, &RunSummary::run) == 0;
    return unrecorded || Now() >= save_at ? save() : Result<>();
  };
  // A page that is left out, and yet newer here than the first pass, is of a history that the plant has lost.
  Lsn base = fetcher.PassesAfter(0).front().facts.log_start;
  for (const RunSummary& pass : notes.passes) base = std::min(base, pass.facts.log_start);
  const auto put = [&](CopyPiece& piece, uint64_t position) -> Result<> {
    const auto is_old = [&](ByteView page) { return PageLsn(page) < base; };
    TRY(store.Put(piece, is_old));
    return note(position);
  };
  TRY(note(0));
  const CopySource source =
      Draining(thread, fetcher, stop, [&] { return saved < written ? save() : Result<>(); });
  TRY(store.Finish(TRY(ReadPieces(source, put))));
  notes.branch = fetcher.branch();
  return workshop.Save(notes);
}

// Only a restartpoint puts all of a standby's changes in its files. A clean stop does not.
Result<> FlushUpTo(Lsn since, const Patient& patient, const std::stop_token& stop) {
  if (TRY(ReadControlFile(patient.pgdata)).redo >= since) return {};
  Connection session = TRY(Connection::Open(patient.conninfo, {}, stop));
  TRY(session.Send("CHECKPOINT"));
  TRY(session.NextReply(kRestartpointPatience));
  const Lsn redo = TRY(ReadControlFile(patient.pgdata)).redo;
  if (redo >= since) return {};
  return Fail(
      Error{fmt::format("it is for files that hold all changes before {}, and these hold those before {}",
                        FormatLsn(since), FormatLsn(redo)),
            fmt::format("run `pgdiode resend --since {}` on the plant", FormatLsn(redo)), kMisfit});
}

class RealPatchCheck final : public PatchCheck {
 public:
  RealPatchCheck(const Workshop& workshop, CopyFetcher& fetcher, const Patient& patient, KnownTags& known)
      : workshop_(workshop),
        fetcher_(fetcher),
        known_(known),
        thread_([this, &workshop, patient](TransferThread& thread, const std::stop_token& stop) -> Result<> {
          TRY(FlushUpTo(fetcher_.basis().since, patient, stop));
          patch_ =
              TRY(CheckedPatch::Store(thread.Counting(fetcher_, stop), patient.pgdata, workshop.patch()));
          return {};
        }) {}

  std::optional<Result<>> outcome() const override { return thread_.outcome(); }
  uint64_t bytes() const override { return thread_.bytes(); }
  Lsn redo() const override { return std::max(patch_.redo(), fetcher_.log_start()); }
  Result<> Confirm() override {
    known_ = TRY(patch_.Confirm(fetcher_.log_start()));
    return TRY(SumsFile::Open(workshop_.sums())).Append(patch_.sums());
  }

 private:
  const Workshop& workshop_;
  CopyFetcher& fetcher_;
  KnownTags& known_;
  CheckedPatch patch_;
  TransferThread thread_;
};

}  // namespace

std::unique_ptr<Transfer> Assembly::Assemble(const Workshop& workshop, CopyFetcher& fetcher) {
  known_ = {};
  if (!check_) check_ = std::make_unique<CopyCheck>(workshop.pgdata());
  return std::make_unique<TransferThread>([&](TransferThread& thread, const std::stop_token& stop) {
    return WritePieces(workshop, fetcher, *check_, thread, stop);
  });
}

std::unique_ptr<PatchCheck> Assembly::CheckPatch(const Workshop& workshop, CopyFetcher& fetcher,
                                                 const Patient& patient) {
  check_.reset();
  return std::make_unique<RealPatchCheck>(workshop, fetcher, patient, known_);
}

std::unique_ptr<Transfer> Assembly::Finish(const Workshop& workshop, const Path& directory) {
  return std::make_unique<TransferThread>(
      [this, &workshop, directory](TransferThread& thread, const std::stop_token& stop) -> Result<> {
        const auto check = check_ ? std::move(check_)
                                  : std::make_unique<CopyCheck>(workshop.pgdata(), std::exchange(known_, {}));
        Workshop::Notes notes = TRY(workshop.Load());
        if (!notes.branch) return FailDamaged("the notes of its progress are lost");
        if (std::exchange(notes.patching, false)) {
          TRY(ApplyPatch(workshop.patch(), workshop.pgdata(), stop));
          TRY(workshop.Save(notes));
        }
        const OnBytes ignore = [](uint64_t, uint64_t) {};
        if (!WasTakenIn(workshop.pgdata()) && notes.summed) {
          const SumsFile sums = TRY(SumsFile::Open(workshop.sums()));
          TRY(TrimToListing(workshop.pgdata(), sums.found()));
          TRY(check->Prove(sums.found(), thread.Checking(), stop));
          // Without these, bits of the maps are cleared, which is safe.
          const VisiblePages visible = ReadVisiblePages(workshop.patch()).value_or(VisiblePages());
          TRY(TakeIn(workshop.pgdata(), ignore, stop, check->TakeTags(), sums.found().pieces, visible));
        } else if (!WasTakenIn(workshop.pgdata())) {
          TRY(TakeIn(workshop.pgdata(), ignore, stop));
        }
        return workshop.Deliver(*notes.branch, directory);
      });
}

}  // namespace pgdiode
