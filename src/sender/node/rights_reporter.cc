#include "sender/node/rights_reporter.h"

#include "link/wire/rights_pieces.h"
#include "primary/rights_survey.h"

namespace pgdiode {
namespace {

constexpr Duration kTick = 100ms;
constexpr Duration kLeastRest = 1s;
constexpr int kRestShare = 20;  // However often the catalogs change, the plant spends 5% of one core on us.
constexpr Duration kRepeatInterval = 1min;
constexpr size_t kEntriesInReport = 4096;
constexpr Duration kBeforeTrouble = 10s;
constexpr Securable kFirst{.kind = {}};

void Add(ChangedRelations& changed, const ChangedRelations& more) {
  for (const auto& [database, relations] : more) AddRelations(changed[database], relations);
}

class RightsReporter {
 public:
  RightsReporter(Sender& sender, const PrimaryConfig& config, const std::stop_token& stop)
      : sender_(sender), board_(sender.yard().board), survey_(config.conninfo, config.server, stop) {}

  void Tick() {
    const bool ready = board_.With([&](Board& board) {
      board.major_version = survey_.major_version();
      Add(changed_, std::exchange(board.changed_databases, {}));
      std::ranges::move(std::exchange(board.latest_commits, {}), std::back_inserter(commits_));
      while (commits_.size() > Board::kMostCommits) commits_.pop_front();
      // A new run may follow a gap, or lose the last frames of the old one.
      if (std::exchange(run_, board.log_run) != board.log_run) repeat_at_ = {};
      return board.plant && board.rights_pieces.empty();
    });
    if (!ready) {
      sound_at_ = Now();
    } else if (Now() >= rest_until_ && (!changed_.empty() || !again_.empty() || survey_.due() || Stale())) {
      Read();
    } else if (repeat_from_) {
      repeat_from_ = SendPart(survey_.known(), *repeat_from_);
    }
  }

 private:
  bool Stale() const { return Now() >= repeat_at_; }

  void Read() {
    const Instant began = Now();
    const bool everything = Stale();
    ChangedRelations wanted = changed_;
    Add(wanted, again_);
    if (everything) wanted[kAnyDatabase] = {kAnyRelation};
    const Result<RightsReport> news = survey_.Read(wanted);
    // The routine reading of everything puts off only the next of its kind.
    const Duration rest = news ? kRestShare * survey_.cost() : Duration();
    rest_until_ = began + (everything ? kLeastRest : std::max(kLeastRest, rest));
    if (news) sound_at_ = Now();
    sender_.troubles().Set("rights", news || Now() < sound_at_ + kBeforeTrouble
                                         ? ""
                                         : "cannot read the readers' rights, so a REVOKE waits for each "
                                           "mirror's replay: " +
                                               news.error().Text());
    if (!news) return;
    // A commit may not have been visible yet, and no other need follow it.
    again_ = std::exchange(changed_, {});
    // A commit that waits for a synchronous standby stays invisible for any length of time.
    std::erase_if(commits_, [&](const auto& commit) { return !survey_.in_progress().contains(commit.xid); });
    for (const CommitScope& commit : commits_) AddRelations(changed_[commit.database], commit.relations);
    for (std::optional from = kFirst; from;) from = SendPart(*news, *from);
    if (!everything) return;
    repeat_at_ = Now() + std::max(kRepeatInterval, rest);
    if (!repeat_from_) repeat_from_ = kFirst;
  }

  // Returns where to go on, if anywhere.
  std::optional<Securable> SendPart(const RightsReport& report, const Securable& from) {
    RightsReport part;
    auto next = report.lower_bound(from);
    while (next != report.end() && part.size() < kEntriesInReport) part.insert(part.end(), *next++);
    if (!part.empty()) Send(part);
    return next == report.end() ? std::nullopt : std::optional(next->first);
  }

  void Send(const RightsReport& report) {
    std::deque<Bytes> pieces = CutIntoPieces(report);
    board_.With([&](Board& board) { std::ranges::move(pieces, std::back_inserter(board.rights_pieces)); });
  }

  Sender& sender_;
  Guarded<Board>& board_;
  RightsSurvey survey_;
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
        reporter->Tick();
        return Task::NextPeriod(kTick);
      };
}

}  // namespace pgdiode
