#include "primary/inventory/abbreviations.h"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <regex>
#include <set>
#include <sstream>

namespace pgdiode {
namespace {

constexpr int kDeepestInclude = 3;  // As in PostgreSQL.

// The abbreviation's last use in the zone, or else its first. If it has none, it stands for the zone.
int32_t OffsetAt(int64_t time, const std::string& abbreviation, const ZoneRules& rules) {
  std::optional<int32_t> used;
  int32_t of_zone = rules.front().offset;
  for (const ZonePeriod& period : rules) {
    if (period.from <= time) of_zone = period.offset;
    if (period.abbreviation == abbreviation && (period.from <= time || !used)) used = period.offset;
  }
  return used.value_or(of_zone);
}

// NOLINTNEXTLINE(misc-no-recursion)
void AddFile(Abbreviations& set, const std::string& name,
             const std::function<std::string(const std::string&)>& read, int depth) {
  if (depth > kDeepestInclude || !boost::all(name, boost::is_alpha(std::locale::classic()))) return;
  std::istringstream lines(read(name));
  for (std::string line; std::getline(lines, line);) {
    std::istringstream words(line.substr(0, line.find('#')));
    std::string first;
    std::string meaning;
    std::string summer;
    if (!(words >> first >> meaning)) continue;
    boost::to_upper(first, std::locale::classic());
    if (first == "@INCLUDE") AddFile(set, meaning, read, depth + 1);
    if (first[0] != '@') set[first] = meaning.substr(meaning[0] == '+') + (words >> summer ? " D" : "");
  }
}

}  // namespace

std::string MeaningAsFound(const std::string& abbreviation, const ZoneRules& rules) {
  const auto [from, to, step] = kGridForAbbreviations;
  std::set<int32_t> offsets;
  int64_t sum = 0;
  for (int64_t i = 1; from + (i - 1) * step <= to; ++i)
    sum += *offsets.insert(OffsetAt(from + (i - 1) * step, abbreviation, rules)).first * i * i;
  return offsets.size() == 1 ? std::to_string(*offsets.begin()) : fmt::format("#{}", sum);
}

std::string EncodeAbbreviations(const Abbreviations& set, const Abbreviations& base) {
  std::string text;
  for (const auto& [name, meaning] : set) {
    if (!base.contains(name) || base.at(name) != meaning) text += fmt::format("{} {},", name, meaning);
  }
  for (const auto& [name, meaning] : base) {
    if (!set.contains(name)) text += name + ',';
  }
  return text;
}

Abbreviations ParseAbbreviations(const std::string& text, Abbreviations base) {
  static const std::regex kEntry(R"(([^\s#@\x00]{1,10})(?: (#-?\d{1,18}|(-?\d{1,5})(?: D)?))?)");
  constexpr int kFurthest = 14 * 3600;
  std::istringstream entries(text);
  std::smatch part;
  for (std::string entry; std::getline(entries, entry, ',');) {
    if (!std::regex_match(entry, part, kEntry)) continue;
    base.erase(part[1]);
    if (part[2].matched && (!part[3].matched || std::abs(std::stoi(part[3])) <= kFurthest))
      base[part[1]] = part[2];
  }
  return base;
}

Abbreviations ParseAbbreviationFile(const std::string& name,
                                    const std::function<std::string(const std::string&)>& read) {
  Abbreviations set;
  AddFile(set, name, read, 0);
  return set;
}

}  // namespace pgdiode
