#include "standby/readers/shadows.h"

#include <fmt/ranges.h>

#include <boost/algorithm/string.hpp>
#include <regex>
#include <sstream>

#include "primary/inventory/usual_zones.h"

namespace pgdiode {
namespace {

// PostgreSQL passes over a file that is no zone, as the plant's does over one that is not there.
constexpr const char* kNoZone = "The plant has no such zone.\n";

constexpr size_t kLongestName = 200;  // Its shadow needs a file name.

// One that we cannot parse counts too, since PostgreSQL might.
std::optional<std::string> EssenceOfZone(const std::string& file, size_t grids) {
  if (!file.starts_with("TZif")) return std::nullopt;
  const std::optional<ZoneRules> rules = ParseZoneFile(file);
  if (!rules) return file;
  std::string text;
  for (const ZoneGrid& grid : std::span(kGridsForDigests).first(std::min(grids, kGridsForDigests.size())))
    text += EncodeZone(AsFound(*rules, grid));
  return text;
}

// A setting in an extension's control file. Empty if it has none.
std::string ValueIn(const std::string& control_file, std::string_view name) {
  static const std::regex kSetting(R"(\s{0,99}(\w{1,99})[\s=]{1,99}'?([^'\s#]{1,999}))");
  std::string value;
  std::istringstream lines(control_file);
  std::smatch part;
  for (std::string line; std::getline(lines, line);) {
    if (std::regex_search(line, part, kSetting, std::regex_constants::match_continuous) &&
        part.str(1) == name)
      value = part[2];
  }
  return value;
}

}  // namespace

Shadows::Shadows(Path zones, Path share, RootDirectory root)
    : root_(std::move(root)), zones_(std::move(zones)), share_(std::move(share)) {}

std::string Shadows::Read(const Path& file) const {
  return RealDisk().ReadFile(root_.Locate(file)).value_or("");
}

Shadows::Choice Shadows::Choose(const Inventory& inventory) {
  if (!facts_ || facts_->plant.zone_grids != inventory.zone_grids) {
    zone_digests_ = FileDigests([this, grids = inventory.zone_grids](const std::string& file) {
      if (file.starts_with("TZif")) footers_.insert(Footer(file));
      return EssenceOfZone(file, grids);
    });
  }
  Facts facts{inventory, zone_digests_.Take(zones_, root_), set_digests_.Take(share_ / "timezonesets", root_),
              dictionary_digests_.Take(share_ / "tsearch_data", root_)};
  for (const auto& [name, version] : inventory.extension_packages)
    facts.control_files[name] = Read(share_ / "extension" / (Path(name).filename() += ".control"));
  if (facts == facts_) return choice_;
  facts_ = std::move(facts);
  choice_ = {};
  for (const std::string& name : Unmatched(facts_->dictionaries, inventory.dictionary_digests))
    Withhold("dictionary/", name);
  ChooseExtensions();
  ChooseZones();
  ChooseAbbreviations();
  return choice_;
}

void Shadows::Withhold(const std::string& kind, const std::string& name) {
  choice_.files[kind + name] = "";
  choice_.withheld.push_back(name);
  choice_.differs = true;
}

void Shadows::ChooseExtensions() {
  for (const auto& [name, plants] : facts_->plant.extension_packages) {
    const std::string& control_file = facts_->control_files.at(name);
    const std::string own = ValueIn(control_file, "default_version");
    const std::string library = Path(ValueIn(control_file, "module_pathname")).filename();
    // A library such as timescaledb-2.9.3 is that version everywhere.
    if (own.empty() || own == plants || library.ends_with('-' + own)) continue;
    choice_.files["list/libraries"] += (library.empty() ? name : library) + '\n';
    if (std::ranges::count(facts_->plant.extensions, name, &Inventory::Extension::name) > 0)
      choice_.other_extensions.push_back(fmt::format("{} is {} here and {} on the plant", name, own, plants));
  }
  if (!facts_->plant.all_packages) return;
  std::string& compared = choice_.files["list/compared_extensions"] = "plpgsql\n";
  for (const auto& [name, version] : facts_->plant.extension_packages) compared += name + '\n';
  // The plant may have lost the control file of an extension that it still uses.
  for (const Inventory::Extension& extension : facts_->plant.extensions) compared += extension.name + '\n';
}

void Shadows::ChooseZones() {
  const Inventory& plant = facts_->plant;
  Digests others = facts_->zones;
  std::set<std::string> absent;  // Here, though they have a shadow.
  size_t carried = 0;
  for (const auto& [name, text] : plant.zones) {
    const std::optional<ZoneRules> rules = ParseZone(text);
    const bool here = facts_->zones.contains(name);
    // The library adds to a subdirectory only zones that are refused.
    if (!rules || (!here && name.find('/') != std::string::npos)) continue;
    ++carried;
    others.erase(name);
    std::error_code error;
    if (!here && !is_symlink(root_.Locate(zones_) / name, error)) absent.insert(name);
    // Even a file that agrees is copied, so that no update of this machine reaches a reader.
    const std::string own = Read(zones_ / name);
    const std::optional<ZoneRules> own_rules = ParseZoneFile(own);
    const bool same = own_rules && AsFound(*own_rules, kGridForRules) == *rules;
    choice_.files["zone/" + name] = same ? own : MakeZoneFile(*rules, footers_);
    choice_.differs |= !same;
  }

  const std::set<std::string> unmatched = Unmatched(others, plant.zone_digests);
  const size_t served = carried + others.size() - unmatched.size();
  const size_t lacking = std::max(CountDigests(plant.zone_digests), served) - served;
  const size_t withheld_before = choice_.withheld.size();
  for (const std::string& name : unmatched) {
    // Digests have no names, so only their number tells that the plant has none of these.
    if (lacking == 0 || (IsAlsoRule(name) && !plant.rule_zones.empty() && !plant.rule_zones.contains(name))) {
      choice_.files["zone/" + name] = kNoZone;
      choice_.differs = true;
    } else {
      Withhold("zone/", name);
    }
  }
  for (const std::string& name : plant.rule_zones) {
    if (IsAlsoRule(name) && !facts_->zones.contains(name) && !plant.zones.contains(name) &&
        absent.insert(name).second)
      Withhold("zone/", name);
  }
  if (const size_t named = choice_.withheld.size() - withheld_before; lacking > named)
    choice_.withheld.push_back(fmt::format("{} that this machine lacks", lacking - named));
  if (lacking > 0) {
    choice_.files["list/incomplete"] = "pg_timezone_names\n";
    // To PostgreSQL, a zone that it does not find is bad input, which a query can pass over.
    for (const std::set<std::string>* names : {&UsualZones(), &plant.unusual_zones}) {
      for (const std::string& name : *names) {
        if (IsAlsoRule(name) || facts_->zones.contains(name) || name.size() > kLongestName) continue;
        if (plant.zones.contains(name)) choice_.files["list/named_zones"] += '\n' + name + '\n';
        if (choice_.files.try_emplace("zone/" + name).second) absent.insert(name);
      }
    }
  }
  if (!absent.empty()) choice_.files["list/absent"] = fmt::format("{}\n", fmt::join(absent, "\n"));
  choice_.differs |= lacking > 0;
}

void Shadows::ChooseAbbreviations() {
  const std::map<std::string, std::string>& sets = facts_->plant.abbreviations;
  if (!sets.contains(kDefaultSet)) return;
  // No session can ask for a set by a name with other characters.
  for (const auto& [name, digest] : facts_->sets) {
    if (!sets.contains(name) && boost::all(name, boost::is_alpha())) Withhold("abbreviations/", name);
  }
  const Abbreviations base = ParseAbbreviations(sets.at(kDefaultSet), {});
  std::set<std::string> withheld;
  for (const auto& [name, text] : sets) {
    Abbreviations own = ParseAbbreviationFile(
        name, [&](const std::string& file) { return Read(share_ / "timezonesets" / file); });
    Abbreviations given;
    std::string& file = choice_.files["abbreviations/" + name] = "# As on the plant.\n";
    for (const auto& [abbreviation, plants] : ParseAbbreviations(text, base)) {
      const auto found = own.find(abbreviation);
      const auto meaning = Define(abbreviation, plants, found == own.end() ? "" : found->second);
      if (!meaning) withheld.insert(abbreviation);
      // PostgreSQL looks for the zone only when the abbreviation is used, and the extension then refuses.
      given[abbreviation] = meaning.value_or("UTC/not_as_on_the_plant");
      file += fmt::format("{} {}\n", abbreviation, given[abbreviation]);
    }
    choice_.differs |= given != own;
  }
  if (!withheld.empty()) choice_.files["list/abbreviations"] = fmt::format("{}\n", fmt::join(withheld, "\n"));
  choice_.withheld.insert(choice_.withheld.end(), withheld.begin(), withheld.end());
}

std::optional<std::string> Shadows::Define(const std::string& abbreviation, const std::string& plants,
                                           const std::string& own) const {
  const auto zone =
      std::ranges::find_if(facts_->zones, [&](const auto& one) { return boost::iequals(one.first, own); });
  if (zone != facts_->zones.end()) {
    const auto shadow = choice_.files.find("zone/" + zone->first);
    const std::optional<ZoneRules> rules =
        ParseZoneFile(shadow != choice_.files.end() ? shadow->second : Read(zones_ / zone->first));
    // With no rules, the zone itself is withheld.
    if (!rules || MeaningAsFound(abbreviation, *rules) == plants.substr(0, plants.find(' '))) return own;
  }
  return plants.starts_with('#') ? std::nullopt : std::optional(plants);
}

}  // namespace pgdiode
