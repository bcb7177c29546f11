#include "hub/node/hub_config.h"

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/join.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/split.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <boost/locale/encoding_utf.hpp>
#include <set>

#include "base/text/byte_order_mark.h"
#include "base/text/printable.h"
#include "base/text/quote.h"
#include "base/text/visible_name.h"
#include "hub/node/hub_settings.h"
#include "hub/node/removals.h"
#include "ops/keys/key_file.h"
#include "ops/node/config.h"

namespace pgdiode {
namespace {

std::string ReadName(TomlFile& file, const ConfigValues& values, const std::string& key) {
  std::string name = values.Text(key);
  if (const Result<> valid = CheckSqlName(name); !valid)
    file.Complain(key, "is wrong: " + valid.error().message);
  return name;
}

// What stands between its dots, or nothing if it is no name.
std::vector<std::string> PartsOfName(const std::string& given) {
  std::vector<std::string> parts;
  boost::split(parts, given, boost::is_any_of("."));
  for (std::string& part : parts) part = boost::trim_copy_if(VisibleName(part), boost::is_any_of(" \""));
  if (std::ranges::count(parts, "") > 0 || Printable(given) != given) parts.clear();
  return parts;
}

// Adds the names that the key may_lack of that table lists to `names`.
std::vector<std::string> ReadMayLack(TomlFile& file, const ConfigValues& values, const std::string& table,
                                     std::vector<std::string> names = {}) {
  for (const std::string& given : values.Words("may_lack")) {
    const std::vector<std::string> parts = PartsOfName(given);
    if (parts.empty() || parts.size() > 3) {
      file.Complain(table + "may_lack", "lists " + Quoted(given) + ", which names no table or column",
                    "write TABLE, SCHEMA.TABLE or SCHEMA.TABLE.COLUMN, with * for any characters");
    }
    names.push_back((parts.size() == 1 ? "*." : "") + boost::join(parts, "."));
  }
  return names;
}

std::vector<HubHistorian> ReadHistorians(TomlFile& file, const ConfigValues& hub) {
  const size_t count = file.CountTables("historian");
  if (count == 0 || count > HubConfig::kMaxHistorians) {
    file.Complain("historian", fmt::format("must be given 1 to {} times", HubConfig::kMaxHistorians),
                  "begin each historian with a line that says [[historian]]");
  }
  const std::vector<std::string> all_may_lack = ReadMayLack(file, hub, "");
  std::vector<HubHistorian> historians;
  for (size_t i = 0; i < count; ++i) {
    const std::string table = fmt::format("historian[{}].", i);
    const ConfigValues values = ConfigValues::Read(file, HubHistorianSettingList(), table);
    const std::string name = values.Text("name");
    if (const Result<> valid = CheckHistorianName(name); !valid)
      file.Complain(table + "name", "is wrong: " + valid.error().message, valid.error().hint);
    if (std::ranges::count(historians, name, &HubHistorian::name) > 0)
      file.Complain(table + "name", "is that of an earlier historian");
    if (!values.Has("mirrors")) file.Addresses(table + "mirrors", 1);  // It complains.
    historians.push_back(
        {name, values.Has("database") ? values.Text("database") : hub.Text("postgres.database"),
         values.Has("key_file") ? values.File("key_file")
                                : hub.File("key_dir") / KeyFile{Holder::kHub, name}.UsualName(),
         values.Addresses("mirrors"), values.Addresses("audit_mirrors"),
         ReadMayLack(file, values, table, all_may_lack)});
  }
  return historians;
}

HubFamily ReadFamily(TomlFile& file, const std::string& table) {
  const ConfigValues values = ConfigValues::Read(file, HubFamilySettingList(), table);
  HubFamily family;
  const std::vector<std::string> name = PartsOfName(values.Text("name"));
  const auto is_sound = [](const std::string& part) {
    return part.size() < 64 && part.find('*') == std::string::npos;
  };
  if (name.empty() || name.size() > 2 || !std::ranges::all_of(name, is_sound)) {
    file.Complain(table + "name", "is no table's name",
                  "write NAME or SCHEMA.NAME, each of at most 63 bytes");
  } else {
    family = {name.size() == 1 ? "public" : name[0], name.back()};
  }
  for (const std::string& given : values.Words("tables")) {
    const std::vector<std::string> parts = PartsOfName(given);
    if (parts.empty() || parts.size() > 2 || given.find('%') != std::string::npos) {
      file.Complain(table + "tables", "lists " + Quoted(given) + ", which is no pattern of tables",
                    "write TABLE or SCHEMA.TABLE, with * for any characters");
    }
    family.patterns.push_back((parts.size() == 1 ? "*." : "") + boost::join(parts, "."));
  }
  if (family.patterns.empty())
    file.Complain(table + "tables", "must list a pattern, such as \"sqlt_data_*\"");
  return family;
}

std::vector<HubFamily> ReadFamilies(TomlFile& file) {
  std::vector<HubFamily> families;
  std::set<std::pair<std::string, std::string>> names;
  for (size_t i = 0, count = file.CountTables("family"); i < count; ++i) {
    const std::string table = fmt::format("family[{}].", i);
    const HubFamily& family = families.emplace_back(ReadFamily(file, table));
    if (!names.emplace(family.schema, family.name).second)
      file.Complain(table + "name", "is that of an earlier family");
  }
  return families;
}

std::map<std::string, std::string> ReadServerSettings(TomlFile& file, const ConfigValues& values) {
  std::vector<std::string> spellings = FollowedSettings();
  for (const std::string& name : FollowedSettings()) spellings.push_back(boost::to_lower_copy(name));
  return ReadOperatorSettings(file, values, spellings);
}

void CheckMappings(TomlFile& file, const HubConfig& config) {
  for (size_t i = 0; i < config.people.mappings.size(); ++i) {
    for (const std::string& name :
         config.people.mappings[i].historians.value_or(std::vector<std::string>())) {
      if (std::ranges::count(config.historians, name, &HubHistorian::name) == 0)
        file.Complain(fmt::format("mapping[{}].historians", i),
                      "lists " + Quoted(name) + ", which is no [[historian]]");
    }
  }
  for (size_t i = 0; i < config.historians.size(); ++i) {
    if (config.people.CatalogRole(config.historians[i].name).empty())
      file.Complain(fmt::format("historian[{}].name", i),
                    "is that of a historian to which no [[mapping]] applies",
                    "add one with the plant's role that people read as");
  }
}

Result<std::vector<SqlFile>> ReadSqlFiles(const Path& directory) {
  std::vector<SqlFile> files;
  if (directory.empty()) return files;
  for (const std::string& name : TRY(RealDisk().List(directory))) {
    if (!boost::iends_with(name, ".sql") || name.starts_with('.')) continue;
    const std::string text = TRY(RealDisk().ReadFile(directory / name));
    const SqlFile& file =
        files.emplace_back(SqlFile{directory / name, std::string(WithoutByteOrderMark(text))});
    if (file.text.find('\0') != std::string::npos ||
        boost::locale::conv::utf_to_utf<char>(file.text) != file.text)
      return Fail(file.path.string() + " is not text in UTF-8");
  }
  return files;
}

Result<HubConfig> ReadHubConfig(const std::string& text, const Path& path, bool with_files) {
  TomlFile file = TRY(TomlFile::Parse(text, path));
  const ConfigValues values = ConfigValues::Read(file, HubSettingList());
  HubConfig config{.data_dir = values.File("data_dir"),
                   .status_listen = values.OptionalAddress("status_listen"),
                   .listen = values.Address("postgres.listen"),
                   .bin_dir = values.File("postgres.bin_dir"),
                   .database = ReadName(file, values, "postgres.database"),
                   .locale = values.Text("postgres.locale"),
                   .max_connections = values.Whole("postgres.max_connections"),
                   .shared_buffers_mb = values.Whole("postgres.shared_buffers_mb"),
                   .reader_memory_mb = values.Whole("postgres.reader_memory_mb"),
                   .name = ReadName(file, values, "name"),
                   .tls = with_files ? ReadTls(file, values) : TlsFiles(),
                   .historians = ReadHistorians(file, values),
                   .retired_historians = values.Words("retired_historians"),
                   .families = ReadFamilies(file),
                   .people = ReadPeople(file, with_files),
                   .sql_dir = values.File("sql_dir"),
                   .timezone = values.Text("postgres.timezone"),
                   .max_pull_mb = values.Whole("postgres.max_pull_mb"),
                   .log_readers = values.Text("log.readers"),
                   .settings = ReadServerSettings(file, values),
                   .text = text};
  CheckMappings(file, config);
  TRY(file.Finish());
  if (with_files) config.sql_files = TRY(ReadSqlFiles(config.sql_dir));
  return config;
}

Result<std::string> ReadText(const Path& path) { return RealDisk().ReadFile(path, TomlFile::kMaxBytes); }

}  // namespace

std::vector<Endpoint> HubConfig::AllMirrors() const {
  std::vector<Endpoint> all;
  for (const HubHistorian& historian : historians) {
    all.insert(all.end(), historian.mirrors.begin(), historian.mirrors.end());
    all.insert(all.end(), historian.audit_mirrors.begin(), historian.audit_mirrors.end());
  }
  return all;
}

bool IsHubFile(const TomlFile& file) { return file.Has("key_dir") && file.Has("postgres.listen"); }

Result<HubConfig> LoadHubConfig(const Path& path) { return ReadHubConfig(TRY(ReadText(path)), path, true); }

Result<HubConfig> LoadHubSettings(const Path& path) {
  return ReadHubConfig(TRY(ReadText(path)), path, false);
}

Result<People> PeopleOfRefusedFile(const HubConfig& running, const Path& path) {
  const std::string text = TRY(ReadText(path));
  if (const Result<HubConfig> whole = ReadHubConfig(text, path, false)) return whole->people;
  TRY(CheckTellsOfRemovals(text, running.text, PeoplesFile::kOfHub));
  const std::string fewer = TRY(WithRemovals(running.text, text, PeoplesFile::kOfHub));
  const Result<HubConfig> mapped = ReadHubConfig(TRY(WithMappingsAndPasswords(fewer, text)), path, false);
  return mapped ? mapped->people : TRY(ReadHubConfig(fewer, path, false)).people;
}

Result<> CheckReloadable(const HubConfig& running, const HubConfig& next) {
  const auto fixed = [](const HubConfig& config) {
    return std::map<std::string, std::string>{
        {"data_dir", config.data_dir},
        {"status_listen", config.status_listen.value_or(Endpoint{}).Text()},
        {"postgres.listen", config.listen.Text()},
        {"postgres.bin_dir", config.bin_dir},
        {"postgres.database", config.database},
        {"postgres.locale", config.locale},
        {"postgres.max_connections", std::to_string(config.max_connections)},
        {"postgres.reader_memory_mb", std::to_string(config.reader_memory_mb)},
        {"postgres.shared_buffers_mb", std::to_string(config.shared_buffers_mb)}};
  };
  const auto before = fixed(running);
  for (const auto& [key, value] : fixed(next)) {
    if (before.at(key) != value)
      return Fail(key + " changes only at a start", "restart the hub, or put the old value back");
  }
  return {};
}

}  // namespace pgdiode
