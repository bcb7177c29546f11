#include <unistd.h>

#include "base/allocator.h"
#include "base/text/printable.h"
#include "cli/commands.h"

#ifdef __SANITIZE_ADDRESS__
#include <sanitizer/lsan_interface.h>
#endif

namespace pgdiode {
namespace {

struct Subcommand {
  const char* name;
  Action (*declare)(CLI::App&);
  const char* help;
};

constexpr std::initializer_list<Subcommand> kSubcommands = {
    {"prepare", DeclarePrepare,
     "Set up a substation's sender, and write the file to carry across (plant side)"},
    {"site", DeclareSite, "Run the corporate side from one file, and add substations to it"},
    {"keygen", DeclareKeygen, "Make a historian's first key, and an enrolment to carry across (plant side)"},
    {"enrol", DeclareEnrol, "Make or update the receivers' and mirrors' key files from an enrolment"},
    {"keys", DeclareKeys, "Show, rotate and revoke keys"},
    {"linktest", DeclareLinktest, "Measure a diode's rate, loss and bursts, and print the settings to use"},
    {"plan", DeclarePlan, "Forecast lag, disk sizes and healing from a plant's WAL and a link"},
    {"check", DeclareCheck, "Test all that a node can reach, and change nothing"},
    {"send", DeclareSend, "Ship a primary's log across the link (plant side)"},
    {"receive", DeclareReceive, "Rebuild and keep the log that comes over the link"},
    {"mirror", DeclareMirror, "Run a read-only PostgreSQL that follows the receivers"},
    {"reload", DeclareReload, "Have a running process take up new, changed and removed configuration files"},
    {"hub", DeclareHub, "Run one PostgreSQL that answers for the mirrors of all historians"},
    {"password", DeclarePassword, "Print the line that gives a person a password on a hub"},
    {"status", DeclareStatus, "Show the state of a node, or of the whole fleet"},
    {"fleet", DeclareFleet, "Serve a web page of the whole fleet"},
    {"resend", DeclareResend, "Have the sender send a range of WAL again, or a new base copy"},
    {"export", DeclareExport, "Write a range of WAL or a base copy as signed frames, for removable media"},
    {"import", DeclareImport, "Give an export to a running receiver"},
    {"reseed", DeclareReseed, "Move a mirror to a newer base copy, keeping the old data until the new works"},
    {"open", DeclareOpen, "Open a closed mirror, even if that shows older data than before"},
    {"restart", DeclareRestart, "End a mirror in its turn among its siblings, for systemd to start it again"},
    {"accept-clock", DeclareAcceptClock,
     "Accept that the plant's clock differs from ours, for all its mirrors"},
    {"name-plant", DeclareNamePlant, "Say which of two plants under one key is the real one"},
    {"past", DeclarePast, "List the times that a mirror's vault can restore, and its size"},
    {"restore", DeclareRestore, "Serve the database as it was at a past moment, or write it out"},
    {"drill", DeclareDrill, "Restore and check a random moment, and record that in the logbook"},
    {"history", DeclareHistory, "List, verify, settle and expire the years of readings that a mirror keeps"},
    {"verify", DeclareVerify, "Prove that spools, exports and vaults are the plant's signed, unbroken log"},
    {"disclose", DeclareDisclose, "Say exactly what leaves the plant (plant side)"},
    {"logbook", DeclareLogbook, "List a node's halts, reseeds, overrides and key changes"},
};

int Main(int argc, char** argv) {
  CLI::App app("Live, read-only PostgreSQL mirrors across a one-way link.", "pgdiode");
  app.set_version_flag("--version", "pgdiode " PGDIODE_VERSION);
  app.require_subcommand(0, 1);  // With a least of 1, CLI11 would not name a misspelt one.
  Result<> outcome;
  for (const Subcommand& subcommand : kSubcommands) {
    CLI::App* sub = app.add_subcommand(subcommand.name, subcommand.help);
    sub->callback([&outcome, action = subcommand.declare(*sub)] { outcome = action(); });
  }
  try {
    app.parse(argc, argv);
  } catch (const CLI::RuntimeError& verdict) {
    return verdict.get_exit_code();  // The subcommand has said all that there is to say.
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }
  if (app.get_subcommands().empty()) {
    fmt::print(stderr, "{}", app.help());
    return 2;
  }
  if (outcome) return 0;
  std::ignore = std::fflush(stdout);  // The error comes after what led to it.
  fmt::print(stderr, "ERROR: {}\n", outcome.error().message);
  if (!outcome.error().hint.empty()) fmt::print(stderr, "HINT: {}\n", outcome.error().hint);
  return 1;
}

// A report that is cut short must not pass for a whole one.
int MainWithOutput(int argc, char** argv) {
  int status = 0;
  try {
    status = Main(argc, argv);
  } catch (const std::system_error&) {
    if (std::ferror(stdout) == 0) throw;
  }
  if (std::fflush(stdout) == 0 && std::ferror(stdout) == 0) return status;
  std::ignore = std::fputs(
      "ERROR: cannot write to standard output, so the output is cut short\n"
      "HINT: check its disk or pipe. Whatever the command changed stays changed\n",
      stderr);
  return std::max(status, 1);
}

}  // namespace
}  // namespace pgdiode

int main(int argc, char** argv) {
  pgdiode::TuneAllocator(pgdiode::kArenas);
  // libpq would pass these to every server, where they would hide its own settings.
  for (const char* name : {"PGCLIENTENCODING", "PGDATESTYLE", "PGGEQO", "PGTZ"})
    unsetenv(name);  // NOLINT(concurrency-mt-unsafe): there is no other thread yet
  pgdiode::StartLog();
  const int status = pgdiode::MainWithOutput(argc, argv);
  // An abandoned attempt to connect may still be inside libpq, and exit() would free OpenSSL under it.
#ifdef __SANITIZE_ADDRESS__
  __lsan_do_leak_check();
#endif
  _exit(status);
}
