#include "primary/find_primary.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace pgdiode {
namespace {

// An address may turn to another server and leave the stream alone. Proxies do, so theirs is asked at each
// review. A login costs the plant milliseconds.
Duration OwnAddressInterval(const std::vector<ServerProbe>& probes) {
  const auto forwarded = [](const ServerProbe& probe) { return probe.answer && probe.answer->forwarded; };
  return std::ranges::any_of(probes, forwarded) ? PrimaryFinder::kReviewInterval / 4 : 10s;
}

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

// Beacons have little room, so the names come early.
Error Undecided(const std::vector<Contender>& contenders, const std::vector<ServerProbe>& probes) {
  std::vector<std::string> names;
  for (const Contender& each : contenders) {
    const std::string timeline =
        each.history ? std::to_string(each.history->spans.back().timeline) : "unknown";
    names.push_back(fmt::format("{} (timeline {}{})", Name(each.server.address), timeline,
                                Answers(each.server, probes) ? "" : ", no answer"));
  }
  return {fmt::format("the plant may be {}", fmt::join(names, " or ")),
          "more than one server has taken writes. Stop the one that is not the plant, or take it out of "
          "primary.conninfo and reload"};
}

class RealServers final : public ListedServers {
 public:
  explicit RealServers(std::string conninfo) : conninfo_(std::move(conninfo)) {}

  Instant now() const override { return Now(); }
  Result<std::vector<ServerAddress>> List(const std::stop_token& stop) override {
    return ListAddresses(conninfo_, stop);
  }
  std::vector<ServerProbe> Probe(const std::vector<ServerAddress>& addresses,
                                 const std::function<bool(const Sighting&)>& suffices,
                                 const std::stop_token& stop) override {
    return ProbeServers(conninfo_, addresses, suffices, stop);
  }
  Result<ServerHistory> History(const ServerAddress& address, const std::stop_token& stop) override {
    return ReadHistory(conninfo_, address, stop);
  }
  Result<bool> StoppedAt(const ServerAddress& address, Lsn lsn, const std::stop_token& stop) override {
    return pgdiode::StoppedAt(conninfo_, address, lsn, stop);
  }
  bool MayCommit(const ServerLife& server, const std::stop_token& stop) override {
    return pgdiode::MayCommit(conninfo_, server, stop);
  }

 private:
  const std::string conninfo_;
};

}  // namespace

PrimaryFinder::PrimaryFinder(std::string conninfo)
    : PrimaryFinder(std::make_shared<RealServers>(std::move(conninfo))) {}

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
        .server = server,
        .flushed = probe.answer->flushed,
        .stopped_at =
            [=, this](Lsn lsn) { return servers_->StoppedAt(server.address, lsn, stop).value_or(false); },
        .may_commit = [=, this] { return servers_->MayCommit(server, stop); }};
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

// The rivals that do not answer, but still count. The oldest may be the plant, going on out of our reach
// beside a drill. So its time runs only while its machine says that it is down.
std::vector<Contender> PrimaryFinder::Absent(const std::vector<ServerProbe>& probes) {
  std::vector<Contender> absent;
  for (auto& [life, rival] : rivals_) {
    const Contender& known = rival.contender;
    const auto probe = std::ranges::find_if(
        probes, [&](const ServerProbe& each) { return LeadsTo(each.address, known.server); });
    const bool listed = probe != probes.end();
    if (Answers(known.server, probes) || (listed && probe->answer && probe->answer->writable)) continue;
    const bool oldest = std::ranges::none_of(
        rivals_, [&](const auto& other) { return other.second.contender.IsOlderThan(known); });
    if (oldest && listed && !probe->answer && !probe->Refused())
      rival.counts_until = servers_->now() + kRestartTime;
    if (servers_->now() < rival.counts_until) absent.push_back(known);
  }
  return absent;
}

void PrimaryFinder::Remember(const std::vector<Contender>& left, const std::vector<ServerProbe>& probes) {
  const std::map<uint64_t, Rival> before = std::exchange(rivals_, {});
  if (left.size() == 1 && Answers(left[0].server, probes)) return;
  for (const Contender& each : left) {
    // More may be shipped from it before it is missed.
    rivals_[each.server.began] = Answers(each.server, probes) ? Rival{{each.server, each.history, UINT64_MAX},
                                                                      servers_->now() + kRestartTime}
                                                              : before.at(each.server.began);
  }
}

