#include "base/text/toml_file.h"

#include <fmt/ranges.h>
#include <toml++/toml.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <cmath>
#include <regex>
#include <set>
#include <sstream>

#include "base/text/quote.h"

namespace pgdiode {
namespace {

constexpr size_t kMostKeysListed = 60;
// Each dot of a key is a table within a table, and the parser recurses through those with no limit of its
// own.
constexpr int kMaxDotsInALine = 250;

// A misspelt name, and no part of a secret that was pasted in the wrong place.
bool IsWords(const std::string& key) {
  static const std::regex words(R"(([a-z_]+\.(\d{1,3}\.)?)?[a-z_-]*[g-z_][a-z_-]*)", std::regex::icase);
  return key.size() <= 40 && std::regex_match(key, words);
}

std::optional<std::string> ScalarText(const toml::node& node) {
  if (node.is_boolean()) return fmt::format("{}", node.as_boolean()->get());
  if (node.is_integer()) return fmt::format("{}", node.as_integer()->get());
  if (node.is_floating_point()) return fmt::format("{}", node.as_floating_point()->get());
  std::optional<std::string> text = node.value<std::string>();
  return text && text->find('\0') != std::string::npos ? std::nullopt : text;
}

}  // namespace

struct TomlFile::State {
  Path path;
  bool secret;
  toml::table table;
  std::set<std::string> asked;
  std::set<std::string> listed;  // The tables whose names were asked for.
  std::optional<Error> problem;
  bool misshapen = false;  // A table could not be read, so that nothing has asked for its keys.

  const toml::node* Find(const std::string& key) {
    asked.insert(key);
    return table.at_path(key).node();
  }

  std::string Where(const toml::node* node) const {
    return node ? fmt::format("{}, line {}", path.string(), node->source().begin.line) : path.string();
  }

  void Note(const toml::node* node, const std::string& what, const std::string& hint = {}) {
    if (!problem) problem = Error{Where(node) + ": " + what, hint};
  }

  // ", not 12", to end a complaint.
  std::string Given(const toml::node& node) const {
    if (secret || node.is_table() || node.is_array()) return "";
    std::ostringstream text;
    node.visit([&](const auto& value) { text << value; });
    return ", not " + text.str();
  }

  // A hint that lists the keys. Of many like tables, only those of the one at `prefix` are worth listing.
  std::string KeysNear(std::string prefix) const {
    std::set<std::string> known;
    for (const std::string& each : asked) {
      if (prefix.ends_with("].") ? each.starts_with(prefix) : each.find('[') == std::string::npos)
        known.insert(each);
    }
    if (known.size() <= kMostKeysListed && listed.empty())
      return fmt::format("its keys are {}", fmt::join(known, ", "));
    known.insert(listed.begin(), listed.end());
    for (;; prefix.resize(prefix.rfind('.', std::max<size_t>(prefix.size(), 2) - 2) + 1)) {
      if (prefix == ".") prefix.clear();
      std::set<std::string> names;
      for (auto each = known.lower_bound(prefix); each != known.end() && each->starts_with(prefix); ++each)
        names.insert(each->substr(prefix.size(), each->find('.', prefix.size()) - prefix.size()));
      if (prefix.empty()) return fmt::format("at its top it takes {}", fmt::join(names, ", "));
      if (!names.empty())
        return fmt::format("[{}] takes {}", prefix.substr(0, prefix.size() - 1), fmt::join(names, ", "));
    }
  }

