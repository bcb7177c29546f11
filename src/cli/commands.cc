#include "cli/commands.h"

#include "base/text/toml_file.h"
#include "cli/lsn_ranges.h"

namespace pgdiode {
namespace {

// A pipe can be read only once, so it is left to the command.
std::string RefuseSiteFile(const std::string& path) {
  if (std::error_code unknown; !is_regular_file(Path(path), unknown)) return "";
  const Result<TomlFile> file = TomlFile::Load(path);
  if (!file || !file->HasTable("machine")) return "";
  return path +
         " is a site file, which is for `pgdiode site`. Give the node's own file, such as "
         "/var/lib/pgdiode/site/mirror/HISTORIAN.toml or /var/lib/pgdiode/site/receiver/HISTORIAN.toml";
}

}  // namespace

CLI::Option* AddConfigOption(CLI::App& app, std::string_view whose) {
  return app.add_option("-c,--config")
      ->description(fmt::format("The {} TOML file", whose))
      ->required()
      ->check(RefuseSiteFile)
      ->type_name("FILE");
}

RangeOptions::RangeOptions(CLI::App& app)
    : from(app.add_option("--from", "The first WAL position, such as 2A/7F000000")->type_name("LSN")),
      to(app.add_option("--to", "The position after the last")->type_name("LSN")->needs(from)) {
  from->needs(to);
}

Result<Interval> RangeOptions::Parse() const { return ParseLsnRange(Value(from), Value(to)); }

}  // namespace pgdiode
