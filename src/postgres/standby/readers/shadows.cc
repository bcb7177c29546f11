#include "postgres/standby/readers/shadows.h"

#include "postgres/client/zone_rules.h"

namespace pgdiode {
namespace {

// One that we cannot parse counts too, since PostgreSQL might.
std::optional<std::string> EssenceOfZone(const std::string& file) {
  if (!file.starts_with("TZif")) return std::nullopt;
  const std::optional<ZoneRules> rules = ParseZoneFile(file);
  return rules ? EncodeZone(AsFound(*rules, kGridForDigests)) : file;
}

}  // namespace

Shadows::Shadows(Path zones, Path dictionaries)
    : zones_(std::move(zones)), dictionaries_(std::move(dictionaries)), zone_digests_(EssenceOfZone) {}

Shadows::Choice Shadows::Choose(const Inventory& inventory) {
  Choice choice;
  const Digests own_zones = zone_digests_.Take(zones_);
  for (const auto& [name, text] : inventory.zones) {
    const std::optional<ZoneRules> rules = ParseZone(text);
    if (!rules || !own_zones.contains(name)) continue;
    // Even a file that agrees is copied, so that no update of this machine reaches a reader.
    const std::string own = RealDisk().ReadFile(zones_ / name).value_or("");
    const std::optional<ZoneRules> own_rules = ParseZoneFile(own);
    const bool same = own_rules && AsFound(*own_rules, kGridForRules) == *rules;
    choice.files["zone/" + name] = same ? own : MakeZoneFile(*rules, own);
    choice.differs |= !same;
  }
  const auto withhold = [&](const std::string& kind, const std::set<std::string>& names) {
    for (const std::string& name : names) {
      if (choice.files.emplace(kind + name, "").second) choice.withheld.push_back(name);
    }
  };
  withhold("dictionary/", Unmatched(dictionary_digests_.Take(dictionaries_), inventory.dictionary_digests));
  withhold("zone/", Unmatched(own_zones, inventory.zone_digests));
  choice.differs |= !choice.withheld.empty();
  return choice;
}

}  // namespace pgdiode
