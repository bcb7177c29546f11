#include "primary/failover/find_primary.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "primary/failover/roster.h"

namespace pgdiode {
namespace {

constexpr Duration kStragglersTime = 1s;
// A rival that cannot be shipped may be restarting, so no other is shipped in its place for this long. That
// ends no doubt.
constexpr Duration kRestartTime = 15s;
constexpr Duration kRebootTime = 1min;  // The same, if its machine answers nothing.
// A partner that has just started may be about to go to another server than we would.
constexpr Duration kPartnersTime = 5s;

tl::unexpected<Error> Stopped() { return Fail(Error{"stopped while looking for the primary", "", kStopped}); }

std::string Name(ServerAddress address) {
  const std::string& numeric = address["hostaddr"];
  return fmt::format("{} port {}", numeric.empty() ? address["host"] : numeric, address["port"]);
}

// For one that may be listed under several addresses.
bool Answers(const ServerLife& server, const std::vector<ServerProbe>& probes) {
  return std::ranges::any_of(probes, [&](const ServerProbe& probe) {
    return probe.answer && probe.answer->server.began == server.began;
  });
}

Error NoneIsWritable(const std::vector<ServerProbe>& probes) {
  Error all;
  for (const auto& [address, answer] : probes) {
    all.message += all.message.empty() ? "" : "; ";
    all.message +=
        answer ? fmt::format("PostgreSQL at {}: server is in hot standby mode", Name(answer->server.address))
               : answer.error().message;
    if (!answer) all.hint = answer.error().hint;
  }
  return all;
}

const ServerProbe* ProbeOf(const ServerLife& server, const std::vector<ServerProbe>& probes) {
  const auto found =
      std::ranges::find_if(probes, [&](const ServerProbe& each) { return LeadsTo(each.address, server); });
  return found == probes.end() ? nullptr : &*found;
}

bool IsSilent(const ServerProbe* probe) { return probe && !probe->answer && !probe->Refused(); }

bool Lists(const std::vector<Rival>& rivals, const ServerLife& server) {
  return std::ranges::any_of(rivals, [&](const Rival& rival) {
    return rival.server.began == server.began || LeadsTo(rival.server.address, server);
  });
}

// Beacons have little room, so the server that is shipped comes first.
std::string Describe(const std::vector<Contender>& contenders, const ServerLife& shipped = {}) {
  std::vector<std::string> names;
  for (const Contender& each : contenders) {
    const bool chosen = each.server == shipped;
    const std::string timeline =
        each.history ? std::to_string(each.history->spans.back().timeline) : "unknown";
    names.insert(chosen ? names.begin() : names.end(),
                 fmt::format("{} ({}timeline {}{})", Name(each.server.address), chosen ? "shipped, " : "",
                             timeline, each.answers ? "" : ", away"));
  }
  return fmt::format("the plant may be {}", fmt::join(names, " or "));
}

class RealServers final : public ListedServers {
 public:
  explicit RealServers(PrimaryConfig config) : config_(std::move(config)) {}

  Instant now() const override { return Now(); }
  Result<std::vector<ServerAddress>> List(const std::stop_token& stop) override {
    return ListAddresses(config_.conninfo, stop);
  }
  std::vector<ServerProbe> Probe(const std::vector<ServerAddress>& addresses,
                                 const std::function<bool(const Sighting&)>& suffices, Duration grace,
                                 const std::stop_token& stop) override {
    return ProbeServers(config_.conninfo, addresses, suffices, grace, stop);
  }
  Result<ServerHistory> History(const ServerAddress& address, const std::stop_token& stop) override {
    return ReadHistory(config_.conninfo, address, stop);
  }
  Result<bool> StoppedAt(const ServerAddress& address, Lsn lsn, const std::stop_token& stop) override {
    return pgdiode::StoppedAt(config_.conninfo, address, lsn, stop);
  }
  bool MayCommit(const ServerLife& server, const std::stop_token& stop) override {
    return pgdiode::MayCommit(config_.conninfo, server, stop);
  }
  bool HasSender(const ServerLife& server, const std::stop_token& stop) override {
    PrimaryConfig there = config_;
    there.server = server;
    Result<Roster> roster = Roster::Connect(there, stop);
    return roster && roster->InUse().value_or(false);
  }

