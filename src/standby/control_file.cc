#include "standby/control_file.h"

#include <array>
#include <bit>
#include <sstream>

namespace pgdiode {

Lsn ReadControlField(const Path& pgdata, ControlField field) {
  std::array<uint8_t, sizeof(Lsn)> bytes{};
  const auto file = RealDisk().Open(pgdata / "global" / "pg_control", Disk::Mode::kRead);
  return file && (*file)->Read(static_cast<uint64_t>(field), bytes) ? std::bit_cast<Lsn>(bytes) : 0;
}

std::string ReadLabelField(const Path& pgdata, std::string_view name) {
  const std::string key = std::string(name) + ": ";
  std::istringstream label(RealDisk().ReadFile(pgdata / "backup_label").value_or(""));
  for (std::string line; std::getline(label, line);) {
    if (line.starts_with(key)) return line.substr(key.size(), line.find(' ', key.size()) - key.size());
  }
  return {};
}

}  // namespace pgdiode
