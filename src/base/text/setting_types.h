// The types of a setting, and the two ways of having no default value.
#pragma once

#include <string>
#include <vector>

namespace pgdiode::setting {

struct Text {};
struct Name {};  // A text that is taken as VisibleName() gives it.
struct File {};  // A path. A relative one starts at the configuration file's directory.
struct Address {};
struct Addresses {};  // A list, or one address alone.
struct Words {};      // A list of texts, or one alone.
struct Names {};      // The same of names.
struct Flag {};
struct Number {
  double least, most;
};
struct Whole {
  double least, most;
};
struct Choice {
  std::vector<std::string> choices;  // They match in any letter case.
};
struct Table {};  // Any keys, each with a text, number or flag.

struct Required {};
struct Unset {
  std::string shown = "none";  // What the reference gives as the default.
};

}  // namespace pgdiode::setting
