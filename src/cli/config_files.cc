#include "cli/config_files.h"

#include "cli/commands.h"

namespace pgdiode {

CLI::Option* AddConfigsOption(CLI::App& app, std::string_view whose) {
  return AddConfigOption(app, whose)
      ->description(fmt::format("The {} TOML file, or a directory of them. One for each historian", whose))
      ->type_name("PATH")
      ->take_all()
      ->allow_extra_args();
}

}  // namespace pgdiode
