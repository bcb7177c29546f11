#include "standby/readers/locale_paths.h"

#include <fmt/format.h>

#include <regex>
#include <sstream>

#include "primary/collations.h"

namespace pgdiode {
namespace {

constexpr const char* kSystemLocales = "/usr/lib/locale";

// As _nl_normalize_codeset() in glibc.
std::string NormalCodeset(const std::string& codeset) {
  std::string normal;
  for (const unsigned char letter : codeset) {
    if (std::isalnum(letter) != 0) normal += static_cast<char>(std::tolower(letter));
  }
  if (normal.empty()) return "";
  return (normal.find_first_not_of("0123456789") == std::string::npos ? ".iso" : ".") + normal;
}

// As _nl_make_l10nflist() in glibc.
std::set<std::string> Spellings(const std::string& name) {
  static const std::regex form("([^_.@]*)(_[^.@]*)?([.][^@]*)?(@.*)?");
  std::smatch part;
  if (!std::regex_match(name, part, form)) return {name};
  std::set<std::string> spellings;
  for (const std::string& territory : {part.str(2), std::string()}) {
    for (const std::string& codeset : {part.str(3), NormalCodeset(part.str(3)), std::string()}) {
      for (const std::string& modifier : {part.str(4), std::string()})
        spellings.insert(fmt::format("{}{}{}{}", part.str(1), territory, codeset, modifier));
    }
  }
  return spellings;
}

}  // namespace

std::set<std::string> LocalePaths(const Inventory& plant, const std::string& locpath) {
  std::set<std::string> names;
  for (const Inventory::Collation& collation : plant.collations) {
    if (collation.provider == "libc" && !SortsByBytes(collation.locale))
      names.merge(Spellings(collation.locale));
  }
  for (const auto& [key, digest] : plant.format_digests)
    names.merge(Spellings(key.substr(key.find('=') + 1)));
  if (names.empty()) return {};
  std::set<std::string> paths = {fmt::format("{}/locale-archive", kSystemLocales)};
  std::istringstream roots(locpath + ':' + kSystemLocales);
  for (std::string root; std::getline(roots, root, ':');) {
    if (root.empty()) continue;
    for (const std::string& name : names) paths.insert(fmt::format("{}/{}", root, name));
  }
  return paths;
}

}  // namespace pgdiode
