#include "past/moments/target.h"

#include <fmt/chrono.h>

#include <boost/algorithm/string.hpp>
#include <map>
#include <regex>

#include "base/disk.h"
#include "base/text/quote.h"
#include "primary/inventory/zone_rules.h"

namespace pgdiode {
namespace {

namespace chrono = std::chrono;
using Groups = std::vector<std::string>;

constexpr size_t kMaxLength = 100;
constexpr const char* kExamples =
    "give one like \"2027-01-05 14:03:00-05\", \"2027-01-05 14:03 America/New_York\", 2027-01-05T19:03:00Z, "
    "\"20 minutes ago\" or 2A/7F000000";
constexpr std::string_view kMonths = "jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec";
constexpr std::string_view kOrdinal = "(?:st|nd|rd|th)?";

auto AnyOf(std::string_view characters) {
  return [characters](char c) { return characters.find(c) != std::string_view::npos; };
}

// Removes the first match from `text`, and returns its groups.
std::optional<Groups> Extract(std::string& text, const std::string& pattern) {
  std::smatch match;
  if (!std::regex_search(text, match, std::regex(pattern, std::regex::icase))) return std::nullopt;
  Groups groups(match.begin() + 1, match.end());
  text = boost::trim_copy_if(match.prefix().str() + ' ' + match.suffix().str(), AnyOf(" ,"));
  return groups;
}

// A time that is copied from a browser or a document has blanks that do not break, and a true minus.
std::string InAscii(std::string text) {
  for (const auto& [typeset, plain] : {std::pair{"\u00a0", " "}, {"\u202f", " "}, {"\u2212", "-"}})
    boost::replace_all(text, typeset, plain);
  return text;
}

int64_t Number(const std::string& digits) { return digits.empty() ? 0 : std::stoll(digits); }
// Commits bear whole microseconds, so further digits decide nothing.
Duration Fraction(const std::string& digits) { return Number((digits + "000000").substr(0, 6)) * 1us; }

std::optional<chrono::year_month_day> ExtractDate(std::string& text) {
  const auto date = [](const std::string& year, size_t month, const std::string& day) {
    return chrono::year(std::stoi(year)) / static_cast<int>(month) / std::stoi(day);
  };
  const auto month = [](const std::string& name) { return kMonths.find(boost::to_lower_copy(name)) / 4 + 1; };
  if (const auto iso = Extract(text, R"(^(\d{4})[-/](\d\d?)[-/](\d\d?)(?!\d))"))
    return date(iso->at(0), Number(iso->at(1)), iso->at(2));
  Extract(text, "^(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*");
  if (const auto mail = Extract(
          text, fmt::format(R"(^(\d\d?){}\.?[ -]({})[a-z]*,?[ -](\d{{4}})(?!\d))", kOrdinal, kMonths)))
    return date(mail->at(2), month(mail->at(1)), mail->at(0));
  // `date` prints the year after the zone.
  const auto day = Extract(text, fmt::format(R"(^({})[a-z]*\.? +(\d\d?)(?!\d){})", kMonths, kOrdinal));
  const auto year = day ? Extract(text, R"((?:^| )(\d{4})(?!\d))") : std::nullopt;
  if (!year) return std::nullopt;
  return date(year->at(0), month(day->at(0)), day->at(1));
}

// Since midnight.
Result<std::optional<Duration>> ExtractTimeOfDay(std::string& text) {
  auto time = Extract(text, R"((?: at)?[ T_](\d\d?):(\d\d)(?::(\d\d)(?:[.,](\d+))?)?(?: *([ap])\.?m\b\.?)?)");
  if (!time) time = Extract(text, R"((?: at)? (\d\d?)()()() *([ap])\.?m\b\.?)");
  if (!time) return std::nullopt;
  int64_t hour = Number(time->at(0));
  const std::string half = boost::to_lower_copy(time->at(4));
  if ((half.empty() ? hour > 23 : hour < 1 || hour > 12) || Number(time->at(1)) > 59 ||
      Number(time->at(2)) > 59)
    return Fail("a day has no such time");
  if (!half.empty()) hour = hour % 12 + (half == "p" ? 12 : 0);
  return hour * 1h + Number(time->at(1)) * 1min + Number(time->at(2)) * 1s + Fraction(time->at(3));
}

// `local` is what the clock showed, counted as if it were UTC.
std::string WithOffset(WallTime local, int64_t seconds_east) {
  std::string text = FormatExactTime(local);
  const int64_t minutes = std::abs(seconds_east) / 60;
  return fmt::format("\"{}{}{:02}:{:02}\"", text.substr(0, text.rfind('+')), seconds_east < 0 ? '-' : '+',
                     minutes / 60, minutes % 60);
}

Result<WallTime> InNamedZone(WallTime local, const std::string& name, const ZoneRules& rules) {
  const int64_t seconds = local.time_since_epoch() / 1s;
  std::vector<int32_t> offsets;
  for (size_t at = 0; at < rules.size(); ++at) {
    const ZonePeriod& period = rules[at];
    const int64_t utc = seconds - period.offset;
    if (at + 1 < rules.size() && utc >= rules[at + 1].from) continue;
    if (at == 0 || utc >= period.from) offsets.push_back(period.offset);
    if (!offsets.empty()) continue;
    const int32_t before = rules[at - 1].offset;
    return Fail(fmt::format("the clocks of {} skipped that time when they went forward", name),
                fmt::format("the nearest times are {} and {}",
                            WithOffset(WallTime((period.from - 1 + before) * 1s), before),
                            WithOffset(WallTime((period.from + period.offset) * 1s), period.offset)));
  }
  if (offsets.size() == 1) return local - offsets[0] * 1s;
  return Fail(fmt::format("that time occurred twice in {}, since the clocks went back", name),
              fmt::format("give {} for the first, or {} for the second", WithOffset(local, offsets.at(0)),
                          WithOffset(local, offsets.at(1))));
}

// Its name may be in any letter case.
std::optional<ZoneRules> FindZone(const std::string& name) {
  Path path = "/usr/share/zoneinfo";
  for (const Path& part : Path(name)) {
    const std::vector<std::string> names = RealDisk().List(path).value_or(std::vector<std::string>());
    const auto found = std::ranges::find_if(
        names, [&](const std::string& each) { return boost::iequals(each, part.string()); });
    if (found == names.end()) return std::nullopt;
    path /= *found;
  }
  const auto rules = ParseZoneFile(RealDisk().ReadFile(path).value_or(""));
  return rules ? std::optional(*rules) : std::nullopt;
}

Result<WallTime> InZone(WallTime local, std::string zone) {
  // Hours east. Those with several meanings, such as CST, CDT, PST, IST and BST, are left out.
  static const std::map<std::string, int> abbreviations = {
      {"Z", 0},    {"UTC", 0},  {"GMT", 0},  {"EST", -5}, {"EDT", -4},  {"MST", -7}, {"MDT", -6},
      {"PDT", -7}, {"WET", 0},  {"WEST", 1}, {"CET", 1},  {"CEST", 2},  {"MET", 1},  {"MEST", 2},
      {"EET", 2},  {"EEST", 3}, {"JST", 9},  {"KST", 9},  {"AEST", 10}, {"AEDT", 11}};
  if (zone.empty()) {
    return Fail("it has no time zone, and this machine's may not be the one that you mean",
                fmt::format("add an offset, as in {} for UTC, or a name such as America/Chicago",
                            WithOffset(local, 0)));
  }
  if (const auto offset = Extract(zone, R"(^([-+])([01]?\d)(?::?([0-5]\d))?$)")) {
    const Duration east = Number(offset->at(1)) * 1h + Number(offset->at(2)) * 1min;
    return offset->at(0) == "+" ? local - east : local + east;
  }
  if (const auto known = abbreviations.find(boost::to_upper_copy(zone)); known != abbreviations.end())
    return local - known->second * 1h;
  // That one is this machine's.
  if (const auto rules = boost::iequals(zone, "localtime") ? std::nullopt : FindZone(zone))
    return InNamedZone(local, zone, *rules);
  if (std::regex_match(zone, std::regex(R"([01]?\d(:?[0-5]\d)?)"))) {
    return Fail(fmt::format("the offset {} has no sign", zone),
                "put + or - before it. In a URL, a + stands for a space, so write %2B");
  }
  // PostgreSQL takes UTC+2 for two hours west of Greenwich, and most people take it for east.
  return Fail(fmt::format("{} is not a time zone, or has more than one meaning", Quoted(zone)),
              "give an offset such as -06 or +05:30, or a name such as America/Chicago");
}

Result<WallTime> ParseTime(std::string text, const PlantNow& plant_now) {
  static const std::map<char, Duration> units = {
      {'s', 1s}, {'m', 1min}, {'h', 1h}, {'d', 24h}, {'w', 7 * 24h}};
  if (const auto ago = Extract(
          text,
          R"(^(?:(\d{1,4}) *|an? +)(s|secs?|seconds?|mins?|minutes?|m|h|hours?|d|days?|weeks?) +ago$)")) {
    const Result<WallTime> now = plant_now();
    if (!now) {
      return Fail("that counts from the plant's clock, and " + now.error().message,
                  "give the time itself, with its zone");
    }
    return chrono::floor<chrono::microseconds>(*now) -
           (ago->at(0).empty() ? 1 : Number(ago->at(0))) * units.at(boost::to_lower_copy(ago->at(1))[0]);
  }
  if (const auto epoch = Extract(text, R"(^@?([1-3]\d{9})(?:\.(\d+))?$)"))
    return WallTime(Number(epoch->at(0)) * 1s + Fraction(epoch->at(1)));
  if (Extract(text, R"(^\d\d?[-/.]\d\d?[-/.]\d\d)"))
    return Fail("it may have the day or the month first", "put the year first, as in 2027-01-05");

  if (Extract(text, R"(^(yesterday|today|last|now)\b)"))
    return Fail("that may mean another day or moment to the plant than to you");
  text = std::regex_replace(text, std::regex(R"(^(\d{4})(\d\d)(\d\d)[Tt](\d\d)(\d\d)(\d\d))"),
                            "$1-$2-$3 $4:$5:$6");

  const std::optional<Duration> time_of_day = TRY(ExtractTimeOfDay(text));
  const std::optional<chrono::year_month_day> date = ExtractDate(text);
  if (!date) return Fail("it is neither a date and time nor a WAL position");
  if (!date->ok() || date->year() < 1971y || date->year() > 2099y)
    return Fail("there is no such date between 1971 and 2099");
  if (!time_of_day && (text.starts_with('-') || text.starts_with('+')))
    return Fail("what follows the date may be a time of day or an offset");
  return InZone(chrono::sys_days(*date) + time_of_day.value_or(0s), text);
}

}  // namespace

Result<std::variant<WallTime, Lsn>> ParseRestoreTarget(std::string_view text, const PlantNow& plant_now) {
  if (text.size() > kMaxLength) return Fail("that is too long for a time or a WAL position", kExamples);
  const std::string trimmed = boost::trim_copy_if(InAscii(std::string(text)), AnyOf(" \t\r\n'\""));
  if (const Result<Lsn> position = ParseLsn(trimmed)) return *position;
  const Result<WallTime> time = WithHint(ParseTime(trimmed, plant_now), kExamples);
  if (time) return *time;
  return Fail(fmt::format("cannot restore {}: {}", Quoted(text), time.error().message), time.error().hint);
}

Result<NamedMoment> ParseNamedMoment(std::string text, const PlantNow& plant_now) {
  const auto period = Extract(text, R"(\bperiod +([1-9]\d{0,8}) *$)");
  return NamedMoment{TRY(ParseRestoreTarget(text, plant_now)),
                     static_cast<uint32_t>(period ? Number(period->at(0)) : 0)};
}

std::string FormatMoment(const NamedMoment& moment) {
  const WallTime* const time = std::get_if<WallTime>(&moment.at);
  return (time != nullptr ? FormatExactTime(*time) : FormatLsn(std::get<Lsn>(moment.at))) +
         (moment.period != 0 ? fmt::format(" period {}", moment.period) : "");
}

std::string FormatExactTime(WallTime time) {
  const std::string fraction = fmt::format(".{:06}", time.time_since_epoch() % 1s / 1us);
  return fmt::format("{:%F %T}{}+00", fmt::gmtime(chrono::system_clock::to_time_t(time)),
                     boost::trim_right_copy_if(fraction, AnyOf("0.")));
}

}  // namespace pgdiode
