#include "cli/vault_options.h"

#include "base/units.h"
#include "ops/node/config.h"
#include "ops/node/past_settings.h"
#include "past/vault/expiry.h"

namespace pgdiode {
namespace {

// Both times, as they are printed, can be restored.
Json ToJson(const VaultSpan& span) {
  return {{"from", FormatTime(std::min(span.from + 999us, span.to))},
          {"to", FormatTime(span.to)},
          {"from_lsn", FormatLsn(span.from_lsn)},
          {"to_lsn", FormatLsn(span.to_lsn)}};
}

// The beginnings of `all` that no proven span has. A span that has a proven part ends with it.
std::vector<VaultSpan> UnprovenSpans(const std::vector<VaultSpan>& all,
                                     const std::vector<VaultSpan>& proven) {
  std::vector<VaultSpan> unproven;
  for (const VaultSpan& span : all) {
    const auto part = std::ranges::find_if(proven, [&](const VaultSpan& other) {
      return other.period == span.period && span.from_lsn <= other.from_lsn &&
             other.from_lsn <= span.to_lsn && span.from <= other.from && other.from <= span.to;
    });
    if (part == proven.end()) {
      unproven.push_back(span);
    } else if (span.from_lsn < part->from_lsn) {
      unproven.push_back({span.period, span.from, part->from, span.from_lsn, part->from_lsn});
    }
  }
  return unproven;
}

void PrintSpans(const Json& spans, std::string_view remark) {
  for (const Json& span : spans) {
    fmt::print("  {} to {}  ({} to {}){}\n", TextAt(span, "from"), TextAt(span, "to"),
               TextAt(span, "from_lsn"), TextAt(span, "to_lsn"), remark);
  }
}

}  // namespace

VaultOptions::VaultOptions(CLI::App& app, CLI::Option* config)
    : config_(config->required(false)),
      directory_(app.add_option("--vault", "A vault or a copy of one, in place of --config")
                     ->type_name("DIR")
                     ->excludes(config)),
      keys_(app.add_option("--keys", "With --vault: the mirror's key file, or any other of this historian")
                ->type_name("FILE")
                ->needs(directory_)) {
  directory_->needs(keys_);
}

Result<vault::Store> VaultOptions::Open() const {
  if (names_a_copy()) {
    const KeyFile keys = TRY(KeyFile::Read(Value(keys_)));
    vault::Store store{&RealDisk(), Value(directory_), {keys.verifier().OfThePast(), keys.export_keys()}};
    TRY(RealDisk().List(store.directory));
    if (!IsVault(store)) return Fail(store.directory.string() + " holds no vault");
    return store;
  }
  if (config_->empty()) throw CLI::RequiredError("--config or --vault");
  const MirrorConfig config = TRY(LoadMirrorConfig(Value(config_)));
  const std::optional<PastConfig> past = TRY(LoadPastConfig(Value(config_)));
  if (!past) return Fail("this mirror keeps no vault", "set past.keep_days");
  return vault::Store{&RealDisk(), past->directory, {config.keys.verifier.OfThePast(), config.keys.exports}};
}

bool IsVault(const vault::Store& store) {
  if (!store.disk->List(store.directory)) return false;
  const auto periods = vault::Period::List(store);
  return !periods || !periods->empty() || store.disk->Exists(store.directory / vault::kLockName);
}

Result<Json> DescribeVault(const vault::Store& store) {
  const auto all_spans =
      TRY(TRY(Vault::Open(*store.disk, store.directory, store.keys, Trust::kAny))->Spans());
  const auto proven = TRY(Vault::Open(*store.disk, store.directory, store.keys));
  const auto spans = TRY(proven->Spans());
  const auto patched_spans = TRY(proven->SpansIfPatchesFit());
  Json periods = Json::array();
  Json branches = Json::array();
  uint64_t total = 0;
  for (const vault::Period& branch : TRY(vault::Period::ListBranches(store))) {
    const uint64_t bytes = TRY(vault::PeriodBytes(branch));
    total += bytes;
    Json& json =
        branches.emplace_back(Json{{"period", branch.number()}, {"bytes", bytes}, {"spans", Json::array()}});
    for (const VaultSpan& span : TRY(proven->SpansOfBranches())) {
      if (span.period == branch.number()) json["spans"].push_back(ToJson(span));
    }
  }
  for (const vault::Period& period : TRY(vault::Period::List(store))) {
    const uint64_t bytes = TRY(vault::PeriodBytes(period));
    total += bytes;
    const std::vector<SnapshotId> snapshots = TRY(period.Snapshots());
    const auto copies = std::ranges::count(snapshots, true, &SnapshotId::signed_copy);
    const auto patches = std::ranges::count(TRY(period.SnapshotsAndPatches()), true, &SnapshotId::patch);
    Json& json = periods.emplace_back(Json{{"period", period.number()},
                                           {"bytes", bytes},
                                           {"snapshots", std::ssize(snapshots) - copies},
                                           {"signed_copies", copies},
                                           {"patches", patches},
                                           {"missing_snapshots", Json::array()},
                                           {"spans", Json::array()},
                                           {"unproven_spans", Json::array()},
                                           {"spans_if_patch_fits", Json::array()}});
    for (const SnapshotId& id : TRY(period.MissingSnapshots()))
      json["missing_snapshots"].push_back(period.PathOf(vault::SnapshotName(id)).string());
    for (const VaultSpan& span : spans) {
      if (span.period == period.number()) json["spans"].push_back(ToJson(span));
    }
    for (const VaultSpan& span : UnprovenSpans(all_spans, spans)) {
      if (span.period == period.number()) json["unproven_spans"].push_back(ToJson(span));
    }
    for (const VaultSpan& span : UnprovenSpans(patched_spans, spans)) {
      if (span.period == period.number()) json["spans_if_patch_fits"].push_back(ToJson(span));
    }
  }
  return Json{{"historian", store.keys.verifier.historian()},
              {"bytes", total},
              {"periods", periods},
              {"branches", branches}};
}

void PrintPeriods(const Json& description) {
  fmt::print("The vault of historian \"{}\" holds {}.\n", TextAt(description, "historian"),
             FormatBytes(description["bytes"]));
  for (const Json& period : description["periods"]) {
    fmt::print("Period {}: {}, snapshots: {}, signed base copies: {}{}\n", period["period"].dump(),
               FormatBytes(period["bytes"]), period["snapshots"].dump(), period["signed_copies"].dump(),
               period["patches"] == 0 ? "" : ", patches: " + period["patches"].dump());
    PrintSpans(period["unproven_spans"], "  only with --unproven");
    PrintSpans(period["spans_if_patch_fits"], "  only if the patch fits, which a restore finds out");
    PrintSpans(period["spans"], "");
    for (const Json& path : period["missing_snapshots"])
      fmt::print("  {} is missing.\n", path.get<std::string>());
    if (period["spans"].empty() && period["unproven_spans"].empty() && period["spans_if_patch_fits"].empty())
      fmt::print("  No time in it can be restored.\n");
  }
  for (const Json& branch : description["branches"]) {
    fmt::print("Period {}: {}, a branch with WAL that came late\n", branch["period"].dump(),
               FormatBytes(branch["bytes"]));
    PrintSpans(branch["spans"], "");
  }
}

}  // namespace pgdiode
