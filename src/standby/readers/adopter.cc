#include "standby/readers/adopter.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <cstring>
#include <ranges>

#include "primary/inventory/format_digests.h"
#include "primary/inventory/zone_survey.h"
#include "standby/access/settings_choice.h"
#include "standby/readers/fitness.h"

namespace pgdiode {
namespace {

// A reload passes over a bad value, and this tries each again. Each database may have its own text search
// configuration of a name.
constexpr const char* kRejected = R"(
    SELECT name FROM pg_show_all_file_settings() WHERE error IS NOT NULL AND sourcefile LIKE '%/plant.conf'
        AND name <> 'default_text_search_config')";

// A file that is missing or malformed, or a name that is unknown, voids the whole reload.
constexpr const char* kVoid = R"(
    SELECT concat_ws(': ', sourcefile, error) FROM pg_show_all_file_settings()
    WHERE name IS NULL AND error NOT LIKE '%without restarting%' OR error LIKE 'unrecognized%')";

// The directories of its time zones, and of its other files.
constexpr const char* kDirectories = R"(
    SELECT coalesce(substring(options.setting FROM '--with-system-tzdata=([^'']+)'), share.setting || '/timezone'),
           share.setting
    FROM pg_config() options, pg_config() share WHERE options.name = 'CONFIGURE' AND share.name = 'SHAREDIR')";

// It is there only for a server that reads our files.
constexpr const char* kProofZone = "pgdiode";

bool IsOf051(const Inventory& inventory) {
  return !inventory.all_packages && strverscmp(inventory.sender_version.c_str(), "0.5.1") <= 0;
}

}  // namespace

Adopter::Adopter(const DataDirectory& directory, const RootDirectory& root, bool keeps_removed,
                 std::function<Result<>()> reload, std::function<Result<Connection>()> connect)
    : directory_(directory),
      root_(root),
      keeps_removed_(keeps_removed),
      reload_(std::move(reload)),
      connect_(std::move(connect)) {}

Result<> Adopter::Adopt(const Inventory& inventory, std::set<std::string> unlike_providers,
                        const std::set<std::string>& locales, Connection& session) {
  std::map<std::string, SettingKind> known;
  for (const Row& row : TRY(session.Query("SELECT name, context, category FROM pg_settings")))
    known[row.at(0)] = {row.at(1), row.at(2)};
  SettingsChoice choice = ChooseSettings(inventory, known);
  // A hub's demands on a plant begin with its sender's upgrade.
  choice.values["pgdiode.old_sender"] = IsOf051(inventory) ? "on" : "off";
  choice.values["pgdiode.locales"] = fmt::to_string(fmt::join(locales, " "));
  removed_.clear();
  for (const auto& [name, value] : custom_) {
    if (choice.values.contains(name)) continue;
    removed_.insert(name);
    if (keeps_removed_) choice.values[name] = value;
  }
  if (!removed_.empty() && !keeps_removed_)
    choice.values["jit"] = "off";  // Compiled expressions would bypass the library.
  unlike_providers_ = std::move(unlike_providers);
  inventory_ = inventory;
  older_release_ = WarningOfOlderRelease(inventory, session.server_version());
  TRY(CompareFormats(session));
  if (!choice.objection) choice.objection = unshaded_;
  if (choice.objection || choice.values == adopted_) {
    objection_ = choice.objection;
    return {};
  }

  for (const auto& [name, value] : choice.values) {
    if (!known.contains(name)) custom_[name] = value;
  }
  adopted_.reset();
  has_zones_ = true;
  TRY(directory_.WritePlantSettings(choice.values));
  std::optional<Error> objection;
  SettingValues taken = choice.values;
  for (const Row& row : TRY(session.Query(kRejected))) {
    const std::string& name = row.at(0);
    taken.erase(name);
    // An older release of an extension, which behaves as the plant's does by default.
    if (!known.contains(name) && !inventory.changed_settings.contains(name)) continue;
    const auto open = inventory.settings.find(name);
    objection =
        Error{fmt::format("the plant sets {} to {}, which this machine lacks or refuses", name,
                          open == inventory.settings.end() ? "a restricted value" : '"' + open->second + '"'),
              kCureOfRejection};
  }
  if (taken != choice.values) TRY(directory_.WritePlantSettings(taken));
  if (objection) objection_ = objection;  // It stands if the reload fails.
  if (!TRY(Reload()) && !objection) {
    return Fail("the postmaster could not take the plant's settings",
                "its log says why, and it is asked again by itself");
  }
  NoteLocalesHeld();
  TRY(CompareFormats(session));  // As the postmaster has them now.
  objection_ = objection;
  if (objection) return {};
  adopted_ = choice.values;
  spdlog::info("the standby has adopted {} of the plant's settings", taken.size());
  return {};
}

// Only a new session has the postmaster's locales.
Result<> Adopter::CompareFormats(Connection& session) {
  std::vector<std::string> unlike;
  if (!inventory_->format_digests.empty()) {
    Connection fresh = TRY(connect_());
    unlike = TRY(FindUnlikeFormats(fresh, inventory_->format_digests));
  }
  unlike_formats_ = std::move(unlike);
  return Shade(session);
}

