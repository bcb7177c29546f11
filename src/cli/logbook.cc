#include "ops/audit/logbook.h"

#include <fmt/ranges.h>

#include <fstream>

#include "base/text/json.h"
#include "base/text/printable.h"
#include "base/text/toml_file.h"
#include "cli/commands.h"

namespace pgdiode {
namespace {

// Needs no key, so that an auditor can run it.
Result<Path> Locate(const std::string& config, const Path& given) {
  if (!config.empty()) {
    TomlFile file = TRY(TomlFile::Load(config));
    const Path data_dir = file.FilePath("data_dir");
    TRY(file.FirstProblem());
    return data_dir / Logbook::kFileName;
  }
  if (given.empty()) return Fail("say whose logbook to read", "give --config, or a node's data_dir");
  std::error_code unknown;
  return is_directory(given, unknown) ? given / Logbook::kFileName : given;
}

Result<> Show(const Path& path, bool as_json) {
  std::ifstream file(path);
  if (!file) {
    return FailErrno("cannot open " + path.string(),
                     "a node begins its logbook at its first start, and only its user can read it");
  }
  size_t entries = 0;
  const Logbook::Contents book = Logbook::Read(file, [&](const Logbook::Entry& entry) {
    const auto& [time, event, text] = entry;
    if (as_json) {
      fmt::print("{}{}", entries == 0 ? R"({"entries": [)" : ",",
                 Dump({{"time", time}, {"event", event}, {"text", text}}, 2));
    } else {
      fmt::print("{}\n", Printable(fmt::format("{}  {:<8}  {}", time, event, text)));
    }
    ++entries;
  });
  if (file.bad()) return FailErrno("cannot read " + path.string());
  if (entries == 0) return Fail(path.string() + " is not a logbook, or has no entry");
  if (book.faults() == Logbook::kMaxFaults)
    return Fail(fmt::format("{} has over {} lines that are torn or altered", path.string(), book.faults()));
  if (as_json) {
    fmt::print("], \"torn_lines\": [{}], \"altered_lines\": [{}], \"head\": \"{}\"}}\n",
               fmt::join(book.torn, ", "), fmt::join(book.altered, ", "), book.head);
  } else {
    for (const size_t line : book.torn)
      fmt::print("Line {} is no whole entry, as after a crash or a full disk.\n", line);
    fmt::print("The last line's SHA-256 is {}.\n", book.head);
  }
  if (book.altered.empty()) return {};
  return Fail(fmt::format("{} has been changed, or lines removed, at or just after line {}", path.string(),
                          fmt::join(book.altered, ", ")),
              "compare it with a backup, and with the node's log");
}

}  // namespace

Action DeclareLogbook(CLI::App& app) {
  auto* config = AddConfigOption(app, "node's")->required(false);
  const auto* path = app.add_option("path", "Or else a node's data_dir, or a copy of its logbook")
                         ->type_name("PATH")
                         ->excludes(config);
  const auto* json = app.add_flag("--json")->description("Print JSON");
  return [=]() -> Result<> { return Show(TRY(Locate(Value(config), Value(path))), json->count() > 0); };
}

}  // namespace pgdiode