 private:
  const PrimaryConfig config_;
};

}  // namespace

Error DoubtTrouble(const std::string& text) {
  return {
      text,
      "more than one server has taken writes. Make the one that is not the plant a standby again, or take "
      "it out of primary.conninfo and reload"};
}

PrimaryFinder::PrimaryFinder(const PrimaryConfig& config, Contest contest)
    : PrimaryFinder(std::make_shared<RealServers>(config), std::move(contest), !config.partner_slot.empty()) {
}

// A server that takes writes keeps its timeline until it stops.
Result<ServerHistory> PrimaryFinder::HistoryOf(const ServerLife& writable, const std::stop_token& stop) {
  auto& [life, history] = histories_[writable.address];
  if (life != writable.began) history = TRY(servers_->History(writable.address, stop));
  life = writable.began;
  return history;
}

// Without their histories.
std::vector<Contender> PrimaryFinder::Writable(const std::vector<ServerProbe>& probes,
                                               const std::stop_token& stop) {
  std::vector<Contender> found;
  for (const ServerProbe& probe : probes) {
    if (!probe.answer || !probe.answer->writable) continue;
    const ServerLife& server = probe.answer->server;
    const Contender contender{
        {server}, probe.answer->flushed, true, Lists(contest_.rivals, server), [=, this](Lsn lsn) {
          return servers_->StoppedAt(server.address, lsn, stop).value_or(false);
        }};
    const auto same =
        std::ranges::find(found, server.began, [](const Contender& each) { return each.server.began; });
    if (same == found.end()) {
      found.push_back(contender);
    } else if (server == chosen_) {
      *same = contender;
    }
  }
  return found;
}

// A rival that has stopped taking writes may have been the plant all the same. It is ruled out only once it
// is not listed, or is a standby on the timeline of a server that does take them.
void PrimaryFinder::AddAbsent(std::vector<Contender>& found, const std::vector<ServerProbe>& probes,
                              const std::stop_token& stop) {
  const auto follows = [&](const ServerAddress& standby) {
    const Result<ServerHistory> followed = servers_->History(standby, stop);
    return followed && std::ranges::any_of(found, [&](const Contender& each) {
             return each.answers && HistoryOf(each.server, stop)
                                        .map(std::bind_front(&ServerHistory::SameBranch, *followed))
                                        .value_or(false);
           });
  };
  std::vector<Rival> known = contest_.rivals;
  std::ranges::copy(suspects_, std::back_inserter(known));
  for (const Rival& rival : known) {
    const ServerProbe* probe = ProbeOf(rival.server, probes);
    if (!probe || Answers(rival.server, probes)) continue;
    if (probe->answer && (probe->answer->writable || follows(probe->address))) continue;
    found.push_back({rival, UINT64_MAX, false, true});
  }
}

// A sender that has just started does not know whether a silent server takes writes beside a drill. That
// matters if the only one that answers lacks WAL that was shipped.
void PrimaryFinder::SuspectSilentServers(const std::vector<ServerProbe>& probes, const Shipped& shipped,
                                         const std::stop_token& stop) {
  const std::vector<Contender> writable = Writable(probes, stop);
  if (chosen_.began != 0 || shipped.lsn == 0 || !contest_.rivals.empty() || writable.size() != 1) return;
  for (const ServerProbe& probe : probes) {
    if (!IsSilent(&probe)) continue;
    const Result<ServerHistory> history = HistoryOf(writable[0].server, stop);
    if (history && !shipped.LiesOn(*history) && !shipped.IsNewerThan(*history))
      contest_.rivals.push_back({{probe.address}});
  }
}

// Nobody on the corporate side can tell the sender which to ship, so it goes on with one, and an operator
// there accepts that or not. It is its partner's or the oldest that continues the log, or another once that
// has been unfit for long.
std::optional<ServerLife> PrimaryFinder::Prefer(std::vector<Contender> left,
                                                const std::vector<ServerProbe>& probes,
                                                const Shipped& shipped, const std::stop_token& stop) {
  const auto continues = [&](const Contender& each) { return !each.history || each.Has(shipped); };
  tied_ = std::ranges::count_if(left, continues) > 1;
  const Instant now = servers_->now();
  std::set<ServerAddress> fit;
  for (const Contender& each : left) {
    const ServerAddress& address = each.server.address;
    if (each.answers && (!tied_ || servers_->MayCommit(each.server, stop))) fit.insert(address);
    if (fit.contains(address) || !fit_at_.contains(address)) fit_at_[address] = now;
  }
  std::erase_if(left, [&](const Contender& each) {
    return now - fit_at_[each.server.address] >
           (IsSilent(ProbeOf(each.server, probes)) ? kRebootTime : kRestartTime);
  });
  const auto is_ours = [&](const Contender& each) { return each.server.address == chosen_.address; };
  if (has_partner_ && std::ranges::none_of(left, is_ours)) {
    for (const Contender& each : left) {
      if (fit.contains(each.server.address) && servers_->HasSender(each.server, stop)) return each.server;
    }
  }
  const bool continued = std::ranges::any_of(left, continues);
  if (continued) std::erase_if(left, std::not_fn(continues));
  if (left.empty()) return std::nullopt;
  const auto ours = std::ranges::find_if(left, is_ours);
  const bool guesses = left.size() > 1 && ours == left.end();
  if (guesses && !guessing_since_) guessing_since_ = now;
  if (guesses &&
      ((has_partner_ && now < *guessing_since_ + kPartnersTime) || !continued || shipped.lsn == 0 ||
       !std::ranges::all_of(left, [](const Contender& each) { return each.history.has_value(); })))
    return std::nullopt;
  const Contender& best =
      ours != left.end() ? *ours : *std::ranges::min_element(left, &Contender::IsOlderThan);
  return fit.contains(best.server.address) ? std::optional(best.server) : std::nullopt;
}

Result<ServerLife> PrimaryFinder::Choose(const std::vector<ServerProbe>& probes, const Shipped& shipped,
                                         const std::stop_token& stop) {
  std::vector<Contender> left = Writable(probes, stop);
  if (left.empty()) return stop.stop_requested() ? Stopped() : Fail(NoneIsWritable(probes));
  AddAbsent(left, probes, stop);
  for (Contender& each : left) {
    if (left.size() == 1 || !each.answers) continue;
    if (const auto history = HistoryOf(each.server, stop)) each.history = *history;
  }
  left = DropDeposed(std::move(left), shipped);
  if (stop.stop_requested()) return Stopped();
  suspicion_.reset();
  suspects_.clear();
  two_writable_ = std::ranges::count_if(left, &Contender::answers) > 1;
  if (left.size() == 1 && left[0].answers) {
    contest_ = {};
    fit_at_.clear();
    return left[0].server;
  }
  contest_.rivals.assign(left.begin(), left.end());
  const std::optional<ServerLife> server = Prefer(left, probes, shipped, stop);
  if (!server) return Fail(DoubtTrouble(Describe(left)));
  contest_.id = ContestId(left, *server);
  contest_.text = Describe(left, *server);
  return *server;
}

// A restored plant may be on an older timeline. But so is a deposed primary, while the plant restarts.
Result<> PrimaryFinder::CheckGoingBack(const ServerLife& server, const std::vector<ServerProbe>& probes,
                                       const Shipped& shipped, const std::stop_token& stop) {
  if (shipped.lsn == 0 || probes.size() == 1 || server.address == chosen_.address ||
      going_back_ == GoingBack::kAllowed || !shipped.IsNewerThan(TRY(HistoryOf(server, stop))))
    return {};
  for (const auto& [address, answer] : probes) {
    if (answer && answer->writable) continue;
    // A cluster manager starts a primary as a standby at first.
    if (answer && !shipped.LiesOn(TRY(servers_->History(address, stop)))) continue;
    GoingBack not_asked = GoingBack::kNotAsked;
    going_back_.compare_exchange_strong(not_asked, GoingBack::kRefused);
    const char* const besides =
        servers_->MayCommit(server, stop) ? "" : ", and its synchronous standby does not confirm new WAL";
    return Fail(fmt::format("waiting for {}, since {} has an older history than was shipped{}", Name(address),
                            Name(server.address), besides),
                "if the plant was restored there, run `pgdiode resend --copy`");
  }
  return {};
}

void PrimaryFinder::AllowGoingBack() {
  GoingBack refused = GoingBack::kRefused;
  going_back_.compare_exchange_strong(refused, GoingBack::kAllowed);
}

Result<ServerLife> PrimaryFinder::Find(const Shipped& shipped, const std::stop_token& stop) {
  // A silent host takes long to pass over. While the last choice runs on, Review() can do that.
  const auto runs_on = [&](const Sighting& seen) { return seen.server == chosen_; };
  const std::vector<ServerProbe> probes =
      servers_->Probe(TRY(servers_->List(stop)), runs_on, kStragglersTime, stop);
  suspicion_.reset();
  SuspectSilentServers(probes, shipped, stop);
  const std::vector<Rival> rivals = contest_.rivals;
  const ServerLife server = TRY(Choose(probes, shipped, stop));
  // What was shipped in doubt does not depose a rival.
  if (!Lists(rivals, server)) TRY(CheckGoingBack(server, probes, shipped, stop));
  going_back_ = GoingBack::kNotAsked;
  guessing_since_.reset();
  direct_ = std::ranges::any_of(probes, [&](const ServerProbe& probe) {
    return probe.answer && probe.answer->server == server && probe.answer->direct;
  });
  return chosen_ = server;
}

Result<> PrimaryFinder::Review(const Shipped& shipped, const std::stop_token& stop,
                               const std::function<void(Instant)>& suspect) {
  std::set<uint64_t> known = {chosen_.began};
  for (const auto& [address, read] : histories_) known.insert(read.first);
  const auto is_new = [&](const Sighting& seen) {
    return seen.writable && !known.contains(seen.server.began);
  };
  const auto is_rival = [&](const ServerProbe& probe) {
    if (!probe.answer || !probe.answer->writable || probe.answer->server.began == chosen_.began) return false;
    const Result<ServerHistory> history = HistoryOf(probe.answer->server, stop);
    return !history || !shipped.IsNewerThan(*history);
  };
  const std::vector<ServerAddress> listed = TRY(servers_->List(stop));
  std::vector<ServerAddress> asked = listed;
  if (direct_) std::erase_if(asked, [&](const ServerAddress& address) { return LeadsTo(address, chosen_); });
  std::vector<ServerProbe> probes = servers_->Probe(asked, is_new, 0s, stop);
  if (stop.stop_requested()) return Stopped();
  const bool rivalled = std::ranges::any_of(probes, is_rival);
  if (!rivalled && contest_.rivals.empty() && suspects_.empty()) return {};
  if (std::ranges::any_of(probes, [&](const ServerProbe& probe) {
        return is_rival(probe) && is_new(*probe.answer) && !Lists(contest_.rivals, probe.answer->server);
      }))
    suspect(servers_->now() - kReviewInterval);

  // Ours counts as a second primary only if it takes writes after the other was seen to.
  const auto is_ours = [&](const Sighting& seen) { return seen.server.began == chosen_.began; };
  if (rivalled || direct_) {
    std::vector<ServerAddress> own;
    std::ranges::copy_if(listed, std::back_inserter(own),
                         [&](const auto& each) { return LeadsTo(each, chosen_); });
    std::erase_if(probes, [&](const ServerProbe& probe) { return LeadsTo(probe.address, chosen_); });
    std::ranges::copy(servers_->Probe(own, is_ours, 0s, stop), std::inserter(probes, probes.begin()));
  }
  if (stop.stop_requested()) return Stopped();
  // A server that streams is not gone, even if it admits nobody.
  const ServerProbe* own = ProbeOf(chosen_, probes);
  if (!Answers(chosen_, probes) && std::ranges::any_of(probes, [&](const ServerProbe& probe) {
        return !probe.answer && (!own || LeadsTo(probe.address, chosen_));
      })) {
    for (const ServerProbe& probe : probes) {
      if (!is_rival(probe)) continue;
      const ServerLife& other = probe.answer->server;
      if (Lists(contest_.rivals, other) || Lists(suspects_, other)) continue;
      Contender seen{{other}, probe.answer->flushed, true};
      if (const auto history = HistoryOf(other, stop)) seen.history = *history;
      suspects_.push_back(seen);
      suspicion_ = DoubtTrouble(Describe({Contender{{chosen_}}, seen}));
    }
    return {};
  }
  const uint32_t before = contest_.id;
  const ServerLife server = TRY(Choose(probes, shipped, stop));
  if (server.began != chosen_.began)
    return Fail(fmt::format("the server at {} has taken the primary's place", Name(server.address)));
  // More WAL in the same run would bind the mirrors to this server, while they can still follow the other.
  if (contest_.id != 0 && contest_.id != before && tied_) return Fail(DoubtTrouble(contest_.text));
  return {};
}

Result<ServerLife> FindPrimary(const std::string& conninfo, const std::stop_token& stop,
                               const Shipped& shipped) {
  PrimaryFinder finder({.conninfo = conninfo});
  const ServerLife server = TRY(finder.Find(shipped, stop));
  if (finder.contest().id != 0) return Fail(DoubtTrouble(finder.contest().text));
  return server;
}

}  // namespace pgdiode
