#include "ops/commission/check.h"

#include <atomic>
#include <csignal>
#include <thread>

#include "cli/commands.h"
#include "cli/config_files.h"
#include "sender/node/sender_node.h"

namespace pgdiode {
namespace {

constexpr size_t kMostAtOnce = 128;  // A node that is down takes seconds to say so.

Checklist JudgeTogether(const std::vector<Path>& files, const std::vector<Checkup>& checkups) {
  Checklist found;
  std::map<std::string, Path> claimed;
  std::vector<Path> unstarted;  // Senders that run already may each have a process, and a rate, of their own.
  std::vector<SpaceNeed> needs;
  std::vector<Path> senders;  // Whose plants have answered.
  for (size_t i = 0; i < files.size(); ++i) {
    for (const std::string& claim : checkups[i].claims) {
      const Path& first = claimed.emplace(claim, files[i]).first->second;
      if (first == files[i]) continue;
      found.Add(Finding::kFailure, "config",
                {fmt::format("{} and {} both have {}", first.string(), files[i].string(), claim),
                 "give each node its own"});
    }
    if (!checkups[i].running) unstarted.push_back(files[i]);
    if (checkups[i].inventory.version != 0) senders.push_back(files[i]);
    if (checkups[i].space) needs.push_back(*checkups[i].space);
  }
  if (Result<> agreed = CheckAgreement(unstarted); !agreed) {
    agreed.error().hint += ". If each is to have a process of its own, check them one at a time";
    found.Expect(agreed, "config");
  }
  found.Add(JudgeSpace(needs));
  found.Add(CheckFibres(senders));
  return found;
}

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
  for (size_t i = 0; i < files.size(); ++i) {
    const std::string text = checkups[i].found.Text();
    fmt::print("{}", files.size() > 1 ? fmt::format("{}\n{}\n", files[i].string(), text) : text);
    all.Add(checkups[i].found);
  }
  const Checklist together = JudgeTogether(files, checkups);
  all.Add(together);
  fmt::print("{}\nFailed: {}. Warnings: {}. Nothing was changed.\n", together.Text(),
             all.Count(Finding::kFailure), all.Count(Finding::kWarning));
  if (all.Count(Finding::kFailure) > 0) throw CLI::RuntimeError(1);
  return {};
}

}  // namespace

Action DeclareCheck(CLI::App& app) {
  const auto* configs = AddConfigsOption(app, "node's");
  app.footer("Run it as the node's user. It exits with 1 if anything failed, and with 0 despite warnings.");
  return [=]() -> Result<> { return Check(TRY(ListConfigFiles(ConfigPaths(configs)))); };
}

}  // namespace pgdiode
