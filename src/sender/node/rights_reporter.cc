#include "sender/node/rights_reporter.h"

#include "link/wire/rights_pieces.h"
#include "primary/rights/rights_survey.h"

namespace pgdiode {
namespace {

constexpr Duration kLeastRest = 1s;
constexpr int kRestShare = 20;  // However often the catalogs change, the plant spends 5% of one core on us.
constexpr Duration kRepeatInterval = 1min;
// A reading is paid for later, up to this much rest. So a few slow ones delay no report. One that is overdue
// would have mirrors take each change of a membership for a revocation.
constexpr Duration kCredit = 2min;
// A sender that has been this far behind the plant for so long does not learn from the WAL what has changed.
constexpr Lsn kUnreadWal = 1 << 20;
constexpr Duration kUnreadFor = 1s;
constexpr Duration kRecapInterval = 2s;
constexpr size_t kEntriesInReport = 4096;
constexpr Duration kBeforeTrouble = 10s;
constexpr Securable kFirst{.kind = {}};

void Add(ChangedRelations& changed, const ChangedRelations& more) {
  for (const auto& [database, relations] : more) AddRelations(changed[database], relations);
}

// Afterwards `from` is where to go on, if anywhere.
RightsReport NextPart(const RightsReport& report, std::optional<Securable>& from) {
  RightsReport part;
  auto next = report.lower_bound(*from);
  while (next != report.end() && part.size() < kEntriesInReport) part.insert(part.end(), *next++);
  from = next == report.end() ? std::nullopt : std::optional(next->first);
  return part;
}

// Of an express report. A run can outlast its reporter, but not the process.
std::atomic<uint32_t> last_number = 0;

class RightsReporter {
 public:
  RightsReporter(Sender& sender, const PrimaryConfig& config, const std::stop_token& stop)
      : sender_(sender),
        board_(sender.yard().board),
        survey_(config.conninfo, config.server, stop),
        express_(sender.budget(), sender.transmitter().limits().symbol_size) {}

  // Returns whether anything is under way.
  bool Tick() {
    const bool ready = board_.With([&](Board& board) {
      board.major_version = survey_.major_version();
      Add(changed_, std::exchange(board.changed_databases, {}));
      std::ranges::move(std::exchange(board.latest_commits, {}), std::back_inserter(commits_));
      while (commits_.size() > Board::kMostCommits) commits_.pop_front();
      // A new run may follow a gap, or lose the last frames of the old one.
      if (std::exchange(run_, board.log_run) != board.log_run) repeat_at_ = {};
      if (!board.plant || board.plant->flushed <= board.plant->cut.lsn + kUnreadWal) abreast_at_ = Now();
      return board.plant.has_value();
    });
    if (!ready) {
      sound_at_ = Now();
      return true;
    }
    if (Now() >= rest_until_ && (!changed_.empty() || !again_.empty() || survey_.due() || Stale() || Blind()))
      Read();
    FeedLog();
    Recap();
    sender_.transmitter().SendExpress(express_.TakeDue(Now()));
    return !changed_.empty() || !again_.empty() || !unlogged_.empty() || !unsent_.empty() ||
           !express_.empty() || repeat_from_ || survey_.due() || Now() > abreast_at_ + kRightsTick;
  }

 private:
  bool Stale() const { return Now() >= repeat_at_; }
  bool Blind() const { return Now() > abreast_at_ + kUnreadFor; }

