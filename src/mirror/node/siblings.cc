#include "mirror/node/siblings.h"

#include "base/crypto/secret.h"

namespace pgdiode {
namespace {

constexpr Duration kPatience = 1s;  // Readers may be getting wrong answers meanwhile.
constexpr size_t kMaxMistakes = 16;
// A standby may have to replay all the WAL since the plant's last checkpoint.
constexpr Duration kLongestTurn = 10min;
constexpr Duration kAfterOpening = 3s;  // For a balancer to notice.

// Two that have both given way must not tie again.
void GiveWay(const std::stop_token& stop) { Sleep(static_cast<int>(RandomNumber() % 300) * 1ms, stop); }

}  // namespace

Upkeep Siblings::upkeep() const {
  const Own own = own_.Get();
  const bool away = Now() < own.away_until;
  return {away && own.away_for.empty(), away ? own.away_for : "", {own.mistakes.begin(), own.mistakes.end()}};
}

std::vector<Upkeep> Siblings::AskAll(const std::stop_token& stop) const {
  const auto ask = [&](const Endpoint& sibling, const std::stop_token& late) -> Result<Upkeep> {
    const auto channel = TRY(Channel::Connect(sibling, keys_, late));
    TRY(channel->Send(EncodeRequest(UpkeepRequest{})));
    return Upkeep::Parse(TRY(channel->Receive()));
  };
  Guarded<std::vector<Upkeep>> answers;
  Signal done;
  Threads threads;
  for (const Endpoint& sibling : siblings_) {
    threads.Start("ask-sibling", [&](const std::stop_token& late) {
      if (auto answer = ask(sibling, late))
        answers.With([&](auto& all) { all.push_back(std::move(*answer)); });
      done.Notify();
    });
  }
  const Instant deadline = Now() + kPatience;
  for (uint64_t seen = 0; seen < siblings_.size() && Now() < deadline && !stop.stop_requested();
       seen = done.count()) {
    done.Wait(seen, deadline, stop);
  }
  return answers.Get();
}

Peers::Verdict Siblings::Consult(const FileFinding& finding, const std::stop_token& stop) {
  if (last_damage()) return Verdict::kDamage;
  NoteDamage(finding);
  Verdict verdict = Verdict::kDamage;
  for (const Upkeep& sibling : AskAll(stop)) {
    if (sibling.damage == finding.what) verdict = std::max(verdict, Verdict::kBeingTried);
    if (std::ranges::count(sibling.mistakes, finding.what) > 0) verdict = Verdict::kMistake;
  }
  if (verdict == Verdict::kDamage) return verdict;
  own_.With([](Own& own) {
    own.last_damage.reset();
    own.away_until = {};
  });
  if (verdict == Verdict::kBeingTried) GiveWay(stop);
  return verdict;
}

void Siblings::NoteDamage(const FileFinding& finding) {
  own_.With([&](Own& own) {
    if (own.last_damage) return;
    own.last_damage = finding;
    own.away_for = finding.what;
    own.away_until = Instant::max();
  });
}

void Siblings::Conclude(bool came_back) {
  own_.With([&](Own& own) {
    if (own.last_damage && came_back) own.mistakes.push_back(own.last_damage->what);
    if (own.mistakes.size() > kMaxMistakes) own.mistakes.pop_front();
    own.last_damage.reset();
  });
}

bool Siblings::TakeTurn(const std::stop_token& stop) {
  own_.With([](Own& own) {
    own.away_for.clear();
    own.away_until = Now() + kLongestTurn;
  });
  if (std::ranges::none_of(AskAll(stop), &Upkeep::restarting)) return true;
  own_.With([](Own& own) { own.away_until = {}; });
  GiveWay(stop);
  return false;
}

void Siblings::EndTurn() {
  own_.With([](Own& own) { own.away_until = std::min(own.away_until, Now() + kAfterOpening); });
}

}  // namespace pgdiode
