#include "past/restore/moment.h"

#include <spdlog/spdlog.h>

#include <random>

#include "base/thread.h"
#include "past/restore/patched_source.h"
#include "past/restore/plain_directory.h"

namespace pgdiode {
namespace {

constexpr int kMostDraws = 1000;
constexpr size_t kMostFailedSnapshots = 3;  // The fault may lie in the WAL or in this machine.
constexpr Duration kLongestWait = 5s;       // A commit reaches a mirror within 3 s, and its vault 1 s later.
constexpr Duration kLongestWaitForSettings = 10s;

Result<RestorePlan> DrawMoment(Vault& vault) {
  const std::vector<VaultSpan> spans = TRY(vault.Spans());
  if (spans.empty()) return Fail("the vault holds no moment that can be restored", "see `pgdiode past`");
  std::vector<int64_t> microseconds;
  microseconds.reserve(spans.size());
  for (const VaultSpan& span : spans) microseconds.push_back((span.to - span.from) / 1us + 1);
  std::mt19937_64 random(RandomNumber());
  std::discrete_distribution<size_t> which(microseconds.begin(), microseconds.end());
  for (int draws = 1;; ++draws) {
    const size_t at = which(random);
    const WallTime time =
        spans[at].from + std::uniform_int_distribution<int64_t>(0, microseconds[at] - 1)(random) * 1us;
    const RestoreAnswer answer = TRY(vault.Find({time, spans[at].period}));
    if (const auto* plan = std::get_if<RestorePlan>(&answer)) return *plan;
    const auto& refusal = std::get<RestoreRefusal>(answer);
    const bool of_this_moment =
        refusal.reason == RestoreRefusal::kAmbiguous || refusal.reason == RestoreRefusal::kSettingsDue;
    if (!of_this_moment || draws == kMostDraws) return Fail(refusal.error);
  }
}

// The plant's clock may differ a little from ours.
bool MayBeOnItsWay(const RestoreTarget& target) {
  const WallTime* const time = std::get_if<WallTime>(&target.at);
  return time == nullptr || (*time < WallNow() + 1s && *time > WallNow() - 1min);
}

// Changes to the snapshot before, if that may cure `error`. Otherwise it fails with that.
Result<> FallBack(PinnedMoment& moment, const Error& error, const std::stop_token& stop) {
  if (error.code != kReplayFailed || moment.failed.size() == kMostFailedSnapshots || stop.stop_requested())
    return Fail(error);
  // A patch is laid over the result of a replay, which its digests have checked.
  if (moment.source && moment.plan.basis) return Fail(error);
  const RestorePlan* first = &moment.plan;
  while (first->basis) first = first->basis.get();
  moment.failed.insert(first->snapshot);
  Result<RestorePlan> earlier = moment.vault->PlanWithout(moment.plan, moment.failed);
  // Nobody has been warned of an unproven snapshot.
  if (!earlier || (moment.plan.proven && !earlier->proven)) return Fail(error);
  spdlog::warn("{}. The snapshot of {} may be at fault, so the one before it is tried", error.message,
               FormatLsn(first->snapshot.start));
  moment.plan = std::move(*earlier);
  moment.source.reset();
  return {};
}

Result<> PinFiles(PinnedMoment& moment, const PastServer::Options& options, const OnRestoreProgress& progress,
                  const std::stop_token& stop) {
  while (!moment.source) {
    auto source = PinWithFiles(*moment.vault, moment.plan, options, progress, stop);
    if (source) {
      moment.source = std::move(*source);
    } else {
      TRY(FallBack(moment, source.error(), stop));
    }
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<PastServer>> PinnedMoment::Serve(const PastServer::Options& options,
                                                        const OnRestoreProgress& progress,
                                                        const std::stop_token& stop) {
  for (;;) {
    auto server = PastServer::Restore(plan, *source, options, progress, stop);
    if (server) return server;
    TRY(FallBack(*this, server.error(), stop));
    TRY(PinFiles(*this, options, progress, stop));
  }
}

Result<> PinnedMoment::Write(const Path& out, const PastServer::Options& options,
                             const OnRestoreProgress& progress, const std::stop_token& stop) {
  for (;;) {
    const Result<> written = WritePlainDirectory(plan, *source, out, options.standby, progress, stop);
    if (written) return {};
    TRY(FallBack(*this, written.error(), stop));
    TRY(PinFiles(*this, options, progress, stop));
  }
}

Result<PinnedMoment> PinMoment(const Path& directory, const VaultKeys& keys,
                               const std::optional<RestoreTarget>& target, Trust trust,
                               const PastServer::Options& options, const OnRestoreProgress& progress,
                               const std::stop_token& stop) {
  const Instant began = Now();
  const Duration wait = target && MayBeOnItsWay(*target) ? kLongestWait : 0s;
  for (;; Sleep(250ms, {})) {
    auto vault = TRY(Vault::Open(RealDisk(), directory, keys, trust));
    const RestoreAnswer answer = target ? TRY(vault->Find(*target)) : TRY(DrawMoment(*vault));
    if (const auto* plan = std::get_if<RestorePlan>(&answer)) {
      PinnedMoment moment{.plan = *plan, .vault = std::move(vault)};
      TRY(PinFiles(moment, options, progress, stop));
      return moment;
    }
    const auto& refusal = std::get<RestoreRefusal>(answer);
    const Duration waited = Now() - began;
    if (refusal.reason == RestoreRefusal::kSettingsDue
            ? waited >= kLongestWaitForSettings
            : refusal.reason != RestoreRefusal::kTooLate || waited >= wait)
      return Fail(refusal.error);
  }
}

}  // namespace pgdiode
