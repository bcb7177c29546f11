#include "hub/node/removals.h"

#include <toml++/toml.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <set>
#include <sstream>

#include "base/text/toml_file.h"
#include "base/text/visible_name.h"
#include "hub/node/hub_settings.h"
#include "hub/node/people.h"

namespace pgdiode {
namespace {

Result<toml::table> Parse(const std::string& text) {
  TRY(TomlFile::Parse(text, "the file",
                      /*secret=*/true));  // So the parser neither throws nor runs out of stack.
  return toml::parse(text);
}

std::string TextOf(const toml::table& table) {
  std::ostringstream text;
  text << table << '\n';
  return text.str();
}

// The table that has the people. Null if there is none.
toml::table* HubIn(toml::table& file, PeoplesFile kind) {
  return kind == PeoplesFile::kOfHub ? &file : file["hub"].as_table();
}

std::vector<toml::table*> TablesOf(toml::table& hub, std::string_view key) {
  std::vector<toml::table*> tables;
  if (toml::array* const all = hub[key].as_array()) {
    for (toml::node& node : *all) {
      if (node.is_table()) tables.push_back(node.as_table());
    }
  }
  return tables;
}

std::string Word(const toml::node& node) { return VisibleName(node.value_or(std::string())); }
std::string Word(const toml::table& table, std::string_view key) {
  return table.contains(key) ? Word(*table.get(key)) : "";
}

toml::table* Named(toml::table& hub, std::string_view key, const std::string& name) {
  for (toml::table* table : TablesOf(hub, key)) {
    if (Word(*table, "name") == name) return table;
  }
  return nullptr;
}

bool HasNoLogin(const toml::table& person) { return boost::iequals(Word(person, "login"), "none"); }

// A list, or one word alone.
std::set<std::string> Words(const toml::table& table, std::string_view key) {
  std::set<std::string> words;
  if (const toml::array* const list = table[key].as_array()) {
    for (const toml::node& word : *list) words.insert(Word(word));
  } else if (table.contains(key)) {
    words.insert(Word(table, key));
  }
  return words;
}

// Returns whether there was any such word.
bool EraseWords(toml::table& table, std::string_view key, const auto& is_gone) {
  toml::array kept;
  const std::set<std::string> words = Words(table, key);
  for (const std::string& word : words) {
    if (!is_gone(word)) kept.push_back(word);
  }
  if (kept.size() == words.size()) return false;
  table.insert_or_assign(key, std::move(kept));
  return true;
}

// A value of a file. One in a [[table]] is known by that table's name or role.
struct Value {
  uint32_t line = 0;
  std::string table;  // Empty outside a [[table]].
  std::string path;
  bool of_person = false;
};

// In the order of the file.
std::vector<Value> ValuesOf(const toml::table& file) {
  std::vector<Value> values;
  for (std::vector<std::pair<const toml::table*, Value>> next = {{&file, {}}}; !next.empty();) {
    const auto [table, outer] = next.back();
    next.pop_back();
    for (const auto& [key, node] : *table) {
      Value value = outer;
      value.line = node.source().begin.line;
      value.path += "." + std::string(key.str());
      if (node.is_table() && !node.as_table()->is_inline()) {
        next.emplace_back(node.as_table(), value);
      } else if (node.is_array_of_tables() && !node.as_array()->front().as_table()->is_inline()) {
        for (const toml::node& each : *node.as_array()) {
          const std::string name =
              value.path + Word(*each.as_table(), "name") + Word(*each.as_table(), "role");
          next.emplace_back(each.as_table(), Value{0, name, name, key.str() == "person"});
        }
      } else {
        values.push_back(std::move(value));
      }
    }
  }
  std::ranges::stable_sort(values, {}, &Value::line);
  return values;
}

// A file that is cut short lacks the end of the earlier one. If that end is only one person, it is a removal.
bool MayBeCutShort(const toml::table& refused, const toml::table& earlier) {
  std::vector<Value> before = ValuesOf(earlier);
  if (!before.empty() && before.back().of_person) {
    const std::string last = before.back().table;
    while (!before.empty() && before.back().table == last) before.pop_back();
  }
  const std::vector<Value> now = ValuesOf(refused);
  const auto has = [&](const Value& value) { return std::ranges::count(now, value.path, &Value::path) > 0; };
  const std::vector<Value> all = ValuesOf(earlier);
  return !before.empty() && !has(before.back()) && !has(all.back());
}

// Only a table, or a list of tables, could hold people.
bool HasUnknownTable(const toml::table& table, const toml::table& earlier,
                     const std::set<std::string>& known) {
  return std::ranges::any_of(table, [&](const auto& entry) {
    const auto& [key, node] = entry;
    return (node.is_table() || node.is_array_of_tables()) && !earlier.contains(key) &&
           !known.contains(std::string(key.str()));
  });
}

// Whether people's tables are all well-shaped, and have only their own keys.
bool HasOnlyKnownKeys(toml::table& hub) {
  for (const auto& [key, settings] :
       {std::pair{"person", &PersonSettingList()}, {"group", &GroupSettingList()}}) {
    const toml::array* const all = hub[key].as_array();
    if (hub.contains(key) && (all == nullptr || all->size() != TablesOf(hub, key).size())) return false;
    for (const toml::table* table : TablesOf(hub, key)) {
      if (Word(*table, "name").empty()) return false;
      for (const auto& entry : *table) {
        const auto is_it = [&](const SettingSpec& setting) { return entry.first.str() == setting.key; };
        if (std::ranges::none_of(*settings, is_it)) return false;
      }
    }
  }
  return true;
}

// A person whose heading is lost, or who stands under another table.
bool HasStrayPerson(const toml::table& file, PeoplesFile kind) {
  const std::string top = kind == PeoplesFile::kOfHub ? "." : ".hub.";
  return std::ranges::any_of(ValuesOf(file), [&](const Value& value) {
    const bool of_people = value.of_person ||
                           value.path.find(".person", value.table.size()) != std::string::npos ||
                           value.path.ends_with(".password");
    return of_people && !value.path.starts_with(top + "person");
  });
}

}  // namespace

Result<> CheckTellsOfRemovals(const std::string& refused, const std::string& earlier, PeoplesFile kind) {
  toml::table file = TRY(Parse(refused));
  toml::table before = TRY(Parse(earlier));
  toml::table* const hub = HubIn(file, kind);
  if (hub == nullptr || MayBeCutShort(file, before)) return Fail("it may have been cut short");
  const std::set<std::string> of_hub = {
      "person",   "group",    "mapping", "historian",          "family", "ldap", "log",
      "kerberos", "postgres", "tls",     "client_certificates"};
  const std::set<std::string> of_site = {"machine", "historian",    "receiver", "mirror",
                                         "hub",     "audit_mirror", "balancer", "fleet"};
  const toml::table* const hub_before = HubIn(before, kind);
  if (HasUnknownTable(*hub, hub_before != nullptr ? *hub_before : toml::table(), of_hub) ||
      (kind == PeoplesFile::kOfSite && HasUnknownTable(file, before, of_site)) || !HasOnlyKnownKeys(*hub) ||
      HasStrayPerson(file, kind))
    return Fail("it has an unknown key where people could stand");
  return {};
}

Result<std::string> WithRemovals(const std::string& in_force, const std::string& refused, PeoplesFile kind) {
  toml::table file = TRY(Parse(in_force));
  toml::table next_file = TRY(Parse(refused));
  toml::table* const hub = HubIn(file, kind);
  toml::table* const next = HubIn(next_file, kind);
  if (hub == nullptr || next == nullptr) return in_force;
  bool changed = false;
  // A site's file is run whole, so whoever only lost a group would get the next mapping, which may give more.
  const auto leave = [&](toml::table& person, const auto& is_gone) {
    if (!EraseWords(person, "groups", is_gone)) return;
    changed = true;
    if (kind == PeoplesFile::kOfSite) person.insert_or_assign("login", "none");
  };
  for (toml::table* person : TablesOf(*hub, "person")) {
    const toml::table* const kept = Named(*next, "person", Word(*person, "name"));
    if (kept == nullptr || HasNoLogin(*kept)) {
      changed |= !HasNoLogin(*person);
      person->insert_or_assign("login", "none");
      continue;
    }
    leave(*person, [&](const std::string& group) { return !Words(*kept, "groups").contains(group); });
  }
  for (const toml::table* person : TablesOf(*next, "person")) {  // These may come from the directory.
    const std::string name = Word(*person, "name");
    if (!HasNoLogin(*person) || !hub->contains("ldap") || !CheckRoleName(name) ||
        Named(*hub, "person", name) != nullptr || Named(*hub, "group", name) != nullptr)
      continue;
    hub->emplace<toml::array>("person").first->second.as_array()->push_back(
        toml::table{{"name", name}, {"login", "none"}});
    changed = true;
  }
  for (toml::table* group : TablesOf(*hub, "group")) {
    const toml::table* const kept = Named(*next, "group", Word(*group, "name"));
    if (kind == PeoplesFile::kOfHub && (kept == nullptr || !kept->contains("ldap_filter")))
      changed |= group->erase("ldap_filter") > 0;
    if (kept != nullptr) continue;
    for (toml::table* person : TablesOf(*hub, "person"))
      leave(*person, [&](const std::string& name) { return name == Word(*group, "name"); });
  }
  return changed ? TextOf(file) : in_force;
}

Result<std::string> WithMappingsAndPasswords(const std::string& in_force, const std::string& refused) {
  toml::table hub = TRY(Parse(in_force));
  toml::table next = TRY(Parse(refused));
  for (toml::table* person : TablesOf(hub, "person")) {
    const toml::table* const kept = Named(next, "person", Word(*person, "name"));
    if (kept != nullptr && kept->contains("password") && person->contains("password"))
      person->insert_or_assign("password", Word(*kept, "password"));
  }
  const auto is_new = [&](const char* key, const std::string& name) {
    return Named(next, key, name) != nullptr && Named(hub, key, name) == nullptr;
  };
  for (toml::table* mapping : TablesOf(next, "mapping")) {
    EraseWords(*mapping, "for",
               [&](const std::string& name) { return is_new("person", name) || is_new("group", name); });
    EraseWords(*mapping, "historians", [&](const std::string& name) { return is_new("historian", name); });
  }
  if (const toml::array* const mappings = next["mapping"].as_array())
    hub.insert_or_assign("mapping", *mappings);
  return TextOf(hub);
}

}  // namespace pgdiode
