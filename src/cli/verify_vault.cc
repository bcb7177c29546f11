#include "cli/progress.h"
#include "cli/vault_options.h"
#include "past/vault/scrub.h"

namespace pgdiode {

Result<> VerifyVault(const vault::Store& store, size_t threads, bool json) {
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

  report.update({{"proven", faults.empty()}, {"faults", faults}, {"keys", Json::array()}});
  for (const auto& [key, count] : frames)
    report["keys"].push_back({{"id", FormatKeyId(key)}, {"frames", count}});
  if (json) {
    fmt::print("{}", Dump(report, 2));
  } else {
    PrintPeriods(report);
    for (const auto& [key, count] : frames) fmt::print("Key {}: {} frames\n", FormatKeyId(key), count);
    for (const std::string& fault : faults) fmt::print("FAULT: {}\n", fault);
    if (faults.empty())
      fmt::print("Every file is as it was sealed, and every frame is signed by the plant.\n");
  }
  if (faults.empty()) return {};
  std::ignore = std::fflush(stdout);
  return Fail(fmt::format("{} of the vault's files cannot be used", faults.size()),
              "put damaged or missing files back from a copy of the vault. A restore that needs one fails");
}

}  // namespace pgdiode
