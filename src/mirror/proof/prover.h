#pragma once

#include "base/lull.h"
#include "mirror/proof/disputes.h"
#include "mirror/proof/early_digests.h"
#include "mirror/proof/proof_notes.h"
#include "mirror/proof/sibling_panel.h"

namespace pgdiode {

// Proves the content of a mirror's pages by its siblings' and by the plant's base copies, and gives the
// database up if it is outvoted. docs/internals/page-checks.md has the rules. Thread-safe.
class Prover {
 public:
  // All must outlive this. No standby may have been started yet.
  Prover(const MirrorConfig& config, Lifecycle& lifecycle, EarlyDigestsSlot& early, Lull& lull);

  // Each needs a thread of its own, and returns on a stop request.
  void CompareWithSiblings(const std::stop_token& stop);
  void CompareWithCopies(const std::stop_token& stop);
  void CompareStagedDatabases(const std::stop_token& stop);

  Result<Evidence> Answer(const DigestRequest& request);
  // Fails if a page is in doubt, so that the database may not seed a sibling.
  Result<> CheckUndisputed() const;
  // The same, after it has compared all pages with every sibling that answers.
  Result<> Vouch(const std::stop_token& stop);
  // The same for one piece.
  Result<> VouchFor(const Piece& piece, SiblingPanel& panel);
  // For a damaged database, which can hold no dispute. Fails if a sibling has other bytes than `ours`.
  static Result<> CheckUncontradicted(const Piece& piece, const Evidence& ours, SiblingPanel& panel);
  // For all the pieces of one repair, so that a silent sibling is not awaited at each.
  SiblingPanel MakePanel(const std::stop_token& stop) const;

  struct Report {
    std::optional<ProofNotes::Proof> proof;
    bool undisputed = true;
    std::vector<std::string> warnings;
  };
  // Call often, with whether the database in service is known to be damaged.
  Report Tick(bool damaged);

 private:
  struct State {
    ProofNotes notes;
    Disputes disputes;
    WithheldPages saved;                 // What the notes' disputes put in doubt.
    std::optional<WallTime> kept_since;  // As in OwnPages.
    bool has_list = false;               // The disputes include all that the standby had saved as withheld.
  };
  struct Examined {
    size_t pages = 0;
    bool more = false;      // The file goes on.
    bool answered = false;  // By a sibling.
    size_t same_pages = 0;
  };
  class Pass;

  Result<> CompleteStandbysList(const Lineage& database, const WithheldPages& doubted) const;
  Result<OwnPages::Database> FollowDatabase();
  void EditNotes(const Lineage& database, const std::function<void(ProofNotes&)>& edit);
  Result<> WithholdDoubted();
  Result<> QuestionCopiesOf(const Piece& piece);
  void NoteProof(const Lineage& database, bool by_plant, uint64_t pages);
  Result<Examined> Examine(const Piece& piece, SiblingPanel& panel, SiblingPanel::Whom whom);
  Result<> Hear(const Piece& piece, SiblingPanel& panel, SiblingPanel::Whom whom, Witnesses heard = {});
  Result<> CompareBeforeOpening(const OwnPages::Database& database, SiblingPanel& panel,
                                const std::stop_token& stop);
  Result<> CompareStaged(const std::stop_token& stop) const;
  RunId NewestCopy(const OwnPages::Database& database, bool or_patch) const;
  bool HasWholeCopy(const OwnPages::Database& database) const;
  Result<> CompareWith(RunId copy, const OwnPages::Database& database, SiblingPanel& panel,
                       std::optional<EarlyDigests> early, const std::stop_token& stop);

  const MirrorConfig& config_;
  Lifecycle& lifecycle_;
  const MirrorContext& context_;
  EarlyDigestsSlot& early_;
  Lull& lull_;
  const OwnPages own_;
  std::atomic<bool> damaged_ = false;
  std::atomic<bool> pass_late_ = false;
  std::atomic<Instant> save_again_at_ = Instant::max();  // While the notes on the disk are out of date.
  Guarded<std::set<Piece>> yielded_;  // Where this process has given up a database for being outvoted.
  std::mutex withholding_;            // Taken before `saving_`.
  std::mutex saving_;                 // Taken before `state_`.
  mutable Guarded<State> state_;
  Lineage compared_early_;           // Only for CompareWithCopies().
  std::vector<std::string> logged_;  // Only for Tick().
};

}  // namespace pgdiode
