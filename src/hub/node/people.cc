#include "hub/node/people.h"

#include <libpq-fe.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/case_conv.hpp>
#include <regex>

#include "base/owned.h"
#include "base/text/byte_order_mark.h"
#include "base/text/printable.h"
#include "base/text/quote.h"
#include "hub/node/hub_settings.h"
#include "ops/node/config.h"

namespace pgdiode {
namespace {

constexpr std::array kMethodNames = {"password", "ldap", "kerberos", "certificate", "none"};

// PostgreSQL would take any other text for the password itself.
bool IsScramVerifier(const std::string& text) {
  static const std::regex form(fmt::format(
      R"(SCRAM-SHA-256\$[1-9]\d{{0,6}}:({0}{{4}})+({0}{{2}}==|{0}{{3}}=)?\${0}{{43}}=:{0}{{43}}=)",
      "[A-Za-z0-9+/]"));
  return text.size() <= 256 && std::regex_match(text, form);
}

// For a value that goes into pg_hba.conf.
std::string OneLine(TomlFile& file, const std::string& key, const std::string& text) {
  if (text.empty() || text.size() > 1000 || std::ranges::any_of(text, [](uint8_t c) { return c < ' '; }))
    file.Complain(key, "must hold one line of 1 to 1,000 bytes");
  return text;
}

LdapConfig ReadLdap(TomlFile& file, bool with_bind_password) {
  const ConfigValues values = ConfigValues::Read(file, LdapSettingList(), "ldap.");
  const auto line = [&](const std::string& key) { return OneLine(file, "ldap." + key, values.Text(key)); };
  LdapConfig ldap{.starttls = values.Text("tls") == "starttls",
                  .ca = values.File("ca"),
                  .base = line("base"),
                  .attribute = line("attribute"),
                  .refresh = FromSeconds(values.Number("refresh_s"))};
  for (const Endpoint& server : values.Addresses("servers")) {
    if (ldap.port != 0 && ldap.port != server.port)
      file.Complain("ldap.servers", "must all have the same port");
    ldap.port = server.port;
    const std::string text = OneLine(file, "ldap.servers", server.Text());
    ldap.hosts.push_back(text.substr(0, text.rfind(':')));
  }
  if (HasPair(file, "ldap.bind_dn", "ldap.bind_password_file") && with_bind_password) {
    ldap.bind_dn = line("bind_dn");
    const Result<std::string> content = RealDisk().ReadFile(values.File("bind_password_file"));
    if (!content) file.Complain("ldap.bind_password_file", "is of no use: " + content.error().message);
    const std::string text(WithoutByteOrderMark(content.value_or("")));
    ldap.bind_password =
        OneLine(file, "ldap.bind_password_file", text.substr(0, text.find_last_not_of("\r\n") + 1));
  }
  return ldap;
}

class PeopleReader {
 public:
  explicit PeopleReader(TomlFile& file) : file_(file) {}

  People Read(bool with_bind_password) {
    if (file_.HasTable("ldap")) people_.ldap = ReadLdap(file_, with_bind_password);
    if (file_.HasTable("kerberos")) {
      const ConfigValues values = ConfigValues::Read(file_, KerberosSettingList(), "kerberos.");
      people_.kerberos = {values.File("keytab"), OneLine(file_, "kerberos.realm", values.Text("realm"))};
    }
    if (file_.HasTable("client_certificates")) {
      const ConfigValues values =
          ConfigValues::Read(file_, ClientCertificateSettingList(), "client_certificates.");
      people_.client_ca = values.File("ca");
      people_.client_crl = values.File("crl");
    }
    ReadEach("group", GroupSettingList(), &PeopleReader::ReadGroup);
    ReadEach("person", PersonSettingList(), &PeopleReader::ReadPerson);
    ReadEach("mapping", MappingSettingList(), &PeopleReader::ReadMapping);
    return people_;
  }