  void Read() {
    const Instant began = Now();
    const bool everything = Stale();
    ChangedRelations wanted = changed_;
    Add(wanted, again_);
    if (everything || (Blind() && began >= whole_paid_at_)) wanted[kAnyDatabase] = {kAnyRelation};
    Result<RightsReport> news = survey_.Read(wanted);
    // The routine reading of everything puts off only the next of its kind.
    const Duration rest = news ? kRestShare * survey_.cost() : Duration();
    rest_until_ = began + kLeastRest;
    if (!everything && news) {
      Instant& paid_at = survey_.read_whole() ? whole_paid_at_ : parts_paid_at_;
      paid_at = std::max(paid_at, began) + rest;
      rest_until_ = std::max(rest_until_, paid_at - kCredit);
    }
    if (news) sound_at_ = Now();
    sender_.troubles().Set("rights", news || Now() < sound_at_ + kBeforeTrouble
                                         ? ""
                                         : "cannot read the readers' rights, so a REVOKE waits for each "
                                           "mirror's replay: " +
                                               news.error().Text());
    if (!news) return;
    sender_.troubles().Set("grants", survey_.lacking_grants().value_or(Error{}).Text());
    // A commit may not have been visible yet, and no other need follow it.
    again_ = std::exchange(changed_, {});
    // A commit that waits for a synchronous standby stays invisible for any length of time.
    std::erase_if(commits_, [&](const auto& commit) { return !survey_.in_progress().contains(commit.xid); });
    for (const CommitScope& commit : commits_) AddRelations(changed_[commit.database], commit.relations);
    for (const auto& [securable, holders] : *news) unlogged_[securable] = holders;
    news->erase(kEndOfReport);  // An earlier express report may have been lost.
    SendExpress(*news);
    if (unsent_.empty()) recap_at_ = Now() + kRecapInterval;
    news->merge(unsent_);
    unsent_ = std::move(*news);
    if (!everything) return;
    repeat_at_ = Now() + std::max(kRepeatInterval, rest);
    if (!repeat_from_) repeat_from_ = kFirst;
  }

  // In a backlog, pieces may wait for hours for their frames. Meanwhile only the latest entries are kept.
  void FeedLog() {
    if (unlogged_.empty() && !repeat_from_) return;
    if (!board_.With([](const Board& board) { return board.rights_pieces.empty(); })) return;
    if (unlogged_.empty()) return SendInLog(NextPart(survey_.known(), repeat_from_));
    for (std::optional from = kFirst; from;) SendInLog(NextPart(unlogged_, from));
    unlogged_.clear();
  }

  void SendInLog(const RightsReport& report) {
    if (report.empty()) return;
    std::deque<Bytes> pieces = CutIntoPieces(report);
    board_.With([&](Board& board) { std::ranges::move(pieces, std::back_inserter(board.rights_pieces)); });
  }

  void SendExpress(const RightsReport& report) {
    for (std::optional from = kFirst; from && !report.empty();) {
      const ExpressReport part{{run_, ++last_number}, NextPart(report, from)};
      express_.Add(part.name, part.Sign(sender_.yard().signer));
    }
  }

  // A cut or a receiver's restart may have lost an express report, so each entry is repeated until the log
  // has been sent up to it.
  void Recap() {
    if (unsent_.empty() || Now() < recap_at_ || !express_.empty()) return;
    recap_at_ = Now() + kRecapInterval;
    const Transmitter::Progress progress = sender_.transmitter().progress(Lane::kLog);
    std::erase_if(
        unsent_, [&](const auto& entry) { return progress.run == run_ && entry.second.at <= progress.sent; });
    SendExpress(unsent_);
  }

  Sender& sender_;
  Guarded<Board>& board_;
  RightsSurvey survey_;
  ExpressQueue express_;
  RightsReport unlogged_;  // News that has yet to be cut into pieces for the log.
  RightsReport unsent_;    // News from beyond what the link has sent of the log.
  Instant recap_at_;
  Instant abreast_at_ = Now();  // When the sender had last read nearly all the plant's WAL.
  Instant whole_paid_at_;       // For readings of all of a database's relations.
  Instant parts_paid_at_;
  RunId run_ = 0;
  ChangedRelations changed_;
  ChangedRelations again_;
  std::deque<CommitScope> commits_;  // Those that may not be visible yet.
  Instant rest_until_;
  Instant repeat_at_;
  Instant sound_at_ = Now();
  std::optional<Securable> repeat_from_;
};

}  // namespace

Task::Step ReportRights(Sender& sender, const PrimaryConfig& config) {
  return
      [&sender, config, reporter = std::shared_ptr<RightsReporter>()](const std::stop_token& stop) mutable {
        if (!reporter) reporter = std::make_shared<RightsReporter>(sender, config, stop);
        return Task::NextPeriod(reporter->Tick() ? kRightsTick : Sender::kTick);
      };
}

}  // namespace pgdiode
