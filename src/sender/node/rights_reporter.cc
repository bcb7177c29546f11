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

class RightsReporter {
 public:
  RightsReporter(Sender& sender, const PrimaryConfig& config, const std::stop_token& stop)
      : sender_(sender), board_(sender.yard().board), survey_(config.conninfo, config.server, stop) {}

  void Tick() {
    const bool ready = board_.With([&](Board& board) {
      changed_.merge(board.changed_databases);
      board.changed_databases.clear();
      commits_.insert(commits_.end(), board.catalog_xids.begin(), board.catalog_xids.end());
      board.catalog_xids.clear();
      while (commits_.size() > Board::kMostXids) commits_.pop_front();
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
    std::set<Oid> databases = changed_;
    databases.insert(again_.begin(), again_.end());
    if (everything) databases.insert(kAnyDatabase);
    const Result<RightsReport> news = survey_.Read(databases);
    rest_until_ = began + std::max<Duration>(kLeastRest, news ? kRestShare * survey_.cost() : 0s);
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
    std::erase_if(commits_,
                  [&](const auto& commit) { return !survey_.in_progress().contains(commit.first); });
    for (const auto& [xid, database] : commits_) changed_.insert(database);
    for (std::optional from = kFirst; from;) from = SendPart(*news, *from);
    if (!everything) return;
    repeat_at_ = Now() + kRepeatInterval;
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
  std::set<Oid> changed_;
  std::set<Oid> again_;
  std::deque<std::pair<uint32_t, Oid>> commits_;  // As Board::catalog_xids.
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