 private:
  void ReadEach(const std::string& name, const SettingList& settings,
                void (PeopleReader::*read)(const std::string& table, const ConfigValues& values)) {
    const size_t count = file_.CountTables(name);
    for (size_t i = 0; i < count; ++i) {
      const std::string table = fmt::format("{}[{}].", name, i);
      (this->*read)(table, ConfigValues::Read(file_, settings, table));
    }
  }

  std::string NewName(const std::string& table, const ConfigValues& values) {
    std::string name = values.Text("name");
    if (const Result<> valid = CheckRoleName(name); !valid)
      file_.Complain(table + "name", "is wrong: " + valid.error().message);
    if (!names_.insert(name).second) file_.Complain(table + "name", "is that of another person or group");
    return name;
  }

  LoginMethod Method(const std::string& table, const ConfigValues& values) {
    const std::string word = values.Text("login");
    const auto method =
        static_cast<LoginMethod>(std::ranges::find(kMethodNames, word) - kMethodNames.begin());
    const std::string needed = method == LoginMethod::kCertificate ? "client_certificates" : word;
    if (method != LoginMethod::kPassword && method != LoginMethod::kNone && !file_.HasTable(needed))
      file_.Complain(table + "login", fmt::format("is \"{}\", which needs the table [{}]", word, needed));
    return method;
  }

  // Only the server can tell whether it knows a name and takes a value.
  SessionSettings Settings(const std::string& table, const ConfigValues& values) {
    SessionSettings settings;
    for (const auto& [name, value] : values.Table("settings")) {
      if (!settings.emplace(boost::to_lower_copy(name), value).second)
        file_.Complain(table + "settings", "has " + Quoted(name) + " twice");
    }
    return settings;
  }

  void ReadGroup(const std::string& table, const ConfigValues& values) {
    PeopleGroup& group =
        people_.groups.emplace_back(PeopleGroup{NewName(table, values), values.Text("ldap_filter")});
    group.settings = Settings(table, values);
    if (group.ldap_filter.empty()) return;
    if (!people_.ldap) file_.Complain(table + "ldap_filter", "needs the table [ldap]");
    group.login = Method(table, values);
  }

  void ReadPerson(const std::string& table, const ConfigValues& values) {
    Person& person = people_.listed.emplace_back(Person{
        NewName(table, values), Method(table, values), {}, values.Words("groups"), Settings(table, values)});
    if (person.login == LoginMethod::kPassword) {
      person.verifier = values.Text("password");
      if (!IsScramVerifier(person.verifier))
        file_.Complain(table + "password", "must be a SCRAM verifier", "`pgdiode password` makes one");
    } else if (values.Has("password") && person.login != LoginMethod::kNone) {
      file_.Complain(table + "password", "has no use with that login");
    }
    for (const std::string& group : person.groups) {
      if (std::ranges::count(people_.groups, group, &PeopleGroup::name) == 0)
        file_.Complain(table + "groups", "lists " + Quoted(group) + ", which is no [[group]]");
    }
  }

  void ReadMapping(const std::string& table, const ConfigValues& values) {
    RoleMapping& mapping = people_.mappings.emplace_back(RoleMapping{values.Text("role")});
    mapping.direct = values.Flag("direct");
    if (values.Has("historians")) mapping.historians = values.Words("historians");
    if (!values.Has("for")) return;
    for (const std::string& name : mapping.readers.emplace(values.Words("for"))) {
      if (!names_.contains(name))
        file_.Complain(table + "for", "lists " + Quoted(name) + ", which is no [[person]] or [[group]]");
    }
  }