void Adopter::NoteLocalesHeld() {
  BulletinPage::Locales locales{};
  directory_.bulletin().page().locales.Read([&](const BulletinPage::Locales& posted) { locales = posted; });
  if (!first_locales_) first_locales_ = locales.count;
  const auto tried = locales.Tried();
  stale_locales_ = std::ranges::any_of(tried.subspan(std::min<size_t>(*first_locales_, tried.size())),
                                       [](const auto& locale) { return locale.digest == 0; });
}

// The postmaster passes a reload on even if it could not take it all itself, as when it cannot open a time
// zone's file. New sessions would inherit what it had before.
Result<bool> Adopter::Reload() {
  const std::atomic<uint64_t>& failed_loads = directory_.bulletin().page().failed_loads;
  const uint64_t before = failed_loads;
  files_due_ = {};
  TRY(reload_());
  made_good_ = before;
  return failed_loads == before;
}

Result<std::optional<std::string>> Adopter::Tend(Connection& session) {
  if (Now() < due_) return std::nullopt;
  due_ = Now() + 1s;
  std::ignore = directory_.Restore();
  if (Now() >= files_due_) {
    for (const Row& row : TRY(session.Query(kVoid))) return "it rejects its configuration: " + row.at(0);
    files_due_ = Now() + 1min;
  }
  if (directory_.bulletin().page().failed_loads != made_good_) TRY(Reload());
  if (inventory_ && !unshaded_) TRY(Shade(session));
  if (unshaded_) objection_ = unshaded_;
  return std::nullopt;
}

std::optional<std::string> Adopter::warning() const {
  std::vector<std::string> warnings;
  if (older_release_) warnings.push_back(older_release_->Text());
  if (shaded_ && !shaded_->other_extensions.empty()) {
    warnings.push_back(
        fmt::format("queries fail if they call an extension of another version: {}. Hint: give both machines "
                    "the same package",
                    fmt::join(shaded_->other_extensions, ", ")));
  }
  if (!unlike_formats_.empty()) {
    warnings.push_back(fmt::format(
        "queries fail if they need a locale's format that is not as the plant's: {}. Hint: copy the "
        "plant's files of that locale, and restart the mirror",
        fmt::join(unlike_formats_, ", ")));
  }
  if (shaded_ && !shaded_->withheld.empty()) {
    constexpr size_t kMostNamed = 10;
    const std::span names(shaded_->withheld);
    warnings.push_back(fmt::format(
        "queries fail if they need a time zone or dictionary that is not as the plant's: {}{}. Hint: install "
        "the plant's release of tzdata, or copy its files of tsearch_data and timezonesets",
        fmt::join(names.first(std::min(names.size(), kMostNamed)), ", "),
        names.size() > kMostNamed ? fmt::format(" and {} more", names.size() - kMostNamed) : ""));
  }
  return warnings.empty() ? std::nullopt : std::optional(fmt::to_string(fmt::join(warnings, "; ")));
}

Result<> Adopter::Shade(Connection& session) {
  if (!shadows_) {
    const Row directories = TRY(OnlyRow(TRY(session.Query(kDirectories)), 2));
    shadows_.emplace(directories[0], directories[1], root_);
  }
  Shadows::Choice choice = shadows_->Choose(*inventory_);
  choice.files[fmt::format("zone/{}", kProofZone)] = kProofZone;
  const auto add_list = [&](const char* name, const auto& lines) {
    if (!lines.empty()) choice.files[name] = fmt::format("{}\n", fmt::join(lines, "\n"));
  };
  if (!keeps_removed_) add_list("list/removed", removed_);
  add_list("list/providers", unlike_providers_);
  add_list("list/formats", unlike_formats_);
  if (choice == shaded_) return {};
  shaded_.reset();
  TRY(directory_.WriteShadows(choice.files));
  // The postmaster reads abbreviations at a reload, and sessions inherit them.
  std::map<std::string, std::string> sets = choice.files;
  std::erase_if(sets, [](const auto& file) { return !file.first.starts_with("abbreviations/"); });
  if (adopted_ && sets != sets_) TRY(Reload());
  sets_ = std::move(sets);
  unshaded_ = TRY(ReadBack(choice, session));
  if (!unshaded_) shaded_ = std::move(choice);
  return {};
}

Result<std::optional<Error>> Adopter::ReadBack(const Shadows::Choice& choice, Connection& session) {
  if (choice.differs && TRY(session.QueryValue("SELECT pg_read_file('/zoneinfo/' || $1, 0, 99, true)",
                                               {kProofZone})) != kProofZone) {
    return Error{
        "this machine's time zones or dictionaries are not the plant's, and the standby did not load "
        "the library that would replace them",
        "install the plant's release of tzdata, and copy its files of tsearch_data"};
  }
  // A session keeps the rules that it has read once.
  Connection fresh = TRY(connect_());
  for (const auto& [name, rules] : inventory_->zones) {
    const auto shadow = choice.files.find("zone/" + name);
    if (shadow == choice.files.end() || shadow->second.empty()) continue;  // No reader can use it.
    if (EncodeZone(TRY(AskZone(fresh, name))) == rules) continue;
    if (!has_zones_) {
      return Error{fmt::format("the standby does not take the plant's rules for the time zone {}", name),
                   "install the plant's release of tzdata"};
    }
    stale_zone_ = true;
  }
  return std::nullopt;
}

}  // namespace pgdiode
