#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <string>

namespace pgdiode {

using Json = nlohmann::ordered_json;

// These follow a dotted path through JSON of any shape, since a status may come from another release, or from
// something that is no node at all. What is missing, or of another type, is null, nothing, "" or false.
const Json& At(const Json& json, std::string_view path);
std::optional<double> NumberAt(const Json& json, std::string_view path);
std::string TextAt(const Json& json, std::string_view path);
bool IsTrueAt(const Json& json, std::string_view path);

inline Json OrNull(const std::optional<double>& number) { return number ? Json(*number) : Json(); }

// ASCII, ending in a newline. Bytes that are not UTF-8 are replaced.
std::string Dump(const Json& json, int indent = -1);

}  // namespace pgdiode
