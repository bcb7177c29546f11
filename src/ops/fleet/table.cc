#include "ops/fleet/table.h"

#include <fmt/core.h>

#include <boost/locale/encoding_utf.hpp>

#include "base/result.h"
#include "base/text/printable.h"
#include "base/units.h"
#include "ops/fleet/summary.h"

namespace pgdiode {
namespace {

using Row = std::vector<std::string>;

std::u32string Characters(const std::string& text) {
  return boost::locale::conv::utf_to_utf<char32_t>(Printable(text));
}

// All output goes through here.
std::string Aligned(const std::vector<Row>& rows) {
  constexpr size_t kWidest = 64;
  std::vector<size_t> widths;
  for (const Row& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t i = 0; i < row.size(); ++i)
      widths[i] = std::max(widths[i], std::min(Characters(row[i]).size(), kWidest));
  }
  std::u32string text;
  for (const Row& row : rows) {
    for (size_t i = 0; i < row.size(); ++i) {
      std::u32string cell = Characters(row[i]);
      if (i + 1 < row.size()) cell.resize(std::max(cell.size(), widths[i]) + 2, U' ');
      text += cell;
    }
    text += U'\n';
  }
  return boost::locale::conv::utf_to_utf<char>(text);
}

std::string Count(double number) { return fmt::format("{}", number); }
std::string Percent(double ratio) { return fmt::format("{:.1f}%", 100 * ratio); }
std::string Megabits(double bytes_per_second) {
  return fmt::format("{:.1f} Mbit/s", bytes_per_second * 8e-6);
}

std::string Shown(const Json& json, std::string_view path, std::string (*format)(double)) {
  const std::optional<double> number = NumberAt(json, path);
  return number ? format(*number) : "unknown";
}

// Empty unless the first is known.
std::string PartOf(const Json& json, std::string_view part, std::string_view whole,
                   std::string (*format)(double)) {
  return NumberAt(json, part) ? Shown(json, part, format) + " of " + Shown(json, whole, format) : "";
}

std::string Loss(const Json& summary) {
  return PartOf(summary, "link.loss_ratio", "plant.budget.loss_ratio", Percent);
}

std::string Holes(const Json& summary) {
  if (IsTrueAt(summary, "holes.lost")) return "lost";
  const std::optional<double> count = NumberAt(summary, "holes.count");
  if (!count) return "";
  return *count == 0 ? "none" : fmt::format("{} in {}", Shown(summary, "holes.bytes", FormatBytes), *count);
}

std::string Plant(const Json& summary) {
  const std::string state = TextAt(summary, "plant.state");
  return state == "silent" ? "silent for " + Shown(summary, "plant.heard_seconds_ago", FormatSeconds) : state;
}

std::string LiveOfAll(const Json& summary, std::string_view role) {
  int live = 0;
  int all = 0;
  for (const Json& node : At(summary, "nodes")) {
    all += TextAt(node, "role") == role;
    live += TextAt(node, "role") == role && TextAt(node, "state") == "live";
  }
  return all == 0 ? "" : fmt::format("{} of {}", live, all);
}

std::string Who(const Json& problem) {
  const Json& nodes = At(problem, "nodes");
  if (nodes.size() == 1 && nodes.front().is_string()) return nodes.front();
  return fmt::format("{} nodes", nodes.size());
}

std::string Explained(const Json& problem) {
  return Error{TextAt(problem, "text"), TextAt(problem, "hint")}.Text();
}

std::string Progress(const Json& work) {
  const auto size = [&](const char* key) {
    return static_cast<uint64_t>(std::clamp(NumberAt(work, key).value_or(0), 0.0, 1e18));
  };
  if (size("bytes") == 0) return TextAt(work, "doing");
  return TextAt(work, "doing") + ": " + FormatProgress(size("bytes"), size("estimated_bytes"));
}

}  // namespace

std::string FleetTable(const Json& fleet) {
  std::vector<Row> rows = {{"HISTORIAN", "STATE", "LAG", "MIRRORS", "RECEIVERS", "LOSS", "HOLES", "PLANT"}};
  std::vector<Row> notes;
  for (const Json& h : At(fleet, "historians")) {
    const std::string name = TextAt(h, "name");
    rows.push_back({name, TextAt(h, "state"), Shown(h, "lag_seconds", FormatSeconds), LiveOfAll(h, "mirror"),
                    LiveOfAll(h, "receiver"), Loss(h), Holes(h), Plant(h)});
    std::ranges::replace(rows.back(), "", "-");
    for (const Json& problem : At(h, "problems")) notes.push_back({name, Who(problem), Explained(problem)});
    for (const Json& work : At(h, "work")) notes.push_back({name, TextAt(work, "node"), Progress(work)});
  }
  std::vector<Row> hubs = {{"HUB", "STATE", "ADDRESS"}};
  for (const Json& hub : At(fleet, "hubs")) {
    const std::string name = TextAt(hub, "name");
    hubs.push_back({name, TextAt(hub, "state"), TextAt(hub, "listen")});
    std::ranges::replace(hubs.back(), "", "-");
    for (const Json& problem : At(hub, "problems")) notes.push_back({name, "hub", Explained(problem)});
    if (NumberAt(hub, "more_problems") > 0)
      notes.push_back({name, "hub", fmt::format("and {} more", Shown(hub, "more_problems", Count))});
  }
  return Aligned(rows) + (hubs.size() == 1 ? "" : "\n" + Aligned(hubs)) +
         (notes.empty() ? "" : "\n" + Aligned(notes));
}

std::string NodeTable(const Json& report) {
  const Json summary = Summarize(std::array{std::make_shared<const Json>(report)});
  const bool mirror = TextAt(report, "role") == "mirror";
  std::vector<Row> rows = {
      {"Node", NameOf(report)},
      {"Historian", TextAt(report, "historian")},
      {"State", TextAt(report, "state")},
      {"Lag", mirror ? Shown(report, "lag_seconds", FormatSeconds) : ""},
      {"Current as of", TextAt(report, "current_as_of")},
      {"Readers", IsTrueAt(report, "open")       ? "admitted"
                  : At(report, "open").is_null() ? ""
                                                 : "refused: " + TextAt(report, "closed_because")},
      {"WAL on the plant", TextAt(report, "plant.flushed_lsn")},
      {"WAL received", TextAt(report, "received_lsn")},
      {"WAL replayed", TextAt(report, "replayed_lsn")},
      {"Link", PartOf(summary, "link.bytes_per_second", "plant.budget.bytes_per_second", Megabits)},
      {"Loss", Loss(summary)},
      {"Holes", Holes(summary)},
      {"Spool", PartOf(report, "spool.bytes", "spool.quota_bytes", FormatBytes)},
      {"Sessions", PartOf(report, "sessions", "max_sessions", Count)},
      {"Mirrors that answer", PartOf(report, "mirrors_answering", "mirrors", Count)},
      {"Plant", TextAt(report, "role") == "hub" ? "" : Plant(summary)},
      {"Plant's slot", PartOf(report, "plant.slot_bytes", "plant.slot_limit_bytes", FormatBytes)},
  };
  for (const Json& key : At(report, "keys"))
    rows.push_back(
        {"Key", fmt::format("{} {} {}", TextAt(key, "kind"), TextAt(key, "id"), TextAt(key, "state"))});
  for (const Json& work : At(summary, "work")) rows.push_back({"Progress", Progress(work)});
  for (const Json& problem : At(summary, "problems")) rows.push_back({"Problem", Explained(problem)});
  std::erase_if(rows, [](const Row& row) { return row.back().empty(); });
  return Aligned(rows);
}

}  // namespace pgdiode
