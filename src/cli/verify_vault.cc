#include "cli/progress.h"
#include "cli/vault_options.h"
#include "past/vault/period_wal.h"
#include "past/vault/scrub.h"

namespace pgdiode {
namespace {

// Whether a branch leads up to the period's first byte.
Result<bool> FollowsBranch(vault::PeriodWal& wal) {
  const Lsn start = wal.total()->start;
  const RunId run = TRY(wal.BlockHolding(start)).context.run;
  for (const vault::Period& branch : TRY(vault::Period::ListBranches(wal.period().store()))) {
    if (TRY(TRY(vault::PeriodWal::Open(branch))->SharesHistory(run, start))) return true;
  }
  return false;
}

// What the vault lacks before, between and after its periods.
Result<std::vector<std::string>> FindGaps(const vault::Store& store) {
  std::vector<std::string> gaps;
  uint32_t last = 0;
  uint32_t expected = 0;
  Extent end;
  const std::vector<vault::Period> periods = TRY(vault::Period::List(store));
  for (const vault::Period& period : periods) {
    const uint32_t before = std::exchange(last, period.number());
    if (before == 0 && store.disk->Exists(period.PathOf(vault::kEarlierPeriodReceipt)))
      gaps.push_back(fmt::format("the period before {} is missing", last));
    if (&period == &periods.back() && store.disk->Exists(period.PathOf(vault::kLaterPeriodReceipt)))
      gaps.push_back(fmt::format("the period after {} is missing", last));
    if (before != 0 && last > expected)
      gaps.push_back(fmt::format("the periods between {} and {} are missing, or have expired", before, last));
    expected = last + (period.LeavesNumberFree() ? 2 : 1);
    const auto wal = TRY(vault::PeriodWal::Open(period));
    const auto context = vault::WalContext::LoadAny(period);
    if (!wal->total() || !context) continue;
    if (context->layout.system_id == end.system_id && wal->total()->start > end.lsn &&
        !FollowsBranch(*wal).value_or(false)) {
      gaps.push_back(fmt::format("the vault lacks the WAL from {} to {}, before period {}",
                                 FormatLsn(end.lsn), FormatLsn(wal->total()->start), last));
    }
    end = {context->layout.system_id, wal->total()->end};
  }
  return gaps;
}

}  // namespace

Result<> VerifyVault(const vault::Store& store, const KeyFile& keys, size_t threads, bool json) {
  Json report = TRY(DescribeVault(store));
  std::mutex mutex;
  std::set<std::string> faults;
  vault::FramesByKey frames;
  {
    Progress progress("Reading the vault", report["bytes"]);
    uint64_t done = 0;
    vault::ScrubOptions options{.signatures = true, .shares = static_cast<uint32_t>(threads)};
    options.pace = [&](uint64_t bytes) {
      const std::lock_guard lock(mutex);
      progress.Show(done += bytes);
      return true;
    };
    options.found = [&](const Error& error, vault::DataId) {
      const std::lock_guard lock(mutex);
      faults.insert(error.message);
    };
    Threads workers;
    for (; options.share < options.shares; ++options.share) {
      workers.Start("verify", [&, options](const std::stop_token&) {
        const Result<vault::FramesByKey> checked = vault::Scrub(store, options);
        if (!checked) return options.found(checked.error(), 0);
        const std::lock_guard lock(mutex);
        for (const auto& [key, count] : *checked) frames[key] += count;
      });
    }
  }

  const std::vector<std::string> gaps = TRY(FindGaps(store));
  const bool proven = faults.empty() && gaps.empty();
  report.update({{"proven", proven}, {"faults", faults}, {"gaps", gaps}, {"keys", Json::array()}});
  for (const auto& [id, count] : frames) {
    const auto key = std::ranges::find(keys.plant, id, &PlantKey::id);
    report["keys"].push_back({{"id", FormatKeyId(id)},
                              {"fingerprint", key != keys.plant.end() ? Json(key->Fingerprint()) : Json()},
                              {"frames", count}});
  }
  if (json) {
    fmt::print("{}", Dump(report, 2));
  } else {
    PrintPeriods(report);
    for (const Json& key : report["keys"]) {
      fmt::print("Key {}: {} frames\n", TextAt(key, key["fingerprint"].is_null() ? "id" : "fingerprint"),
                 key["frames"].dump());
    }
    for (const std::string& gap : gaps) fmt::print("GAP: {}\n", gap);
    for (const std::string& fault : faults) fmt::print("FAULT: {}\n", fault);
    if (faults.empty())
      fmt::print("Every file is as it was sealed, and every frame is signed by the plant.\n");
  }
  if (proven) return {};
  std::ignore = std::fflush(stdout);
  if (faults.empty()) {
    return Fail("the vault's files are sound, but it lacks some of the past",
                "the mirror's logbook says why each period began. Another copy may have a missing period");
  }
  return Fail(fmt::format("{} of the vault's files cannot be used", faults.size()),
              "put damaged or missing files back from a copy of the vault. A restore that needs one fails");
}

}  // namespace pgdiode