Result<ServerLife> PrimaryFinder::Choose(const std::vector<ServerProbe>& probes, const Shipped& shipped,
                                         const std::stop_token& stop) {
  std::vector<Contender> left = Writable(probes, stop);
  std::ranges::copy(Absent(probes), std::back_inserter(left));
  for (Contender& each : left) {
    if (left.size() == 1 || each.history) continue;
    if (const auto history = HistoryOf(each.server, stop)) each.history = *history;
  }
  left = DropDeposed(std::move(left), shipped);
  if (stop.stop_requested()) return Stopped();
  Remember(left, probes);
  if (std::ranges::none_of(probes,
                           [](const ServerProbe& each) { return each.answer && each.answer->writable; }))
    return Fail(NoneIsWritable(probes));

  const Error undecided = Undecided(left, probes);
  doubt_ = left.size() > 1 ? std::optional(undecided) : std::nullopt;
  // If only one continues the log, its WAL commits the mirrors to nothing new, and its slot must not
  // overflow.
  if (doubt_) std::erase_if(left, [&](const Contender& each) { return each.history && !each.Has(shipped); });
  if (left.size() != 1 || !Answers(left[0].server, probes)) return Fail(undecided);
  return left[0].server;
}

// A restored plant may be on an older timeline. But so is a deposed primary, while the plant restarts.
Result<> PrimaryFinder::CheckGoingBack(const ServerLife& server, const std::vector<ServerProbe>& probes,
                                       const Shipped& shipped, const std::stop_token& stop) {
  if (shipped.lsn == 0 || probes.size() == 1 || server.address == chosen_.address ||
      going_back_ == GoingBack::kAllowed)
    return {};
  const ServerHistory history = TRY(HistoryOf(server, stop));
  const bool older = shipped.IsNewerThan(history);
  // A sender that has just started does not know whether a silent server took writes beside a drill.
  if (!older && (chosen_.began != 0 || shipped.LiesOn(history))) return {};
  for (const ServerProbe& probe : probes) {
    const auto& [address, answer] = probe;
    if (older ? answer && answer->writable : answer || probe.Refused()) continue;
    // A cluster manager starts a primary as a standby at first.
    if (answer && !shipped.LiesOn(TRY(servers_->History(address, stop)))) continue;
    GoingBack not_asked = GoingBack::kNotAsked;
    going_back_.compare_exchange_strong(not_asked, GoingBack::kRefused);
    if (!older) {
      return Fail(fmt::format("waiting for {}, since {} lacks WAL that was shipped", Name(address),
                              Name(server.address)),
                  "if the plant has failed over there, run `pgdiode resend --copy`");
    }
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
  const std::vector<ServerProbe> probes = servers_->Probe(TRY(servers_->List(stop)), runs_on, stop);
  const ServerLife server = TRY(Choose(probes, shipped, stop));
  TRY(CheckGoingBack(server, probes, shipped, stop));
  going_back_ = GoingBack::kNotAsked;
  own_address_due_ = servers_->now() + OwnAddressInterval(probes);
  return chosen_ = server;
}

Result<> PrimaryFinder::Review(const Shipped& shipped, const std::stop_token& stop) {
  const auto is_other = [&](const Sighting& seen) {
    return seen.writable && seen.server.began != chosen_.began;
  };
  const auto is_rival = [&](const ServerProbe& probe) {
    if (!probe.answer || !is_other(*probe.answer)) return false;
    const Result<ServerHistory> history = HistoryOf(probe.answer->server, stop);
    return !history || !shipped.IsNewerThan(*history);
  };
  std::vector<ServerAddress> own;
  std::vector<ServerAddress> others;
  for (const ServerAddress& address : TRY(servers_->List(stop)))
    (LeadsTo(address, chosen_) ? own : others).push_back(address);
  std::vector<ServerProbe> probes = servers_->Probe(others, is_other, stop);
  const auto contested = [&] { return !rivals_.empty() || std::ranges::any_of(probes, is_rival); };
  if (servers_->now() >= own_address_due_ || contested()) {
    std::ranges::copy(servers_->Probe(own, is_other, stop), std::inserter(probes, probes.begin()));
    own_address_due_ = servers_->now() + OwnAddressInterval(probes);
  }
  if (stop.stop_requested()) return Stopped();
  if (!contested()) {
    doubt_.reset();
    return {};
  }
  // A server that streams is not gone, even if it admits nobody.
  if (!Answers(chosen_, probes) && std::ranges::any_of(probes, [&](const ServerProbe& probe) {
        return !probe.answer && (own.empty() || LeadsTo(probe.address, chosen_));
      })) {
    std::vector<Contender> all = Writable(probes, stop);
    if (all.empty()) return {};
    all.insert(all.begin(), {chosen_});
    doubt_ = Undecided(all, probes);
    return {};
  }
  const ServerLife server = TRY(Choose(probes, shipped, stop));
  if (server.began == chosen_.began) return {};
  return Fail(fmt::format("the server at {} has taken the primary's place", Name(server.address)));
}

Result<ServerLife> FindPrimary(const std::string& conninfo, const std::stop_token& stop,
                               const Shipped& shipped) {
  PrimaryFinder finder(conninfo);
  const ServerLife server = TRY(finder.Find(shipped, stop));
  if (finder.doubt()) return Fail(*finder.doubt());
  return server;
}

}  // namespace pgdiode
