#include "base/text/json.h"

namespace pgdiode {

const Json& At(const Json& json, std::string_view path) {
  static const Json null;
  for (const Json* at = &json;;) {
    const size_t dot = path.find('.');
    const auto found = at->find(path.substr(0, dot));
    if (found == at->end()) return null;
    if (dot == std::string_view::npos) return *found;
    at = &*found;
    path.remove_prefix(dot + 1);
  }
}

std::optional<double> NumberAt(const Json& json, std::string_view path) {
  const Json& value = At(json, path);
  return value.is_number() ? std::optional(value.get<double>()) : std::nullopt;
}

std::string TextAt(const Json& json, std::string_view path) {
  const Json& value = At(json, path);
  return value.is_string() ? value.get<std::string>() : "";
}

bool IsTrueAt(const Json& json, std::string_view path) { return At(json, path) == true; }

std::string Dump(const Json& json, int indent) {
  return json.dump(indent, ' ', /*ensure_ascii=*/true, Json::error_handler_t::replace) + "\n";
}

}  // namespace pgdiode
