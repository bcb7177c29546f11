#include "mirror/proof/prover.h"

#include "mirror/proof/copy_comparison.h"
#include "mirror/succession.h"
#include "pagestore/control_file.h"
#include "pagestore/scrub_plan.h"

namespace pgdiode {
namespace {

constexpr Duration kIdle = 250ms;  // Also between hearings, each of which reads a MiB on every mirror.
constexpr Duration kIdleAtRest = 1s;
constexpr Duration kSiblingRest = 1s;
constexpr Duration kAnswerInBacklog = 100ms;  // So a sibling's pass reads 10 MB/s here at most.
constexpr Duration kAfterFailedCopy = 10s;
constexpr Duration kBetweenSaves = 1min;
constexpr Duration kAfterFailedSave = 1s;
// A sender's default is a copy at least every 30 days, so one that is lost or late raises no alarm.
constexpr auto kProofOverdueAfter = std::chrono::days(75);

// The pieces that a walk through all files will come to, if they keep their sizes.
class PiecesAhead {
 public:
  explicit PiecesAhead(const FileStamps& files) : file_(files.begin()), end_(files.end()) {}

  // Nothing once enough have been given beyond `current`.
  std::optional<Piece> Next(const Piece& current) {
    while (!given_.empty() && given_.front() < current) given_.pop_front();
    if (file_ == end_ || given_.size() >= kWindow) return std::nullopt;
    given_.push_back({file_->first, page_});
    page_ += kPagesPerPiece;
    if (page_ > file_->second.bytes / kPageBytes || page_ >= kPagesPerSegment) {
      ++file_;
      page_ = 0;
    }
    return given_.back();
  }

 private:
  static constexpr size_t kWindow = 256;  // With a round trip of 300 ms, that is 850 MB of pages a second.

  FileStamps::const_iterator file_;
  FileStamps::const_iterator end_;
  uint32_t page_ = 0;
  std::deque<Piece> given_;
};

}  // namespace

// One database's passes with its siblings, a piece at a time.
class Prover::Pass {
 public:
  // Every page is read for its siblings' passes too, so its own come half as often as the scrub's.
  Pass(Prover& prover, const ProofNotes& notes)
      : prover_(prover), notes_(notes), plan_(2 * prover.config_.standby.scrub_within, notes_.pass) {
    if (notes.database.inherited && !notes.pass.scrub_began) plan_.Hurry();
  }

  const Lineage& database() const { return notes_.database; }

  // Returns when to call again.
  Result<Instant> Step(SiblingPanel& panel) {
    if (plan_.IsDue(WallNow())) plan_.Tend(WallNow(), TRY(prover_.own_.ListMainForks()));
    const std::string* path = plan_.Next(Now());
    if (path == nullptr) return plan_.ready_at();
    const auto found = TRY(prover_.Examine({*path, page_}, panel, SiblingPanel::Whom::kOneStranger));
    if (!found.answered) {
      plan_.Interrupt();
      return Now() + kSiblingRest;
    }
    notes_.pass_pages += found.same_pages;
    plan_.Spend(Now(), found.pages * kPageBytes, prover_.own_.ReplayHasBacklog());
    page_ = found.more ? page_ + kPagesPerPiece : 0;
    if (!found.more) FinishFile();
    prover_.pass_late_ = plan_.late();
    return plan_.ready_at();
  }

 private:
  void FinishFile() {
    plan_.FinishFile(WallNow());
    const bool ended = notes_.pass.scrub_after.empty();
    if (ended) prover_.NoteProof(database(), /*by_plant=*/false, std::exchange(notes_.pass_pages, 0));
    if (!ended && Now() < next_save_) return;
    next_save_ = Now() + kBetweenSaves;
    prover_.EditNotes(database(), [&](ProofNotes& notes) {
      notes.pass = notes_.pass;
      notes.pass_pages = notes_.pass_pages;
    });
  }

