#include "site/serial.h"

#include <fmt/format.h>

#include <optional>
#include <regex>

namespace pgdiode {
namespace {

struct SerialDigits {
  size_t begin;
  size_t size;
};

std::optional<SerialDigits> FindSerial(const std::string& site_file) {
  static const std::regex line(
      R"((?:^|\n|\xEF\xBB\xBF)[ \t]{0,99}# ?Serial (\d{1,17})(?!\d) of this site file)", std::regex::icase);
  std::smatch found;
  if (!std::regex_search(site_file, found, line)) return std::nullopt;
  return SerialDigits{static_cast<size_t>(found.position(1)), static_cast<size_t>(found.length(1))};
}

}  // namespace

int64_t SerialOf(const std::string& site_file) {
  const std::optional<SerialDigits> digits = FindSerial(site_file);
  return digits ? std::stoll(site_file.substr(digits->begin, digits->size)) : 0;
}

std::string WithSerial(std::string site_file, int64_t serial) {
  if (const std::optional<SerialDigits> digits = FindSerial(site_file))
    return site_file.replace(digits->begin, digits->size, std::to_string(serial));
  const char* const line_end = site_file.find("\r\n") != std::string::npos ? "\r\n" : "\n";
  return fmt::format(
      "{0}{1}# Serial {2} of this site file. Keep this line: `pgdiode site apply` raises it.{1}", site_file,
      line_end, serial);
}

}  // namespace pgdiode
