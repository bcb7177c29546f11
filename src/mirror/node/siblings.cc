#include "mirror/node/siblings.h"

#include "base/crypto/secret.h"

namespace pgdiode {
namespace {

// Readers may be getting wrong answers meanwhile. A silent sibling costs only the first, however far the
// others are. An answer takes three round trips.
constexpr Duration kPatiencePerTrip = 1s;
constexpr Duration kPatience = 3 * kPatiencePerTrip;
constexpr size_t kMaxMistakes = 16;
constexpr Duration kBetweenPolls = 250ms;
constexpr Duration kBetweenLooksForUpgrades = 5s;

// Two that have both given way must not tie again.
void GiveWay(const std::stop_token& stop) { Sleep(static_cast<int>(RandomNumber() % 300) * 1ms, stop); }

Result<Upkeep> AskUpkeep(Channel& channel) {
  TRY(channel.Send(EncodeRequest(UpkeepRequest{})));
  return Upkeep::Parse(TRY(channel.Receive()));
}

Result<Presence> AskPresence(Channel& channel) {
  TRY(channel.Send(EncodeRequest(PresenceRequest{})));
  const Result<Bytes> reply = channel.Receive();
  if (!reply && reply.error().message.ends_with(Siblings::kItself)) return Presence{Presence::kOut};
  return Presence::Parse(TRY(reply));
}

// No mirror serves this request, but only one of 0.5.1 cannot read it.
Result<bool> AskIfOld(Channel& channel) {
  TRY(channel.Send(EncodeRequest(ExpressRequest{})));
  const Result<Bytes> reply = channel.Receive();
  if (reply) return false;
  const std::string& refusal = reply.error().message;
  if (refusal.ends_with(kMalformedRequest)) return true;
  if (refusal.ends_with(Siblings::kItself) || refusal.ends_with(Siblings::kNoReceiver)) return false;
  return Fail(reply.error());
}

bool AnyIsOld(const std::vector<std::optional<bool>>& answers, bool or_is_silent) {
  return std::ranges::any_of(answers, [&](const auto& is_old) { return is_old.value_or(or_is_silent); });
}

}  // namespace

Siblings::Siblings(std::vector<Endpoint> siblings, KeyRing keys)
    : siblings_(std::move(siblings)),
      keys_(std::move(keys)),
      poller_(StartThread("restart-queue", [this](const std::stop_token& stop) { Poll(stop); })) {}

Upkeep Siblings::upkeep() const {
  const Own own = own_.Get();
  return {own.rebuilding_for, {own.mistakes.begin(), own.mistakes.end()}};
}

template <typename Answer>
std::vector<std::optional<Answer>> Siblings::AskAll(Result<Answer> (*ask)(Channel&),
                                                    const std::stop_token& stop) const {
  Guarded<std::vector<std::optional<Answer>>> answers{std::vector<std::optional<Answer>>(siblings_.size())};
  Signal done;
  Threads threads;
  for (size_t index = 0; index < siblings_.size(); ++index) {
    threads.Start("ask-sibling", [&, index](const std::stop_token& late) {
      if (const auto channel = Channel::Connect(siblings_[index], keys_, late, kPatiencePerTrip)) {
        if (auto answer = ask(**channel)) answers.With([&](auto& all) { all[index] = std::move(*answer); });
      }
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
  for (const std::optional<Upkeep>& sibling : AskAll(AskUpkeep, stop)) {
    if (!sibling) continue;
    if (sibling->damage == finding.what) verdict = std::max(verdict, Verdict::kBeingTried);
    if (std::ranges::count(sibling->mistakes, finding.what) > 0) verdict = Verdict::kMistake;
  }
  if (verdict == Verdict::kDamage) return verdict;
  own_.With([](Own& own) {
    own.last_damage.reset();
    own.rebuilding_for.clear();
  });
  if (verdict == Verdict::kBeingTried) GiveWay(stop);
  return verdict;
}

void Siblings::NoteDamage(const FileFinding& finding) {
  own_.With([&](Own& own) {
    if (own.last_damage) return;
    own.last_damage = finding;
    own.rebuilding_for = finding.what;
  });
}

void Siblings::Conclude(bool came_back) {
  own_.With([&](Own& own) {
    if (own.last_damage && came_back) own.mistakes.push_back(own.last_damage->what);
    if (own.mistakes.size() > kMaxMistakes) own.mistakes.pop_front();
    own.last_damage.reset();
  });
}

bool Siblings::OneIsOld(bool or_is_silent, const std::stop_token& stop) {
  if (!AnyIsOld(AskAll(AskIfOld, stop), or_is_silent)) return false;
  awaits_upgrades_ = true;
  announced_.Notify();
  return true;
}

void Siblings::Announce(const Announcement& announcement) {
  own_.With([&](Own& own) {
    if (announcement.presence.phase == Presence::kServing && !own.last_damage) own.rebuilding_for.clear();
    if (std::exchange(own.announcement, announcement) != announcement) announced_.Notify();
  });
}

void Siblings::Poll(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    const uint64_t seen = announced_.count();
    const Announcement own = own_.Get().announcement;
    std::optional<SiblingPoll> poll;
    if (own.polling) {
      poll = {Now(), own.claim};
      const auto answers = AskAll(AskPresence, stop);
      for (size_t index = 0; index < answers.size(); ++index)
        poll->answers.push_back({siblings_[index].Text(), answers[index]});
    }
    last_poll_.Set(std::move(poll));
    if (awaits_upgrades_ && !own.polling && !AnyIsOld(AskAll(AskIfOld, stop), /*or_is_silent=*/true))
      awaits_upgrades_ = false;
    const Duration idle = awaits_upgrades_ ? kBetweenLooksForUpgrades : 1h;
    announced_.Wait(seen, Now() + (own.polling ? kBetweenPolls : idle), stop);
  }
}

}  // namespace pgdiode
