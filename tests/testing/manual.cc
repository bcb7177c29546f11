#include "tests/testing/manual.h"

namespace pgdiode {

std::string ManualFault(const std::string& page, const std::string& heading, const SettingList& settings) {
  const Path path = Path(PGDIODE_MANUAL) / page;
  const std::string text = RealDisk().ReadFile(path).value_or("");
  const size_t before = text.find("\n| Key |", text.find("# " + heading + "\n"));
  if (before == std::string::npos) return fmt::format("{} has no table under \"{}\"", page, heading);
  const size_t length = std::min(text.find("\n\n", before), text.size() - 1) - before;
  const std::string table = SettingsReference(settings);
  if (text.compare(before + 1, length, table) == 0) return "";
  return fmt::format("in {}, replace the table under \"{}\" with this:\n{}", page, heading, table);
}

}  // namespace pgdiode
