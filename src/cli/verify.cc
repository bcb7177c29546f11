#include "ops/audit/verify.h"

#include <fmt/ranges.h>

#include "base/text/json.h"
#include "base/units.h"
#include "cli/commands.h"
#include "cli/progress.h"
#include "cli/vault_options.h"
#include "ops/keys/key_file.h"

namespace pgdiode {
namespace {

Json Ranges(const Intervals& ranges) {
  Json list = Json::array();
  for (const Interval& range : ranges) list.push_back({FormatLsn(range.lower()), FormatLsn(range.upper())});
  return list;
}

Json With(Json json, const Tally& tally) {
  json.update({{"frames", tally.frames},
               {"first_time", FormatTime(tally.first)},
               {"last_time", FormatTime(tally.last)},
               {"wal", Ranges(tally.wal)}});
  return json;
}

Json Joins(const std::vector<Join>& joins, uint64_t system_id) {
  Json list = Json::array();
  for (const Join& join : joins) {
    if (join.system_id == system_id)
      list.push_back({{"lsn", FormatLsn(join.lsn)}, {"runs", {FormatRun(join.one), FormatRun(join.other)}}});
  }
  return list;
}

Json ClusterJson(const Findings& findings, uint64_t system_id, const std::optional<Interval>& wanted) {
  const Findings::Cluster& cluster = findings.clusters.at(system_id);
  Json json = {{"system_id", std::to_string(system_id)},
               {"wal", Ranges(cluster.wal)},
               {"gaps", Ranges(Findings::Gaps(cluster, wanted))},
               {"forks", Joins(findings.forks, system_id)},
               {"unproven_joins", Joins(findings.unproven, system_id)},
               {"timelines", Json::array()},
               {"runs", Json::array()}};
  for (const auto& [timeline, wal] : cluster.timelines)
    json["timelines"].push_back({{"timeline", timeline}, {"wal", Ranges(wal)}});
  std::vector<std::pair<RunId, Tally>> runs(cluster.runs.begin(), cluster.runs.end());
  std::ranges::stable_sort(runs, {}, [](const auto& run) { return run.second.first; });
  for (const auto& [run, tally] : runs) json["runs"].push_back(With({{"run", FormatRun(run)}}, tally));
  return json;
}

Json ToJson(const Findings& findings, const KeyFile& keys, const std::optional<Interval>& wanted) {
  const std::vector<std::string> faults = findings.Faults(wanted);
  Json json = {{"historian", keys.historian},
               {"proven", faults.empty()},
               {"faults", faults},
               {"bytes", findings.bytes}};
  for (const char* list : {"keys", "clusters", "base_copies", "refused"}) json[list] = Json::array();
  json["damage"] = findings.damage;
  json["evicted"] = findings.evicted;
  for (const PlantKey& key : keys.plant) {
    if (!findings.keys.contains(key.id())) continue;
    json["keys"].push_back(
        With({{"id", FormatKeyId(key.id())},
              {"fingerprint", key.Fingerprint()},
              {"revoked_after", key.revoked_at ? Json(FormatLsn(key.revoked_at->lsn)) : Json()}},
             findings.keys.at(key.id())));
  }
  for (const auto& cluster : findings.clusters) {
    const bool latest = cluster.first == findings.clusters.rbegin()->first;
    json["clusters"].push_back(ClusterJson(findings, cluster.first, latest ? wanted : std::nullopt));
  }
  std::vector<RunSummary> copies;
  for (const auto& [run, copy] : findings.copies) copies.push_back(copy);
  for (const auto& [run, copy] : findings.copies) {
    const Lsn since = copy.facts.basis.since;
    json["base_copies"].push_back({{"run", FormatRun(run)},
                                   {"time", FormatTime(copy.facts.time)},
                                   {"complete", HasAllPasses(copy, copies)},
                                   {"patch_since", since != 0 ? Json(FormatLsn(since)) : Json()},
                                   {"bytes", length(copy.held)},
                                   {"needs_wal_from", FormatLsn(copy.facts.log_start)}});
  }
  constexpr std::array kReasons = {"", "forged", "unknown_key", "revoked"};
  for (const auto& [refusal, tally] : findings.refused) {
    json["refused"].push_back(With({{"reason", kReasons.at(static_cast<size_t>(refusal.verdict))},
                                    {"key", FormatKeyId(refusal.key)},
                                    {"kept", refusal.kept}},
                                   tally));
  }
  return json;
}

std::string RangesText(const Json& ranges) {
  std::vector<std::string> parts;
  for (const Json& range : ranges)
    parts.push_back(range[0].get<std::string>() + " to " + range[1].get<std::string>());
  return fmt::format("{}", fmt::join(parts, ", "));
}

std::string TallyText(const Json& tally) {
  return fmt::format("{} frames from {} to {}{}{}", tally["frames"].dump(), TextAt(tally, "first_time"),
                     TextAt(tally, "last_time"), tally["wal"].empty() ? "" : ", WAL ",
                     RangesText(tally["wal"]));
}

void PrintCluster(const Json& cluster) {
  const auto runs = [](const Json& join) {
    return fmt::format("runs {}", fmt::join(join["runs"].get<std::vector<std::string>>(), " and "));
  };
  fmt::print("Cluster {}: WAL {}\n", TextAt(cluster, "system_id"), RangesText(cluster["wal"]));
  for (const Json& timeline : cluster["timelines"])
    fmt::print("  Timeline {}: {}\n", timeline["timeline"].dump(), RangesText(timeline["wal"]));
  for (const Json& run : cluster["runs"]) fmt::print("  Run {}: {}\n", TextAt(run, "run"), TallyText(run));
  for (const Json& gap : cluster["gaps"]) fmt::print("  GAP: {}\n", RangesText(Json::array({gap})));
  for (const Json& fork : cluster["forks"])
    fmt::print("  FORK: {} hold different WAL before {}\n", runs(fork), TextAt(fork, "lsn"));
  for (const Json& join : cluster["unproven_joins"]) {
    fmt::print(
        "  UNPROVEN: {} meet at {}, and too little of the WAL before is here to compare them back to a "
        "commit\n",
        runs(join), TextAt(join, "lsn"));
  }
}

// From the JSON, so that the two always agree.
void Print(const Json& report) {
  fmt::print("Historian \"{}\": {} of files\n", TextAt(report, "historian"), FormatBytes(report["bytes"]));
  for (const Json& key : report["keys"]) {
    const std::string revoked = TextAt(key, "revoked_after");
    fmt::print("Key {}{}: {}\n", TextAt(key, "fingerprint"),
               revoked.empty() ? "" : " (revoked after " + revoked + ")", TallyText(key));
  }
  for (const Json& cluster : report["clusters"]) PrintCluster(cluster);
  for (const Json& copy : report["base_copies"]) {
    const std::string since = TextAt(copy, "patch_since");
    fmt::print("{} {}: {}, {}, begun {}, needs WAL from {}\n",
               since.empty() ? "Base copy" : "Patch since " + since + ",", TextAt(copy, "run"),
               IsTrueAt(copy, "complete") ? "complete" : "in part", FormatBytes(copy["bytes"]),
               TextAt(copy, "time"), TextAt(copy, "needs_wal_from"));
  }
  const std::map<std::string, std::string> why = {{"forged", "and the signature is false"},
                                                  {"unknown_key", "which the key file lacks"},
                                                  {"revoked", "beyond where it was revoked"}};
  for (const Json& refused : report["refused"]) {
    fmt::print("{}: under key {}, {}. They claim to be {}\n",
               IsTrueAt(refused, "kept") ? "REFUSED" : "Turned away by the node", TextAt(refused, "key"),
               why.at(TextAt(refused, "reason")), TallyText(refused));
  }
  for (const Json& file : report["evicted"])
    fmt::print("Evicted meanwhile, and left out: {}\n", file.get<std::string>());
  for (const Json& damage : report["damage"]) fmt::print("DAMAGE: {}\n", damage.get<std::string>());
}

struct Options {
  std::string keys;
  std::vector<Path> paths;
  size_t threads = std::max(std::thread::hardware_concurrency() / 2, 1U);
  bool json = false;
};

Result<> Run(const Options& options, const std::optional<Interval>& wanted) {
  const KeyFile keys = TRY(KeyFile::Read(options.keys));
  for (const Path& path : options.paths) {
    const vault::Store store{&RealDisk(), path, {keys.verifier().OfThePast(), keys.export_keys()}};
    if (!IsVault(store)) continue;
    if (options.paths.size() == 1 && !wanted) return VerifyVault(store, keys, options.threads, options.json);
    return Fail(path.string() + " is a vault, which is verified whole and by itself",
                "leave out the other paths, --from and --to");
  }
  std::optional<Progress> progress;
  const Findings findings =
      TRY(Verify(RealDisk(), options.paths, keys.verifier().OfThePast(), keys.export_keys(), options.threads,
                 [&](uint64_t done, uint64_t total) {
                   if (!progress) progress.emplace("Reading each file twice", total);
                   progress->Show(done);
                 }));
  progress.reset();
  const Json report = ToJson(findings, keys, wanted);
  if (options.json) {
    fmt::print("{}", Dump(report, 2));
  } else {
    Print(report);
  }
  if (!IsTrueAt(report, "proven")) {
    std::ignore = std::fflush(stdout);
    return Fail(fmt::format("this is not proven to be the plant's signed, unbroken log: {}",
                            fmt::join(findings.Faults(wanted), "; ")),
                "a gap may be filled by naming another spool or export as well, and --from and --to ask "
                "about one range");
  }
  if (!options.json) {
    fmt::print("This is the signed, unbroken log of historian \"{}\" from {}.\n", keys.historian,
               RangesText(wanted ? Ranges(Intervals(*wanted)) : report["clusters"][0]["wal"]));
  }
  return {};
}

}  // namespace

Action DeclareVerify(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.add_option("paths", options->paths, "Exports, spools or data directories, taken together; or a vault")
      ->required()
      ->type_name("PATH");
  app.add_option("--keys", options->keys, "The auditor's key file, or any other of this historian")
      ->required()
      ->type_name("FILE");
  const RangeOptions range(app);
  app.add_option("--threads", options->threads, "By default, half the processors")->check(CLI::Range(1, 256));
  app.add_flag("--json", options->json, "Print JSON");
  return [=]() -> Result<> {
    return Run(*options, *range.from ? std::optional(TRY(range.Parse())) : std::nullopt);
  };
}

}  // namespace pgdiode
