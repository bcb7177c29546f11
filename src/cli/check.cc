#include "ops/commission/check.h"

#include <atomic>
#include <csignal>
#include <thread>

#include "cli/commands.h"
#include "cli/config_files.h"

namespace pgdiode {
namespace {

constexpr size_t kMostAtOnce = 128;  // A node that is down takes seconds to say so.

Result<> Check(const std::vector<Path>& files) {
  CHECK(std::signal(SIGPIPE, SIG_IGN) != SIG_ERR);
  std::vector<Checkup> checkups(files.size());
  {
    std::atomic<size_t> next = 0;
    std::vector<std::jthread> threads(std::min(files.size(), kMostAtOnce));
    for (std::jthread& thread : threads) {
      thread = std::jthread([&] {
        for (size_t i = next++; i < files.size(); i = next++) checkups[i] = CheckNode(files[i]);
      });
    }
  }
  Checklist all;
  std::vector<SpaceNeed> needs;
  for (size_t i = 0; i < files.size(); ++i) {
    const std::string text = checkups[i].found.Text();
    fmt::print("{}", files.size() > 1 ? fmt::format("{}\n{}\n", files[i].string(), text) : text);
    all.Add(checkups[i].found);
    if (checkups[i].space) needs.push_back(*checkups[i].space);
  }
  const Checklist space = JudgeSpace(needs);
  all.Add(space);
  fmt::print("{}\nFailed: {}. Warnings: {}. Nothing was changed.\n", space.Text(),
             all.Count(Finding::kFailure), all.Count(Finding::kWarning));
  if (all.Count(Finding::kFailure) > 0) throw CLI::RuntimeError(1);
  return {};
}

}  // namespace

Action DeclareCheck(CLI::App& app) {
  const auto* configs = AddConfigsOption(app, "node's");
  app.footer("Run it as the node's user. It exits with 1 if anything failed, and with 0 despite warnings.");
  return [=]() -> Result<> { return Check(TRY(ConfigFiles(configs))); };
}

}  // namespace pgdiode
