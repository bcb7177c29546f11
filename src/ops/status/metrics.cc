#include "ops/status/metrics.h"

#include <cmath>

#include "link/plants/health.h"
#include "ops/status/fields.h"
#include "pgformat/lsn.h"

namespace pgdiode {
namespace {

std::optional<double> ValueOf(const Json& json, StatusField::Type type) {
  // 1 if a text or a list has anything in it. The words themselves would make poor labels.
  if (json.is_array()) return !json.empty();
  if (json.is_string() && type == StatusField::kText) return !json.get<std::string>().empty();
  if (json.is_number()) return json.get<double>();
  if (json.is_boolean()) return json.get<bool>();
  if (const auto lsn = ParseLsn(json.is_string() ? json.get<std::string>() : "")) return *lsn;
  return type == StatusField::kAge ? std::optional(HUGE_VAL) : std::nullopt;
}

// `,name="value"`. One byte that is not UTF-8 would make Prometheus refuse the whole scrape.
std::string Label(std::string_view name, const std::string& value) {
  std::string label = fmt::format(",{}=\"", name);
  for (const char c : Json::parse(Dump(value)).get<std::string>()) {
    if (c == '\\' || c == '"' || c == '\n') label += '\\';
    label += c == '\n' ? 'n' : c;
  }
  return label + '"';
}

class Exposition {
 public:
  explicit Exposition(std::string labels) : labels_(std::move(labels)) {}

  void Add(std::string_view name, std::string_view help, double value, std::string_view labels = "") {
    const auto out = std::back_inserter(text_);
    if (std::exchange(last_, name) != name) {
      fmt::format_to(out, "# HELP pgdiode_{0} {1}.\n# TYPE pgdiode_{0} {2}\n", name, help,
                     name.ends_with("_total") ? "counter" : "gauge");
    }
    fmt::format_to(out, "pgdiode_{}{{{}{}}} {}\n", name, labels_, labels,
                   std::isinf(value) ? "+Inf" : fmt::format("{}", value));
  }
  const std::string& text() const { return text_; }

 private:
  const std::string labels_;
  std::string_view last_;
  std::string text_;
};

}  // namespace

std::string Metrics(const Json& status) {
  const std::string role = TextAt(status, "role");
  const std::string historian = role == "hub" ? "" : Label("historian", TextAt(status, "historian"));
  Exposition out((historian + Label("role", role)).substr(1));
  std::string about;
  for (const char* key : {"version", "name", "mirror_role"}) about += Label(key, TextAt(status, key));
  out.Add("info", "What the node is", 1, about);
  for (int i = 0; i <= static_cast<int>(role == "sender" ? State::kSpare : State::kHalted); ++i) {
    const char* state = StateName(static_cast<State>(i));
    out.Add("state", "1 for the node's state", TextAt(status, "state") == state, Label("state", state));
  }
  if (const std::string cause = TextAt(status, "cause"); !cause.empty())
    out.Add("state_cause", "Why the node is not live", 1, Label("cause", cause));

  for (const StatusField* field : StatusFieldsOf(role)) {
    if (field->metric.empty()) continue;
    const Json& json = At(status, field->path);
    if (field->type != StatusField::kObject) {
      if (const auto value = ValueOf(json, field->type)) out.Add(field->metric, field->help, *value);
      continue;
    }
    for (const auto& [cause, count] : json.items()) {
      if (count.is_number()) out.Add(field->metric, field->help, count, Label("cause", cause));
    }
  }
  for (const Json& each : At(status, "historians")) {
    out.Add("hub_historian_live", "Whether a live mirror of the historian answers the hub",
            TextAt(each, "state") == "live", Label("historian", TextAt(each, "name")));
  }
  return out.text();
}

}  // namespace pgdiode
