#include "primary/inventory/zone_rules.h"

#include <fmt/format.h>

#include <boost/algorithm/string/split.hpp>
#include <chrono>
#include <regex>
#include <sstream>

namespace pgdiode {
namespace {

constexpr int64_t kDay = 86'400;
constexpr int64_t kDawn = -(int64_t{1} << 59);  // As early as a file's times may be.
constexpr std::string_view kMagic = "TZif2";
constexpr size_t kHeaderPadding = 15;

const ZonePeriod& At(const ZoneRules& rules, int64_t time) {
  const auto next = std::ranges::upper_bound(rules, time, {}, &ZonePeriod::from);
  return next == rules.begin() ? *next : *std::prev(next);
}

bool SameKind(const ZonePeriod& a, const ZonePeriod& b) {
  return a.offset == b.offset && a.abbreviation == b.abbreviation;
}

// Of [-]h[:mm[:ss]].
int32_t ClockSeconds(const std::string& text) {
  std::istringstream in(text);
  int32_t hours = 0;
  int32_t minutes = 0;
  int32_t seconds = 0;
  char colon = 0;
  in >> hours >> colon >> minutes >> colon >> seconds;
  return (std::abs(hours) * 3600 + minutes * 60 + seconds) * (text.starts_with('-') ? -1 : 1);
}

// A day of each year as POSIX writes it: Mmonth.week.weekday, Jday without leap days, or a day from 0.
int64_t DayStart(const std::string& rule, std::chrono::year year) {
  using std::chrono::sys_days;
  sys_days day = year / 1 / 1;
  if (rule[0] == 'M') {
    const auto month = year / std::stoi(rule.substr(1));
    const std::chrono::weekday weekday(rule.back() - '0');
    const unsigned week = rule[rule.size() - 3] - '0';
    day = week == 5 ? sys_days(month / weekday[std::chrono::last]) : sys_days(month / weekday[week]);
  } else if (rule[0] == 'J') {
    const int number = std::stoi(rule.substr(1));
    day += std::chrono::days(number - (year.is_leap() && number >= 60 ? 0 : 1));
  } else {
    day += std::chrono::days(std::stoi(rule));
  }
  return day.time_since_epoch().count() * kDay;
}

// Returns false if the footer is malformed.
bool AddLaterYears(ZoneRules& rules, const std::string& footer) {
  if (footer.find(',') == std::string::npos) return true;  // The last period lasts.
  static const std::regex kForm(fmt::format("{0}{1}{0}{1}?{2}{2}", "<?([A-Za-z]+|[-+]\\d+)>?",
                                            R"(([-+]?\d{1,3}(?::\d\d){0,2}))",
                                            R"(,(M(?:[1-9]|1[0-2])\.[1-5]\.[0-6]|J?\d{1,3}))"
                                            R"((?:/([-+]?\d{1,3}(?::\d\d){0,2}))?)"));
  std::smatch part;
  if (!std::regex_match(footer, part, kForm)) return false;
  const int32_t winter = -ClockSeconds(part[2]);
  const int32_t summer = part[4].matched ? -ClockSeconds(part[4]) : winter + 3600;
  const auto clock = [&](int index) { return part[index].matched ? ClockSeconds(part[index]) : 7200; };
  const int64_t begin = clock(6) - winter;
  const int64_t end = clock(8) - summer;
  ZoneRules later;
  for (std::chrono::year year{1970}; year <= std::chrono::year{2100}; ++year) {
    later.push_back({DayStart(part[5], year) + begin, summer, part[3]});
    later.push_back({DayStart(part[7], year) + end, winter, part[1]});
  }
  std::ranges::stable_sort(later, {}, &ZonePeriod::from);
  std::erase_if(later, [&](const ZonePeriod& period) { return period.from <= rules.back().from; });
  rules.insert(rules.end(), later.begin(), later.end());
  return true;
}

// Whether the footer gives the changes of the last 11 years, which have every day of the week for each date.
bool Continues(const std::string& footer, const ZoneRules& rules) {
  constexpr ptrdiff_t kChanges = 22;
  if (std::ssize(rules) <= kChanges || rules.back().from < kGridForRules.to - 366 * kDay) return false;
  ZoneRules later = {rules.end()[-kChanges - 1]};
  return AddLaterYears(later, footer) && std::ssize(later) > kChanges &&
         std::equal(rules.end() - kChanges, rules.end(), later.begin() + 1);
}

struct Counts {
  uint64_t ut_flags, standard_flags, leap_seconds, times, kinds, characters;
};

Counts ReadHeader(ByteReader& in) {
  in.Raw(kMagic.size() + kHeaderPadding);
  return {in.U32(), in.U32(), in.U32(), in.U32(), in.U32(), in.U32()};
}

void WriteHeader(ByteWriter& out, size_t times, size_t kinds, size_t characters) {
  out.Raw(AsBytes(kMagic));
  out.Raw(Bytes(kHeaderPadding + 3 * sizeof(uint32_t)));
  for (const size_t count : {times, kinds, characters}) out.U32(count);
}

}  // namespace

ZoneRules AsFound(const ZoneRules& rules, const ZoneGrid& grid) {
  ZoneRules found;
  const auto add = [&](int64_t time) { found.emplace_back(At(rules, time)).from = time; };
  add(grid.from);
  for (int64_t start = grid.from;; start += grid.step) {
    // Only a step in which a period begins can show a change.
    const auto next = std::ranges::upper_bound(rules, start, {}, &ZonePeriod::from);
    if (next == rules.end() || next->from > grid.to) break;
    start += (next->from - 1 - start) / grid.step * grid.step;
    if (start + grid.step > grid.to) break;
    const int32_t was = At(rules, start).offset;
    if (At(rules, start + grid.step).offset == was) continue;
    if (next + 1 == rules.end() || next[1].from > start + grid.step) {  // Halving would find the only change.
      found.push_back(*next);
      continue;
    }
    int64_t last = start;
    for (int64_t half = grid.step / 2; half > 0; half /= 2) {
      if (At(rules, last + half).offset == was) last += half;
    }
    add(last + 1);
  }
  return found;
}

// Each period is the seconds since the last, and its kind unless that is as in the last but one.
std::string EncodeZone(const ZoneRules& rules) {
  std::string text;
  for (size_t i = 0; i < rules.size(); ++i) {
    text += i == 0 ? std::to_string(rules[i].from) : fmt::format(",{}", rules[i].from - rules[i - 1].from);
    if (i < 2 || !SameKind(rules[i], rules[i - 2]))
      text += fmt::format(" {} {}", rules[i].offset, rules[i].abbreviation);
  }
  return text;
}

std::optional<ZoneRules> ParseZone(std::string_view text) {
  std::vector<std::string> parts;
  boost::split(parts, text, [](char c) { return c == ','; });
  ZoneRules rules;
  for (const std::string& part : parts) {
    ZonePeriod period = rules.size() < 2 ? ZonePeriod() : rules[rules.size() - 2];
    std::istringstream in(part);
    if (!(in >> period.from) || period.from < (rules.empty() ? kGridForRules.from : 1) ||
        period.from > kGridForRules.to - kGridForRules.from) {
      return std::nullopt;
    }
    if (!in.eof() && !(in >> period.offset >> period.abbreviation)) return std::nullopt;
    if (!rules.empty()) period.from += rules.back().from;
    rules.push_back(std::move(period));
  }
  return rules;
}

std::optional<ZoneRules> ParseZoneFile(std::string_view file) {
  if (!file.starts_with("TZif")) return std::nullopt;
  ByteReader in(AsBytes(file));
  const Counts old = ReadHeader(in);  // Of the first version's part, with 32-bit times.
  in.Raw(5 * old.times + 6 * old.kinds + old.characters + 8 * old.leap_seconds + old.standard_flags +
         old.ut_flags);
  const Counts counts = ReadHeader(in);
  ByteReader times(in.Raw(8 * counts.times));
  const ByteView kind_of_time = in.Raw(counts.times);
  ByteReader kind_fields(in.Raw(6 * counts.kinds));
  const std::string names(AsText(in.Raw(counts.characters)));
  if (!in.ok() || counts.kinds == 0) return std::nullopt;

  ZoneRules kinds;
  while (kinds.size() < counts.kinds) {
    const auto offset = static_cast<int32_t>(kind_fields.U32());
    kind_fields.U8();  // Whether it is summer time.
    const size_t name = std::min<size_t>(kind_fields.U8(), names.size());
    kinds.push_back({kDawn, offset, names.substr(name, names.find('\0', name) - name)});
  }
  ZoneRules rules = {kinds[0]};
  for (const uint8_t kind : kind_of_time) {
    const auto from = static_cast<int64_t>(times.U64());
    if (kind >= kinds.size() || from < rules.back().from) return std::nullopt;
    rules.emplace_back(kinds[kind]).from = from;
  }
  // PostgreSQL takes up the footer from the last change that changes something.
  for (size_t last = kind_of_time.size(); last > 1 && kind_of_time[last - 1] == kind_of_time[last - 2];
       --last)
    rules.pop_back();
  if (!AddLaterYears(rules, Footer(file))) return std::nullopt;
  return rules;
}

std::string Footer(std::string_view file) {
  if (file.size() < 2 || file.back() != '\n') return "";
  file.remove_suffix(1);
  constexpr size_t kLongest = 100;
  return std::string(file.substr(file.rfind('\n') + 1, kLongest));
}

std::string MakeZoneFile(const ZoneRules& rules, const std::set<std::string>& footers) {
  Bytes times;
  Bytes kind_of_time;
  Bytes kinds;
  std::string names;
  std::vector<std::tuple<int32_t, bool, std::string>> known;
  for (size_t i = 0; i < rules.size(); ++i) {
    const ZonePeriod& period = rules[i];
    const bool summer = i > 0 && i + 1 < rules.size() && period.offset > rules[i - 1].offset &&
                        period.offset > rules[i + 1].offset;
    const std::tuple kind(period.offset, summer, period.abbreviation);
    const size_t index = std::ranges::find(known, kind) - known.begin();
    if (index == known.size()) {
      known.push_back(kind);
      const std::string name = period.abbreviation + '\0';
      if (names.find(name) == std::string::npos) names += name;
      ByteWriter out(kinds);
      out.U32(period.offset);
      out.U8(summer ? 1 : 0);
      out.U8(names.find(name));
    }
    if (i == 0) continue;  // The first kind holds before any time.
    ByteWriter(times).U64(period.from);
    kind_of_time.push_back(index);
  }
  Bytes file;
  ByteWriter out(file);
  WriteHeader(out, 0, 1, 1);
  out.Raw(Bytes(7));  // One kind with an empty name, which is the least that the first part may have.
  WriteHeader(out, kind_of_time.size(), known.size(), names.size());
  for (const ByteView part : {ByteView(times), ByteView(kind_of_time), ByteView(kinds), AsBytes(names)})
    out.Raw(part);
  const auto footer =
      std::ranges::find_if(footers, [&](const std::string& one) { return Continues(one, rules); });
  return fmt::format("{}\n{}\n", AsText(file), footer != footers.end() ? *footer : "");
}

bool IsAlsoRule(std::string_view name) {
  return name.find('/') == std::string_view::npos &&
         name.find_first_of("0123456789") != std::string_view::npos;
}

}  // namespace pgdiode