  Result<> CheckAllAsked() const {
    std::vector<std::pair<std::string, const toml::table*>> tables{{"", &table}};
    while (!tables.empty()) {
      const auto [prefix, next] = tables.back();
      tables.pop_back();
      for (const auto& [name, node] : *next) {
        const std::string key = prefix + std::string(name.str());
        if (asked.contains(key) && node.is_array_of_tables()) {
          for (size_t i = 0; i < node.as_array()->size(); ++i)
            tables.emplace_back(fmt::format("{}[{}].", key, i), (*node.as_array())[i].as_table());
        }
        if (asked.contains(key) && name.str().find('.') == std::string_view::npos) continue;
        if (node.is_table()) {
          tables.emplace_back(key + ".", node.as_table());
          continue;
        }
        return Fail(fmt::format("{}: {} is not a key of this file", Where(&node),
                                secret && !IsWords(key) ? "this" : '"' + key + '"'),
                    KeysNear(prefix));
      }
    }
    return {};
  }
};

TomlFile::TomlFile(std::unique_ptr<State> state) : state_(std::move(state)) {}
TomlFile::TomlFile(TomlFile&&) noexcept = default;
TomlFile::~TomlFile() = default;

static std::map<Path, std::string>& Substitutes() {
  static std::map<Path, std::string> texts;
  return texts;
}

void TomlFile::Substitute(const Path& path, std::string text) { Substitutes()[path] = std::move(text); }

Result<TomlFile> TomlFile::Load(const Path& path, bool secret) {
  if (Substitutes().contains(path)) return Parse(Substitutes().at(path), path, secret);
  return Parse(TRY(RealDisk().ReadFile(path, kMaxBytes)), path, secret);
}

Result<TomlFile> TomlFile::Parse(const std::string& text, const Path& path, bool secret) {
  std::istringstream lines(text);
  std::string line;
  for (size_t number = 1; std::getline(lines, line); ++number) {
    if (std::ranges::count(line, '.') <= kMaxDotsInALine) continue;
    return Fail(fmt::format("{}, line {}: it has over {} dots", path.string(), number, kMaxDotsInALine),
                "break a long list into several lines");
  }
  try {
    return TomlFile(std::make_unique<State>(State{path, secret, toml::parse(text)}));
  } catch (const toml::parse_error& error) {
    return Fail(
        fmt::format("{}, line {}: {}", path.string(), error.source().begin.line,
                    secret ? "this is not TOML" : error.description()),
        "the file must be TOML in UTF-8, with text in double quotes, and only plain blanks and line ends");
  }
}

void TomlFile::Complain(const std::string& key, const std::string& problem, const std::string& hint) {
  state_->Note(state_->Find(key), key + " " + problem, hint);
}

void TomlFile::ComplainOfTable(const std::string& key, const std::string& problem, const std::string& hint) {
  state_->Note(state_->table.at_path(key).node(), fmt::format("[{}] {}", key, problem), hint);
}

bool TomlFile::Has(const std::string& key) const { return state_->Find(key) != nullptr; }

bool TomlFile::HasTable(const std::string& key) const { return state_->table.at_path(key).is_table(); }

std::string TomlFile::Text(const std::string& key, const std::optional<std::string>& fallback) {
  const toml::node* node = state_->Find(key);
  if (!node && !fallback) Complain(key, "is missing");
  if (!node) return fallback.value_or("");
  if (!node->is_string()) Complain(key, "must be text in double quotes" + state_->Given(*node));
  std::string text = node->value_or(std::string());
  if (text.empty() && !fallback) Complain(key, "must not be empty");
  if (text.find('\0') != std::string::npos) Complain(key, "must not hold a zero byte");
  return text;
}

std::string TomlFile::Choice(const std::string& key, const std::vector<std::string>& choices) {
  const std::string text = Text(key, choices.front());
  for (const std::string& choice : choices) {
    if (boost::iequals(text, choice)) return choice;
  }
  Complain(key, fmt::format("must be \"{}\"{}", fmt::join(choices, "\" or \""),
                            state_->Given(*state_->Find(key))));
  return choices.front();
}

double TomlFile::Number(const std::string& key, double least, double most, std::optional<double> fallback) {
  const toml::node* node = state_->Find(key);
  if (!node && !fallback) Complain(key, "is missing");
  if (!node) return fallback.value_or(least);
  const std::optional<double> number = node->value<double>();
  if (number && *number >= least && *number <= most) return *number;
  Complain(key, fmt::format("must be a number from {} to {}{}", least, most, state_->Given(*node)),
           node->is_string() ? "write it with no quotes and no unit" : "");
  return least;
}

uint64_t TomlFile::Whole(const std::string& key, double least, double most, std::optional<double> fallback) {
  const double number = Number(key, least, most, fallback);
  if (number != std::floor(number))
    Complain(key, "must be a whole number" + state_->Given(*state_->Find(key)));
  return static_cast<uint64_t>(number);
}

Path TomlFile::FilePath(const std::string& key) {
  return std::filesystem::absolute(state_->path).parent_path() / Text(key);
}

Endpoint TomlFile::ParseAddress(const std::string& key, const std::string& text) {
  const auto endpoint = Endpoint::Parse(text);
  if (!endpoint) Complain(key, "is wrong: " + endpoint.error().message, endpoint.error().hint);
  return endpoint.value_or(Endpoint{});
}

Endpoint TomlFile::Address(const std::string& key) { return ParseAddress(key, Text(key)); }

std::optional<Endpoint> TomlFile::OptionalAddress(const std::string& key) {
  return Has(key) ? std::optional(Address(key)) : std::nullopt;
}

std::vector<Endpoint> TomlFile::Addresses(const std::string& key, size_t least) {
  const toml::node* node = state_->Find(key);
  if (node && !node->is_array()) return {Address(key)};
  std::vector<Endpoint> endpoints;
  std::set<std::string> seen;
  for (size_t i = 0; node && i < node->as_array()->size(); ++i) {
    const toml::node& item = (*node->as_array())[i];
    if (!item.is_string()) Complain(key, "must list addresses in double quotes" + state_->Given(item));
    endpoints.push_back(ParseAddress(key, item.value_or(std::string())));
    if (!seen.insert(endpoints.back().Text()).second)
      Complain(key, "lists " + endpoints.back().Text() + " twice");
  }
  if (endpoints.size() < least)
    Complain(key, "must list at least one address", "write it like [\"10.0.0.2:6181\"]");
  return endpoints;
}

std::vector<std::string> TomlFile::Words(const std::string& key) {
  const toml::node* node = state_->Find(key);
  if (!node || !node->is_array()) return {Text(key)};
  std::vector<std::string> words;
  for (size_t i = 0; i < node->as_array()->size(); ++i) words.push_back(Text(fmt::format("{}[{}]", key, i)));
  return words;
}

bool TomlFile::Flag(const std::string& key) {
  const toml::node* node = state_->Find(key);
  if (node && node->is_boolean()) return node->as_boolean()->get();
  Complain(key, node ? "must be true or false, with no quotes" + state_->Given(*node) : "is missing");
  return false;
}

std::map<std::string, std::string> TomlFile::Table(const std::string& key) {
  const toml::node* top = state_->Find(key);
  if (!top || !top->is_table()) {
    Complain(key, top ? "must be a table" : "is missing");
    return {};
  }
  std::map<std::string, std::string> values;
  for (std::vector<std::pair<std::string, const toml::table*>> tables{{"", top->as_table()}};
       !tables.empty();) {
    const auto [prefix, next] = tables.back();
    tables.pop_back();
    for (const auto& [part, node] : *next) {
      const std::string name = prefix + std::string(part.str());
      if (node.is_table()) {
        tables.emplace_back(name + ".", node.as_table());
      } else if (const std::optional<std::string> text = ScalarText(node); !text) {
        state_->Note(&node, fmt::format("{}.{} must be text, a number, true or false", key, name));
      } else if (!values.emplace(name, *text).second) {
        state_->Note(&node, fmt::format("{}.{} is given twice", key, name));
      }
    }
  }
  return values;
}

std::vector<std::string> TomlFile::Names(const std::string& key) {
  state_->listed.insert(key);
  const toml::node* top = state_->table.at_path(key).node();
  if (top && !top->is_table()) {
    Complain(key, "must be a table", "write its heading with one pair of brackets");
    state_->misshapen = true;
  }
  if (!top || !top->is_table()) return {};
  std::vector<std::string> names;
  for (const auto& [name, node] : *top->as_table()) {
    const auto plain = [](unsigned char c) { return std::isalnum(c) || c == '-' || c == '_'; };
    if (!name.empty() && std::ranges::all_of(name.str(), plain)) {
      names.emplace_back(name.str());
    } else {
      state_->Note(&node, fmt::format("{} cannot be a name in [{}]", Quoted(name.str()), key),
                   "use letters, digits, hyphens and underscores");
      state_->misshapen = true;
    }
  }
  return names;
}

std::string TomlFile::Where(const std::string& key) const {
  return state_->Where(state_->table.at_path(key).node());
}

size_t TomlFile::CountTables(const std::string& key) {
  const toml::node* node = state_->Find(key);
  if (node && node->is_array_of_tables()) return node->as_array()->size();
  if (node) Complain(key, fmt::format("must be written as [[{}]], with two pairs of brackets", key));
  return 0;
}

Result<> TomlFile::Finish() const {
  if (!state_->misshapen) TRY(state_->CheckAllAsked());
  return FirstProblem();
}

Result<> TomlFile::FirstProblem() const {
  if (state_->problem) return Fail(*state_->problem);
  return {};
}

}  // namespace pgdiode