  TomlFile& file_;
  People people_;
  std::set<std::string> names_;  // People and groups are all roles, so they share their names.
};

}  // namespace

const char* LoginMethodName(LoginMethod method) { return kMethodNames.at(static_cast<size_t>(method)); }

bool RoleMapping::Covers(const std::string& historian) const {
  return !historians || std::ranges::count(*historians, historian) > 0;
}

std::string People::CatalogRole(const std::string& historian) const {
  std::string role;
  for (const RoleMapping& mapping : mappings) {
    if (mapping.Covers(historian)) role = mapping.role;
  }
  return role;
}

MappedRole People::RoleOf(const Person& person, const std::string& historian) const {
  const auto is_theirs = [&](const std::string& reader) {
    return reader == person.name || std::ranges::count(person.groups, reader) > 0;
  };
  for (const RoleMapping& mapping : mappings) {
    if ((!mapping.readers || std::ranges::any_of(*mapping.readers, is_theirs)) && mapping.Covers(historian))
      return {mapping.role, mapping.direct};
  }
  return {};
}

bool People::IsHidden(size_t place, const std::vector<std::string>& historians) const {
  People earlier;
  earlier.mappings = mappings;
  earlier.mappings.resize(place);
  bool fits_anybody = false;
  // A group counts as a person of its name. Everybody counts as one whom no mapping can name.
  for (const std::string& reader : mappings[place].readers.value_or(std::vector<std::string>{""})) {
    const auto found = std::ranges::find(listed, reader, &Person::name);
    for (const std::string& historian : historians) {
      if (!mappings[place].Covers(historian)) continue;
      if (earlier.RoleOf(found == listed.end() ? Person{reader} : *found, historian).role.empty())
        return false;
      fits_anybody = true;
    }
  }
  return fits_anybody;
}

SessionSettings People::SettingsOf(const Person& person) const {
  SessionSettings settings = person.settings;
  for (const std::string& name : person.groups) {
    const auto group = std::ranges::find(groups, name, &PeopleGroup::name);
    if (group != groups.end()) settings.insert(group->settings.begin(), group->settings.end());
  }
  return settings;
}

void People::ShutOutAs(const People& next) {
  for (Person& person : listed) {
    const auto kept = std::ranges::find(next.listed, person.name, &Person::name);
    if (kept == next.listed.end() || kept->login == LoginMethod::kNone) {
      person.login = LoginMethod::kNone;
      continue;
    }
    if (kept->login == person.login) person.verifier = kept->verifier;
    std::erase_if(person.groups,
                  [&](const std::string& group) { return std::ranges::count(kept->groups, group) == 0; });
  }
  for (const Person& person : next.listed) {  // These come from the directory.
    if (person.login == LoginMethod::kNone && std::ranges::count(listed, person.name, &Person::name) == 0 &&
        std::ranges::count(groups, person.name, &PeopleGroup::name) == 0)
      listed.push_back({person.name});
  }
  for (PeopleGroup& group : groups) {
    const auto kept = std::ranges::find(next.groups, group.name, &PeopleGroup::name);
    if (kept == next.groups.end() || kept->ldap_filter.empty()) group.ldap_filter.clear();
  }
}

People ReadPeople(TomlFile& file, bool with_bind_password) {
  return PeopleReader(file).Read(with_bind_password);
}

Result<> CheckSqlName(const std::string& name) {
  if (name.empty() || name.size() > 63 || Printable(name) != name)
    return Fail(Quoted(name) + " is not printable text of 1 to 63 bytes");
  return {};
}

Result<> CheckRoleName(const std::string& name) {
  TRY(CheckSqlName(name));
  if (name.starts_with("pg_") || name.starts_with("pgdiode") || name == "public" || name == "none")
    return Fail(Quoted(name) + " is a reserved name");
  return {};
}

Result<std::string> ScramVerifier(const std::string& password) {
  // libpq wants a handle, though it need not be connected. With a malformed string, it tries no server.
  const Owned<PGconn, PQfinish> handle(PQconnectStart("unconnected"));
  const Owned<char, PQfreemem> verifier(
      PQencryptPasswordConn(handle.get(), password.c_str(), "", "scram-sha-256"));
  if (!verifier) return Fail("libpq cannot make a SCRAM verifier");
  return std::string(verifier.get());
}

}  // namespace pgdiode
