// The subcommands, each in a source file of its own. Results go to standard output.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <string>

#include "base/intervals.h"
#include "base/result.h"

namespace pgdiode {

// A subcommand declares its options on `app`, and returns what to run once they have been parsed.
using Action = std::function<Result<>()>;

Action DeclareAcceptClock(CLI::App& app);
Action DeclareCheck(CLI::App& app);
Action DeclareDisclose(CLI::App& app);
Action DeclareDrill(CLI::App& app);
Action DeclareEnrol(CLI::App& app);
Action DeclareExport(CLI::App& app);
Action DeclareFleet(CLI::App& app);
Action DeclareHistory(CLI::App& app);
Action DeclareHub(CLI::App& app);
Action DeclareImport(CLI::App& app);
Action DeclareKeygen(CLI::App& app);
Action DeclareKeys(CLI::App& app);
Action DeclareLinktest(CLI::App& app);
Action DeclareLogbook(CLI::App& app);
Action DeclareMirror(CLI::App& app);
Action DeclareNamePlant(CLI::App& app);
Action DeclareOpen(CLI::App& app);
Action DeclarePast(CLI::App& app);
Action DeclarePassword(CLI::App& app);
Action DeclarePlan(CLI::App& app);
Action DeclarePrepare(CLI::App& app);
Action DeclareReceive(CLI::App& app);
Action DeclareReload(CLI::App& app);
Action DeclareResend(CLI::App& app);
Action DeclareReseed(CLI::App& app);
Action DeclareRestart(CLI::App& app);
Action DeclareRestore(CLI::App& app);
Action DeclareSend(CLI::App& app);
Action DeclareSite(CLI::App& app);
Action DeclareStatus(CLI::App& app);
Action DeclareVerify(CLI::App& app);

// Adds the required --config. `whose` is "sender's", say.
CLI::Option* AddConfigOption(CLI::App& app, std::string_view whose);

// Adds an option for a number from `least` to `most`, whose default is `value`.
template <typename T>
CLI::Option* AddNumber(CLI::App& app, const char* name, T& value, double least, double most,
                       const char* help) {
  const auto in_range = [=](const std::string& text) {
    double number = 0;
    return CLI::detail::lexical_cast(text, number) && number >= least && number <= most
               ? ""
               : fmt::format("must be a number from {} to {}, and not \"{}\"", least, most, text);
  };
  return app.add_option(name, value, help)->check(in_range)->type_name("NUMBER")->capture_default_str();
}

// Adds --from and --to, which need each other.
struct RangeOptions {
  explicit RangeOptions(CLI::App& app);
  Result<Interval> Parse() const;

  CLI::Option* from;
  CLI::Option* to;
};

// An option's value, or "" if it was not given.
inline std::string Value(const CLI::Option* option) { return option->as<std::string>(); }

}  // namespace pgdiode
