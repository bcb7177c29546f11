#include "past/vault/choice.h"

#include <fmt/format.h>

#include "base/units.h"

namespace pgdiode::vault {
namespace {

using std::chrono::milliseconds;

// They are whole milliseconds, since that is how they are printed.
void AddNearestTimes(const std::vector<Cover>& covers, WallTime time, RestoreRefusal& refusal) {
  std::set<WallTime> edges;
  for (const Cover& cover : covers) {
    for (const WallTime edge :
         {cover.span.from, cover.span.to, std::min(cover.certain_from, cover.span.to)}) {
      const WallTime rounded = std::chrono::floor<milliseconds>(edge);
      edges.insert({rounded - 1ms, rounded, rounded + 1ms});
    }
  }
  const auto good = [&](WallTime edge) { return CoversOf(covers, edge).size() == 1; };
  const auto before = std::find_if(std::make_reverse_iterator(edges.lower_bound(time)), edges.rend(), good);
  const auto after = std::find_if(edges.upper_bound(time), edges.end(), good);
  if (before != edges.rend()) refusal.before = *before;
  if (after != edges.end()) refusal.after = *after;
}

template <typename T, typename Format>
std::string NearestText(const char* noun, const std::optional<T>& before, const std::optional<T>& after,
                        Format format) {
  if (!before && !after) return "`pgdiode past` lists what can be restored";
  if (before && after)
    return fmt::format("the nearest {}s that can be restored are {} and {}", noun, format(*before),
                       format(*after));
  return fmt::format("the nearest {} that can be restored is {}", noun, format(before ? *before : *after));
}

void Explain(RestoreRefusal& refusal, const std::string& target, bool earlier, bool later,
             Distrust distrust) {
  const auto set = [&](RestoreRefusal::Reason reason, std::string_view text) {
    refusal.reason = reason;
    refusal.error.message = fmt::format("{} cannot be restored: {}", target, text);
  };
  if (distrust == Distrust::kSnapshot) {
    set(RestoreRefusal::kUnproven,
        "only a snapshot that pgdiode 0.5.0 took, which can lack committed changes, or one with a page that "
        "has since come into doubt, can serve it. "
        "`pgdiode restore --unproven` uses it all the same, and may give wrong rows");
  } else if (distrust == Distrust::kKey) {
    set(RestoreRefusal::kRevokedKey, "it needs WAL that is signed by a revoked or unknown key");
  } else if (earlier && later) {
    set(RestoreRefusal::kInGap, "it lies in a gap, for which the vault lacks WAL or a snapshot");
  } else if (earlier) {
    set(RestoreRefusal::kTooLate, "it is in the future, or has not reached the vault yet");
  } else if (later) {
    set(RestoreRefusal::kTooEarly, "it is before the oldest moment in the vault");
  } else {
    set(RestoreRefusal::kEmpty, "the vault has no snapshot with its WAL yet");
  }
}

std::string ListMeanings(const Meanings& meanings) {
  std::vector<std::string> texts;
  for (const auto& [cover, stop] : meanings)
    texts.push_back(fmt::format("{} in period {}", FormatLsn(stop.lsn), cover->span.period));
  return fmt::format("{}", fmt::join(texts, ", and "));
}

}  // namespace

std::vector<const Cover*> CoversOf(const std::vector<Cover>& covers, WallTime time) {
  std::vector<const Cover*> certain;
  std::vector<const Cover*> others;
  for (const Cover& cover : covers) {
    if (cover.span.from <= time && time <= cover.span.to)
      (time >= cover.certain_from ? certain : others).push_back(&cover);
  }
  return certain.empty() ? others : certain;
}

// Within a period, a position has one meaning.
std::vector<const Cover*> CoversOf(const std::vector<Cover>& covers, Lsn lsn) {
  std::vector<const Cover*> found;
  for (const Cover& cover : covers) {
    const bool repeats = !found.empty() && found.back()->span.period == cover.span.period;
    if (cover.span.from_lsn <= lsn && lsn <= cover.span.to_lsn && !repeats) found.push_back(&cover);
  }
  return found;
}

RestoreRefusal RefuseUncovered(const std::vector<Cover>& covers, WallTime time, Distrust distrust) {
  RestoreRefusal refusal;
  AddNearestTimes(covers, time, refusal);
  const bool earlier = std::ranges::any_of(covers, [&](const Cover& cover) { return cover.span.to < time; });
  const bool later = std::ranges::any_of(covers, [&](const Cover& cover) { return cover.span.from > time; });
  Explain(refusal, FormatTime(time), earlier, later, distrust);
  refusal.error.hint = NearestText("time", refusal.before, refusal.after, FormatTime);
  return refusal;
}

RestoreRefusal RefuseUncovered(const std::vector<Cover>& covers, Lsn lsn, Distrust distrust) {
  RestoreRefusal refusal;
  std::optional<Lsn> before;
  std::optional<Lsn> after;
  for (const Cover& cover : covers) {
    const VaultSpan& span = cover.span;
    if (span.to_lsn < lsn && span.to_lsn >= before.value_or(0)) {
      before = span.to_lsn;
      refusal.before = span.to;
    }
    if (span.from_lsn > lsn && span.from_lsn < after.value_or(UINT64_MAX)) {
      after = span.from_lsn;
      refusal.after = span.from;
    }
  }
  Explain(refusal, "position " + FormatLsn(lsn), before.has_value(), after.has_value(), distrust);
  refusal.error.hint = NearestText("position", before, after, FormatLsn);
  return refusal;
}

RestoreRefusal RefuseAmbiguous(const std::vector<Cover>& covers, WallTime time, const Meanings& meanings) {
  RestoreRefusal refusal{RestoreRefusal::kAmbiguous};
  AddNearestTimes(covers, time, refusal);
  refusal.error = {fmt::format("{} occurred twice or more by the plant's clock: at {}", FormatTime(time),
                               ListMeanings(meanings)),
                   "restore one of those positions. Otherwise, " +
                       NearestText("time", refusal.before, refusal.after, FormatTime)};
  return refusal;
}

RestoreRefusal RefuseAmbiguous(const std::vector<Cover>& /*covers*/, Lsn lsn, const Meanings& meanings) {
  return {RestoreRefusal::kAmbiguous,
          {fmt::format("position {} is in more than one history of the plant: {}", FormatLsn(lsn),
                       ListMeanings(meanings)),
           "choose one with --period, or on a hub by adding it as in \"period 2\". `pgdiode past` lists "
           "their times"}};
}

}  // namespace pgdiode::vault