  Prover& prover_;
  ProofNotes notes_;
  ScrubPlan plan_;
  uint32_t page_ = 0;
  Instant next_save_ = Now() + kBetweenSaves;
};

Prover::Prover(const MirrorConfig& config, Lifecycle& lifecycle, EarlyDigestsSlot& early, Lull& lull)
    : config_(config),
      lifecycle_(lifecycle),
      context_(lifecycle.context()),
      early_(early),
      lull_(lull),
      own_(lifecycle),
      state_({ProofNotes::Load(RealDisk(), config.data_dir).value_or(ProofNotes{})}) {
  const auto [database, doubted] = state_.With([](State& state) {
    state.disputes = Disputes::Parse(state.notes.disputes);
    state.saved = state.disputes.Doubted();
    return std::pair(state.notes.database, state.saved);
  });
  if (const Result<> completed = CompleteStandbysList(database, doubted); !completed)
    spdlog::warn("cannot list the pages in doubt for the standby: {}", completed.error().message);
}

// The last process may have ended before its standby had saved a doubt.
Result<> Prover::CompleteStandbysList(const Lineage& database, const WithheldPages& doubted) const {
  if (doubted.empty()) return {};
  for (const auto& [number, directory] : TRY(ListDatabases(RealDisk(), config_.data_dir))) {
    if (TurnOf(directory) != database.turn) continue;
    WithheldPages listed = TRY(LoadWithheld(PgdataOf(directory)));
    const WithheldPages unlisted = Without(doubted, listed);
    for (const auto& [path, pages] : unlisted) listed[path] += pages;
    if (!unlisted.empty()) TRY(SaveWithheld(PgdataOf(directory), listed));
  }
  return {};
}

// What was found of another database is forgotten. But only a verdict releases a page, so the disputes begin
// with all that this one's standby has saved as withheld.
Result<OwnPages::Database> Prover::FollowDatabase() {
  const OwnPages::Database database = TRY(own_.Describe());
  const Lineage& lineage = database.lineage;
  const auto follows = [&](const State& state) { return state.has_list && state.notes.database == lineage; };
  if (state_.With(follows)) return database;
  const WithheldPages listed = TRY(LoadWithheld(database.pgdata));
  state_.With([&](State& state) {
    if (follows(state)) return;
    ProofNotes& notes = state.notes;
    if (notes.database.turn == 0) notes.database.turn = lineage.turn;  // Format 3 has none.
    // A new name for the mirror changes the rest of a lineage, and no page.
    const bool same_files = notes.database.copy == lineage.copy && notes.database.turn == lineage.turn;
    Disputes disputes = same_files ? std::move(state.disputes) : Disputes();
    if (notes.database != lineage)
      state = {{database.system_id, notes.system_id == database.system_id ? notes.yielded_at : 0, lineage}};
    for (const auto& [path, pages] : Without(listed, disputes.Doubted())) disputes.Inherit(path, pages);
    for (const auto& [path, pages] : Without(listed, disputes.Doubted())) disputes.Adopt(path, pages);
    notes.disputes = disputes.Encode();
    state.saved = disputes.Doubted();
    state.disputes = std::move(disputes);
    state.has_list = true;
    save_again_at_ = Now();  // That also sets room aside, and mends a damaged copy.
  });
  return database;
}

void Prover::EditNotes(const Lineage& database, const std::function<void(ProofNotes&)>& edit) {
  const std::lock_guard one_at_a_time(saving_);
  const ProofNotes edited = state_.With([&](State& state) {
    if (state.notes.database == database) edit(state.notes);
    return state.notes;
  });
  const bool saved = context_.troubles.Note("notes of proofs", edited.Save(RealDisk(), config_.data_dir));
  save_again_at_ = saved ? Instant::max() : Now() + kAfterFailedSave;
}

Result<> Prover::WithholdDoubted() {
  const std::lock_guard one_at_a_time(withholding_);
  const Lineage database = state_.With([](const State& state) { return state.notes.database; });
  Result<> told = own_.Withhold(database, [&](const WithheldPages& withheld) {
    return state_.With([&](State& state) {
      if (state.notes.database != database) return withheld;
      // The standby adds the copies that replay makes.
      for (const auto& [path, pages] : Without(withheld, state.saved)) state.disputes.Inherit(path, pages);
      return state.disputes.Doubted();
    });
  });
  const auto unsaved = state_.With([](State& state) {
    const WithheldPages doubted = state.disputes.Doubted();
    return std::exchange(state.saved, doubted) != doubted ? std::optional(state.disputes.Encode())
                                                          : std::nullopt;
  });
  if (unsaved) EditNotes(database, [&](ProofNotes& notes) { notes.disputes = *unsaved; });
  return told;
}

// Replay may have copied the piece into another database before it came into doubt.
Result<> Prover::QuestionCopiesOf(const Piece& piece) {
  for (const auto& [path, stamp] : TRY(own_.ListMainForks())) {
    if (MayBeCopies(path, piece.path))
      state_.With([copy = Piece{path, piece.first_page}](State& state) { state.disputes.Open(copy); });
  }
  return {};
}

void Prover::NoteProof(const Lineage& database, bool by_plant, uint64_t pages) {
  if (pages == 0 || !CheckUndisputed()) return;
  EditNotes(database, [&](ProofNotes& notes) { notes.proof = {WallNow(), by_plant, pages}; });
}

Result<Prover::Examined> Prover::Examine(const Piece& piece, SiblingPanel& panel, SiblingPanel::Whom whom) {
  const Evidence ours = TRY(own_.Read(piece));
  const size_t pages = ours.reading.pages.size();
  Examined found{.pages = pages,
                 .more = pages == kPagesPerPiece && piece.first_page + pages < kPagesPerSegment};
  Witnesses heard{.siblings = panel.Ask(piece, ours, whom)};
  Comparison all;
  for (const auto& [index, theirs] : heard.siblings) {
    found.answered |= !theirs.retracted;
    const Comparison one = Compare(ours, theirs);
    all = {all.same + one.same, all.different + one.different};
  }
  found.same_pages = boost::icl::length(all.same - all.different);
  if (!all.different.empty()) TRY(Hear(piece, panel, SiblingPanel::Whom::kAllInDispute, std::move(heard)));
  return found;
}

Result<> Prover::Hear(const Piece& piece, SiblingPanel& panel, SiblingPanel::Whom whom, Witnesses heard) {
  const OwnPages::Database database = TRY(FollowDatabase());
  const Evidence ours = TRY(own_.Read(piece));
  for (auto& [index, evidence] : panel.Ask(piece, ours, whom)) heard.siblings[index] = std::move(evidence);
  TRY(WithholdDoubted());  // If its database has moved, this hearing ends a dispute that the copy must
                           // inherit.
  bool is_news = false;
  const Verdict verdict = state_.With([&](State& state) {
    if (state.notes.database != ours.lineage) return Verdict{};
    is_news = !state.disputes.Doubts(piece);
    const Standing standing{config_.siblings.empty(), state.notes.yielded_at};
    return state.disputes.Hear(piece, ours, std::move(heard), standing, Now());
  });
  lull_.Stir();
  TRY(WithholdDoubted());
  if (is_news && !verdict.in_doubt.empty()) TRY(QuestionCopiesOf(piece));
  // A new database would skip whatever halts this one. The page stays withheld.
  if (verdict.ours_wrong.empty() || !database.follows) return {};
  // A reseed would take an older copy, and replay would make the same page again. With none it would wait,
  // and pass the next gap.
  if (config_.siblings.empty() && !HasWholeCopy(database)) return {};
  yielded_.With([&](std::set<Piece>& pieces) { pieces.insert(piece); });
  const std::string pages = FormatPages(piece, verdict.ours_wrong);
  if (config_.siblings.empty()) {
    // The plant may be the one at fault, and that must not close every mirror that has no siblings.
    spdlog::warn("the plant's copy holds other bytes in {}, so a new database is built from it", pages);
    own_.Replace();
  } else {
    TRY(own_.Condemn(ours.lineage, "two other machines agree on other bytes in " + pages));
  }
  EditNotes(ours.lineage, [&](ProofNotes& notes) { notes.yielded_at = database.tip; });
  return Fail(Error{"its database is given up", {}, kCopyOfNoUse});
}

void Prover::CompareWithSiblings(const std::stop_token& stop) {
  SiblingPanel panel(config_, kSiblingRest, stop);
  // With the same one, the pass could take each answer of a sibling that then rests, and a hearing get none.
  SiblingPanel hearings(config_, kSiblingRest, stop);
  std::optional<Pass> pass;
  Instant next_hearing;
  const auto step = [&]() -> Result<Instant> {
    if (Now() >= save_again_at_.load()) EditNotes({}, [](ProofNotes&) {});
    const OwnPages::Database database = TRY(FollowDatabase());
    TRY(WithholdDoubted());
    if (!database.readable()) return Instant::max();
    const auto due = state_.With([](const State& state) { return state.disputes.Due(Now()); });
    if (due && Now() >= next_hearing) {
      next_hearing = Now() + kIdle;
      TRY(Hear(due->piece, hearings,
               due->hearsay ? SiblingPanel::Whom::kAll : SiblingPanel::Whom::kAllInDispute));
    }
    if (config_.siblings.empty()) {
      state_.With([since = TRY(own_.KeptSince())](State& state) { state.kept_since = since; });
      return Instant::max();
    }
    if (!pass || pass->database() != database.lineage)
      pass.emplace(*this, state_.With([](const State& state) { return state.notes; }));
    return pass->Step(panel);
  };
  for (Lull::Sleeper sleeper(lull_, stop);;) {
    const Duration until_due = step().value_or(Now() + kIdle) - Now();
    const bool disputed = state_.With([](const State& state) { return !state.disputes.empty(); });
    if (!sleeper.Sleep(std::min(until_due, kIdle), std::min(until_due, disputed ? kIdle : kIdleAtRest)))
      return;
  }
}

void Prover::CompareWithCopies(const std::stop_token& stop) {
  SiblingPanel panel(config_, kSiblingRest, stop);
  std::pair<Lineage, RunId> done;
  for (Lull::Sleeper sleeper(lull_, stop); sleeper.Sleep(kIdle, kIdleAtRest);) {
    const Result<OwnPages::Database> database = FollowDatabase();
    if (database && database->awaits_comparison) {
      context_.troubles.Note("comparison", CompareBeforeOpening(*database, panel, stop));
      continue;
    }
    context_.troubles.Set("comparison", "");
    if (!database || !database->readable()) continue;
    const RunId last = state_.With([](const State& state) { return state.notes.compared_copy; });
    // A patch cannot tell a database that is younger than it which pages are wrong, so a whole copy comes
    // first.
    const bool unproven = database->lineage.inherited && last == 0 && done.first != database->lineage;
    RunId copy = unproven ? NewestCopy(*database, /*or_patch=*/false) : 0;
    if (copy == 0) copy = NewestCopy(*database, /*or_patch=*/true);
    if (copy == 0 || copy == last || done == std::pair(database->lineage, copy)) continue;
    // The plant has signed nothing that came from a sibling.
    if (copy == database->lineage.copy && !database->lineage.inherited) continue;
    const Result<> compared = CompareWith(copy, *database, panel, std::nullopt, stop);
    if (!compared && !stop.stop_requested())
      spdlog::info("its pages were not compared with base copy {}: {}", FormatRun(copy),
                   compared.error().message);
    if (compared || compared.error().code == kCopyOfNoUse) {
      done = {database->lineage, copy};
    } else {
      Sleep(kAfterFailedCopy, stop);
    }
  }
}

// The plant has signed nothing that came from a sibling.
Result<> Prover::CompareBeforeOpening(const OwnPages::Database& database, SiblingPanel& panel,
                                      const std::stop_token& stop) {
  std::optional<EarlyDigests> early = early_.Take();
  const RunId copy = NewestCopy(database, /*or_patch=*/false);
  if (copy != 0 && compared_early_ != database.lineage) {
    Result<> compared = CompareWith(copy, database, panel, std::move(early), stop);
    if (!compared && compared.error().code != kCopyOfNoUse && compared.error().code != kDamaged)
      return compared;
    compared_early_ = database.lineage;
  }
  const WithheldPages doubted = state_.With([](const State& state) { return state.disputes.Doubted(); });
  if (own_.NoteCompared(database.lineage, doubted)) compared_early_ = {};  // Or else the next round does.
  return {};
}

void Prover::CompareStagedDatabases(const std::stop_token& stop) {
  for (Lull::Sleeper sleeper(lull_, stop); sleeper.Sleep(kIdle, 1h);) {
    if (!lifecycle_.staged_awaits_comparison()) continue;
    const Result<> compared = CompareStaged(stop);
    if (stop.stop_requested()) return;
    if (!compared)
      spdlog::info("the new database will be compared again before it opens: {}", compared.error().message);
    lifecycle_.EndStagedComparison();
  }
}

// Only the database in service can have disputes. So one that differs is left to CompareBeforeOpening().
Result<> Prover::CompareStaged(const std::stop_token& stop) const {
  const OwnPages staged(lifecycle_, /*staged=*/true);
  const OwnPages::Database database = TRY(staged.Describe());
  std::optional<EarlyDigests> early = early_.Take();
  if (const RunId copy = NewestCopy(database, /*or_patch=*/false); copy != 0) {
    const CopyFindings findings = TRY(CompareWithCopy(
        context_, staged, copy, [](const Piece&) { return false; }, std::move(early), stop));
    for (const auto& [piece, plants] : findings.pieces) {
      if (const Intervals pages = Compare(TRY(staged.Read(piece)), plants).different; !pages.empty())
        return Fail("the plant's copy differs in " + FormatPages(piece, pages));
    }
  }
  return staged.NoteCompared(database.lineage, {});
}

// 0 if there is none that can be read to its end. Readers do not wait for one that is yet to arrive.
RunId Prover::NewestCopy(const OwnPages::Database& database, bool or_patch) const {
  const Outlook outlook = context_.sources.outlook(Now()).For(database.run);
  const RunSummary* newest = nullptr;
  for (const RunSummary& run : outlook.catalog.runs) {
    if (run.facts.is_copy && (or_patch || !run.facts.is_patch()) &&
        run.facts.system_id == database.system_id &&
        (!database.halted || run.facts.log_start < database.tip) &&
        (!database.awaits_comparison || (run.CompleteCopy() && run.facts.log_start < database.tip)) &&
        (newest == nullptr || run.facts.time > newest->facts.time) && !CannotRead(run.run, 0, outlook))
      newest = &run;
  }
  return newest != nullptr ? newest->run : 0;
}

// Whether the newest has arrived, and has no gap between it and this database, as one before a patch may.
bool Prover::HasWholeCopy(const OwnPages::Database& database) const {
  const Outlook outlook = context_.sources.outlook(Now()).For(database.run);
  const RunSummary* copy = outlook.catalog.Find(NewestCopy(database, /*or_patch=*/false));
  return copy != nullptr && ProspectOf(*copy, outlook) != Prospect::kArriving &&
         (copy->run == database.lineage.copy || copy->facts.log_start >= database.lineage.built_at);
}

Result<> Prover::CompareWith(RunId copy, const OwnPages::Database& database, SiblingPanel& panel,
                             std::optional<EarlyDigests> early, const std::stop_token& stop) {
  const auto disputed = [&](const Piece& piece) {
    return state_.With([&](const State& state) { return state.disputes.Has(piece); });
  };
  CopyFindings findings = TRY(CompareWithCopy(context_, own_, copy, disputed, std::move(early), stop));
  for (auto& [piece, plants] : findings.pieces)
    TRY(Hear(piece, panel, SiblingPanel::Whom::kAll, {.plant = std::move(plants)}));
  // Only after a restartpoint can a page that has been vacuumed be compared.
  if (!database.readable()) return {};
  // What is wrong on the plant is not saved, so a start must find it again.
  if (state_.With([](const State& state) {
        return !(state.disputes.InDoubt() + state.disputes.WrongOnPlant()).empty();
      }))
    return {};
  EditNotes(database.lineage, [&](ProofNotes& notes) { notes.compared_copy = copy; });
  NoteProof(database.lineage, /*by_plant=*/true, findings.same_pages);
  spdlog::info("{} pages are the same as in base copy {}", findings.same_pages, FormatRun(copy));
  return {};
}

Result<Evidence> Prover::Answer(const DigestRequest& request) {
  const Piece piece{request.path, request.first_page};
  if (damaged_ || !TRY(own_.Describe()).readable()) {
    // Damage in another place does not show that it was wrong in this one. Its successor retracts too, since
    // a rebuild can be over between two of a sibling's questions.
    if (yielded_.Get().contains(piece)) return Evidence{.retracted = true};
    return Fail("it has no database that can be compared");
  }
  if (!request.disputed && own_.ReplayHasBacklog()) Sleep(kAnswerInBacklog, {});
  Evidence evidence = TRY(own_.Read(piece));
  evidence.mirror = config_.name;
  if (request.disputed) {
    state_.With([&](State& state) { state.disputes.Open(piece); });
    lull_.Stir();
  }
  return evidence;
}

Result<> Prover::CheckUndisputed() const {
  const std::string pages = state_.With([](const State& state) { return state.disputes.InDoubt(); });
  if (pages.empty()) return {};
  return Fail(fmt::format("another machine holds other bytes in {}, and nothing shows yet which is right. "
                          "Meanwhile queries that need them fail, and it seeds no sibling",
                          pages),
              config_.siblings.empty()
                  ? "unless a new database is being built already, run `pgdiode resend --copy` on the plant, "
                    "and then `pgdiode reseed` here"
                  : "start any sibling that is down, or run `pgdiode resend --copy` on the plant. If that "
                    "decides nothing, find the wrong rows and run `pgdiode reseed` there");
}

Result<> Prover::Vouch(const std::stop_token& stop) {
  // With no restartpoint since its own copy, the sibling replays all that this database has.
  if (!TRY(FollowDatabase()).readable()) return {};
  SiblingPanel panel(config_, 1min, stop);
  const FileStamps files = TRY(own_.ListMainForks());
  PiecesAhead ahead(files);
  for (const auto& [path, stamp] : files) {
    Examined found{.more = true};
    for (Piece piece{path}; found.more; piece.first_page += kPagesPerPiece) {
      if (stop.stop_requested()) return Fail("stopping");
      while (const std::optional<Piece> later = ahead.Next(piece)) panel.AskAhead(*later);
      found = TRY(Examine(piece, panel, SiblingPanel::Whom::kAll));
      TRY(CheckUndisputed());
      if (!found.answered) return {};
    }
  }
  return {};
}

SiblingPanel Prover::MakePanel(const std::stop_token& stop) const { return {config_, 0s, stop}; }

Result<> Prover::VouchFor(const Piece& piece, SiblingPanel& panel) {
  if (TRY(FollowDatabase()).readable()) TRY(Examine(piece, panel, SiblingPanel::Whom::kAll));
  return CheckUndisputed();
}

Result<> Prover::CheckUncontradicted(const Piece& piece, const Evidence& ours, SiblingPanel& panel) {
  for (const auto& [index, theirs] : panel.Ask(piece, ours, SiblingPanel::Whom::kAll)) {
    if (const Intervals pages = Compare(ours, theirs).different; !pages.empty())
      return Fail("another machine holds other bytes in " + FormatPages(piece, pages));
  }
  return {};
}

Prover::Report Prover::Tick(bool damaged) {
  damaged_ = damaged;
  Report report = state_.With([&](State& state) {
    // Its successor may take a while to have anything to compare.
    if (damaged) {
      state.disputes = {};
      state.notes.proof.reset();
    }
    Report told{state.notes.proof};
    if (const std::string pages = state.disputes.WrongOnPlant(); !pages.empty()) {
      told.warnings.push_back(
          fmt::format("the plant's own disk differs from its mirrors, which agree, in {}. Hint: check that "
                      "disk, and repair "
                      "those relations on the plant from a mirror's rows",
                      pages));
    }
    const std::optional<WallTime> proved = state.notes.proof ? state.notes.proof->at : state.kept_since;
    if (config_.siblings.empty() && proved && WallNow() - *proved > kProofOverdueAfter) {
      told.warnings.push_back(
          fmt::format("it has no sibling, and no base copy has been compared with its pages for over {} "
                      "days. Hint: run `pgdiode resend --copy` on "
                      "the plant, and check the sender's copy.every_hours",
                      kProofOverdueAfter.count()));
    }
    return told;
  });
  if (pass_late_) report.warnings.push_back(ScrubPlan::LateWarning("comparison with its siblings"));
  if (const Result<> undisputed = CheckUndisputed(); !undisputed) {
    report.undisputed = false;
    report.warnings.push_back(undisputed.error().Text());
  }
  for (const std::string& warning : report.warnings) {
    if (std::ranges::count(logged_, warning) == 0) spdlog::warn("{}", warning);
  }
  logged_ = report.warnings;
  return report;
}

}  // namespace pgdiode
