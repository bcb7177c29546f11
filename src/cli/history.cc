#include "cli/history.h"

#include <fmt/ranges.h>
#include <sys/stat.h>

#include <fstream>

#include "base/units.h"
#include "cli/progress.h"
#include "ops/node/config.h"
#include "past/history/revision.h"
#include "past/moments/target.h"

namespace pgdiode {
namespace {

using history::List;
using history::Micros;
using history::NameOfTime;
using history::Slice;
using Role = history::RowFile::Role;

constexpr std::string_view kBeforeHead = ". Its list ends at ";

struct Options {
  Path config;
  Path directory;
  std::string table;
  std::string from;
  std::string until;
  std::string column;
  std::string expression;
  std::optional<size_t> rewrite;
  Path other;
  bool all = false;
  bool keep = false;
  bool now = false;
  bool start = false;
};

// A date, or a time, is in UTC unless it names a zone. The names of files will do too.
Result<Micros> ParseDay(std::string text) {
  constexpr size_t kDate = 10;
  constexpr size_t kFileName = 17;
  // A wrong clock gives rows to days that no restore would take.
  if (text == NameOfTime(history::kYear2100)) return history::kYear2100;
  if (std::tm day{};
      text.size() == kDate && text.starts_with("1970") && strptime(text.c_str(), "%F", &day) != nullptr)
    return Micros{timegm(&day)} * 1'000'000;
  if (text.size() == kFileName && text[kDate] == 'T')
    text.insert(kFileName - 2, ":").insert(kFileName - 4, ":");
  const auto no_clock = []() -> Result<WallTime> {
    return Fail("history goes by dates", "write it like 2027-01-05");
  };
  auto time = ParseRestoreTarget(text, no_clock);
  if (const auto in_utc = ParseRestoreTarget(text + " UTC", no_clock); !time && in_utc) time = in_utc;
  if (!time) return Fail(time.error());
  if (!std::holds_alternative<WallTime>(*time)) return Fail(no_clock().error());
  return history::ToMicros(std::get<WallTime>(*time));
}

Result<Path> DirectoryOf(const Options& options) {
  if (!options.directory.empty()) return options.directory;
  if (options.config.empty()) return Fail("no history was named", "give --config or --directory");
  return TRY(LoadHistory(options.config)).directory;
}

Result<std::vector<std::string>> ChosenSeries(const Path& directory, const std::string& table) {
  const std::vector<std::string> names = TRY(history::ListSeries(directory));
  if (names.empty()) return Fail(directory.string() + " holds no history", "the mirror's status says why");
  if (table.empty()) return names;
  if (std::ranges::count(names, table) > 0) return std::vector{table};
  return Fail(fmt::format("{} has no table {}", directory.string(), table),
              "`pgdiode history list` names them");
}

std::string Describe(const Slice& slice) {
  std::string text = fmt::format("  {:17} {:6} {:>12} rows", NameOfTime(slice.from),
                                 slice.closed ? "closed" : "draft", slice.VisibleRows());
  if (!slice.dispute.empty()) text += ". DISPUTED: " + slice.dispute;
  if (const uint64_t late = slice.Rows(Role::kLate))
    text += fmt::format(". LATE: {} more came after the plant had dropped it", late);
  return text;
}

std::string SeenAt(const history::Rewrite& rewrite) {
  return NameOfTime(rewrite.seen - rewrite.seen % 1'000'000);
}

Micros RefusedUntil(const history::Start& start) {
  return std::max(start.lacks_until, start.unvouched_until);
}

Result<> ListHistory(const Options& options) {
  const Path directory = TRY(DirectoryOf(options));
  bool awaited = false;
  for (const std::string& name : TRY(ChosenSeries(directory, options.table))) {
    const List list = TRY(history::ReadList(directory, name));
    uint64_t rows = 0;
    for (const auto& slice : list.slices()) rows += slice.second.VisibleRows();
    fmt::print("{}: {} rows in {}", name, rows, FormatBytes(static_cast<double>(list.bytes())));
    if (!list.slices().empty()) fmt::print(", from {}", NameOfTime(list.slices().begin()->first));
    if (const auto& step = list.step())
      fmt::print(", closed until {}, drafted until {}", NameOfTime(step->closed_until),
                 NameOfTime(step->drafted_until));
    if (list.expired_until() > 0) fmt::print(", expired until {}", NameOfTime(list.expired_until()));
    fmt::print("\n");
    if (const auto& start = list.start(); start && RefusedUntil(*start) > list.expired_until()) {
      fmt::print("  It refuses the times before {}, of which a sibling {} more\n",
                 NameOfTime(RefusedUntil(*start)),
                 start->lacks_until < start->unvouched_until ? "may have" : "has or had");
    }
    for (const auto& [from, slice] : list.slices()) {
      awaited |= slice.AwaitsOperator();
      if (options.all || slice.AwaitsOperator()) fmt::print("{}\n", Describe(slice));
    }
    for (const size_t number : list.UnsettledRewrites()) {
      awaited = true;
      const history::Rewrite& rewrite = list.rewrites()[number];
      fmt::print("  column {}. REWRITTEN: the days that were read before {} may have other values\n",
                 list.ColumnOf(rewrite)->column.name, SeenAt(rewrite));
    }
  }
  if (awaited) fmt::print("Decide on those with `pgdiode history settle`.\n");
  return {};
}

// By the series' names.
std::map<std::string, std::string> LastHeadsInLogbook(const Path& path) {
  std::map<std::string, std::string> heads;
  std::ifstream lines(path);
  Logbook::Read(lines, [&](const Logbook::Entry& entry) {
    const size_t at = entry.text.rfind(kBeforeHead);
    if (entry.event == kHistoryEvent && at != std::string::npos)
      heads[entry.text.substr(0, entry.text.find(' '))] = entry.text.substr(at + kBeforeHead.size());
  });
  return heads;
}

Result<> VerifyHistory(const Options& options) {
  const Path directory = TRY(DirectoryOf(options));
  std::shared_ptr<File> lock;
  std::map<std::string, std::string> heads;
  if (options.directory.empty()) {
    lock = TRY(AwaitHistoryLock(TRY(LoadHistory(options.config)), {}));
    heads = LastHeadsInLogbook(TRY(LoadMirrorConfig(options.config)).data_dir / Logbook::kFileName);
  }
  for (const std::string& name : TRY(ChosenSeries(directory, options.table))) heads.try_emplace(name);
  size_t faults = 0;
  for (const auto& [name, head] : heads) {
    if (!options.table.empty() && name != options.table) continue;
    const Result<List> list = history::ReadList(directory, name);
    std::vector<std::string> found;
    if (list) {
      Progress progress("Verifying " + name, list->bytes());
      uint64_t done = 0;
      found = Verify(directory, name, *list, [&](uint64_t bytes) { progress.Show(done += bytes); });
      if (!head.empty() && !list->Passed(head))
        found.push_back("the list of " + name + " lacks what the logbook records");
    } else {
      found.push_back(list.error().message);
    }
    for (const std::string& fault : found) fmt::print("FAULT {}\n", fault);
    faults += found.size();
    if (found.empty()) {
      fmt::print("{} is whole, with {} slices{}{}{}\n", name, list->slices().size(),
                 head.empty() ? "" : ", as the logbook records", kBeforeHead, list->head());
    }
  }
  if (faults == 0) return {};
  return Fail(fmt::format("it found {} faults", faults),
              "put those files back from a copy, or from another machine's history");
}

// The rows and the digest of each day that has been closed, whatever its slices.
std::map<Micros, std::pair<uint64_t, uint64_t>> ClosedDays(const List& list, Micros from, Micros to) {
  std::map<Micros, std::pair<uint64_t, uint64_t>> days;
  for (const auto& [start, slice] : list.slices()) {
    for (const history::RowFile& file : slice.files) {
      if (start < from || slice.to > to || !file.visible()) continue;
      auto& [rows, digest] = days[start - start % list.day()];
      rows += file.rows;
      digest += file.digest;
    }
  }
  return days;
}

Result<> CompareHistory(const Options& options) {
  const Path directory = TRY(DirectoryOf(options));
  size_t differing = 0;
  for (const std::string& name : TRY(ChosenSeries(directory, options.table))) {
    TRY(ChosenSeries(options.other, name));
    const std::array lists{TRY(history::ReadList(directory, name)),
                           TRY(history::ReadList(options.other, name))};
    Micros from = 0;
    Micros to = INT64_MAX;
    for (const List& list : lists) {
      // The first day may be one that the plant had begun to remove.
      from = std::max(
          {from, list.expired_until(), list.slices().empty() ? 0 : list.slices().begin()->second.to});
      to = std::min(to, list.step() ? list.step()->closed_until : 0);
    }
    auto here = ClosedDays(lists[0], from, to);
    auto there = ClosedDays(lists[1], from, to);
    for (const auto& day : there) here.try_emplace(day.first);
    size_t equal = 0;
    for (const auto& [day, content] : here) {
      if (content == there[day]) {
        ++equal;
        continue;
      }
      ++differing;
      fmt::print("DIFFERS {} of {}: {} rows here, and {} there\n", NameOfTime(day), name, content.first,
                 there[day].first);
    }
    fmt::print("{}: {} of the {} days that both have closed are equal\n", name, equal, here.size());
  }
  if (differing == 0) return {};
  return Fail(fmt::format("{} days differ", differing), "settle them alike on both machines");
}

// Calls `change` for each chosen series, and records what it says that it did, if anything.
Result<> Change(const Options& options, const std::function<Result<std::string>(history::Shelf&)>& change) {
  const history::Config config = TRY(LoadHistory(options.config));
  if (geteuid() == 0)
    return Fail("the mirror could not use what root writes", "run this as the user that runs the mirror");
  const auto logbook = TRY(LoadMirrorConfig(options.config)).logbook;
  const auto lock = TRY(AwaitHistoryLock(config, {}));
  bool changed = false;
  for (const std::string& name : TRY(ChosenSeries(config.directory, options.table))) {
    history::Shelf shelf = TRY(history::Shelf::Open(config, name));
    Result<std::string> what = change(shelf);
    if (!what) return Fail(name + ": " + what.error().message, what.error().hint);
    if (what->empty()) continue;
    changed = true;
    TRY(NoteInLogbook(*logbook, name, shelf.list(), *what));
    fmt::print("{} {}\n", name, *what);
  }
  return changed ? Result<>() : Fail("there was nothing to do", "see `pgdiode history list`");
}

// It decides on the column's first rewrite that has no decision, or on the one that the operator names. The
// keeper may have yet to see the one that is meant, so no decision is replaced unasked.
Result<std::string> SettleColumn(const Options& options, history::Shelf& shelf) {
  const List& list = shelf.list();
  const std::vector<size_t> unsettled = list.UnsettledRewrites();
  std::optional<size_t> chosen;
  std::vector<std::string> decided;
  for (size_t number = 0; number < list.rewrites().size() && !chosen; ++number) {
    const history::Rewrite& rewrite = list.rewrites()[number];
    const List::KnownColumn* const known = list.ColumnOf(rewrite);
    if (known == nullptr || known->column.name != options.column) continue;
    if (!options.keep &&
        known->column.attnum == list.table().value_or(history::TableIdentity()).attnums.back())
      return Fail("its days are cut by that column",
                  "give --keep, or keep the table anew under another name");
    if (options.rewrite ? number == options.rewrite : std::ranges::count(unsettled, number) > 0)
      chosen = number;
    if (rewrite.expression) {
      decided.push_back(fmt::format("--rewrite {} ({}, seen at {})", number,
                                    rewrite.expression->empty() ? "kept" : *rewrite.expression,
                                    SeenAt(rewrite)));
    }
  }
  if (!chosen && !decided.empty()) {
    return Fail(
        "that column has no such rewrite to settle",
        fmt::format("for a new one, run `pgdiode history pack --now` first. To replace a decision, add {}",
                    fmt::join(decided, " or ")));
  }
  if (!chosen) return "";
  TRY(shelf.Decide(*chosen, options.expression));
  return fmt::format(
      "had column {} settled by an operator, who {}", options.column,
      options.keep ? "kept its older values" : "converted its older values by " + options.expression);
}

Result<std::string> SettleStart(history::Shelf& shelf) {
  constexpr history::Start kDeclared{.settled = true};
  if (!shelf.list().step() || shelf.list().start().value_or(kDeclared) == kDeclared) return "";
  TRY(shelf.Put(kDeclared));
  return "had its start settled by an operator, so it answers with the days that it has";
}

Result<> SettleHistory(const Options& options) {
  if (options.start) return Change(options, SettleStart);
  if (!options.column.empty()) {
    constexpr size_t kLongest = sizeof HistoryIndex::Rewrite().expression - 1;
    if (!options.keep && (options.expression.empty() || options.expression.size() > kLongest))
      return Fail(fmt::format("--using needs an expression of up to {} bytes", kLongest));
    return Change(options, std::bind_front(SettleColumn, options));
  }
  const Micros from = TRY(ParseDay(options.from));
  const Micros last = options.until.empty() ? from : TRY(ParseDay(options.until));
  return Change(options, [&](history::Shelf& shelf) -> Result<std::string> {
    const Micros day = shelf.list().day();
    size_t slices = 0;
    uint64_t rows = 0;
    for (const auto& [start, slice] : std::map(shelf.list().slices())) {
      if (start / day < from / day || start / day > last / day || !slice.AwaitsOperator()) continue;
      ++slices;
      rows += slice.Rows(Role::kVanished) + slice.Rows(Role::kLate);
      TRY(shelf.Put(Settle(slice, options.keep)));
    }
    if (slices == 0) return "";
    return fmt::format("had {} slices from {} to {} settled by an operator, who {} {} rows", slices,
                       NameOfTime(from), NameOfTime(last), options.keep ? "kept" : "left out", rows);
  });
}

Result<> ExpireHistory(const Options& options) {
  const Micros before = TRY(ParseDay(options.until));
  return Change(options, [&](history::Shelf& shelf) -> Result<std::string> {
    const List& list = shelf.list();
    const Micros until = before - before % list.day();
    if (until <= list.expired_until()) return "";
    const Micros closed_until = list.step() ? list.step()->closed_until : 0;
    if (until > closed_until)
      return Fail("it is closed only until " + NameOfTime(closed_until), "give an earlier day");
    for (const auto& [from, slice] : list.slices()) {
      if (slice.to <= until && slice.AwaitsOperator())
        return Fail(NameOfTime(from) + " is disputed or has late rows", "settle it first");
    }
    const uint64_t bytes = list.bytes();
    TRY(shelf.Expire(until));
    return fmt::format("was expired by an operator until {}, which freed {}", NameOfTime(until),
                       FormatBytes(static_cast<double>(bytes - list.bytes())));
  });
}

}  // namespace

Result<history::Config> LoadHistory(const Path& config_file) {
  TRY(LoadMirrorConfig(config_file));
  auto config = TRY(history::LoadConfig(config_file));
  if (!config) return Fail("this mirror keeps no history", "set history.tables in its configuration");
  return std::move(*config);
}

Result<std::shared_ptr<File>> AwaitHistoryLock(const history::Config& config, const std::stop_token& stop) {
  umask(0077);
  for (const Instant began = Now(); !stop.stop_requested(); Sleep(20ms, stop)) {
    if (auto lock = TRY(history::LockToWrite(config.directory))) return lock;
    if (static bool told = false; Now() - began > 2s && !std::exchange(told, true))
      fmt::print(stderr, "Waiting for another `pgdiode history` command, such as the mirror's own packing\n");
  }
  return Fail("it was interrupted");
}

Result<> NoteInLogbook(Logbook& logbook, const std::string& name, const List& list, const std::string& what) {
  logbook.Note(kHistoryEvent, fmt::format("{} {}{}{}", name, what, kBeforeHead, list.head()));
  return logbook.Flush();
}

Action DeclareHistory(CLI::App& app) {
  app.require_subcommand(1);
  const auto options = std::make_shared<Options>();
  const auto add = [&](const char* name, const char* help, bool changes) {
    CLI::App* command = app.add_subcommand(name, help);
    CLI::Option* config =
        command->add_option("-c,--config", options->config, "The mirror's configuration file")
            ->type_name("FILE")
            ->required(changes);
    if (!changes) {
      command->add_option("--directory", options->directory, "Or a copy of its history")
          ->type_name("DIR")
          ->excludes(config);
    }
    if (std::string_view(name) != "pack")
      command->add_option("--table", options->table, "Only this one, as `list` names it")->type_name("NAME");
    return command;
  };
  CLI::App* list = add("list", "Show how far each table is kept, and the days that need a decision", false);
  list->add_flag("--all", options->all, "Show every day");
  const CLI::App* verify =
      add("verify", "Check every file against the list, and the list against the logbook", false);
  CLI::App* compare = add("compare", "Compare the closed days with those that another machine keeps", false);
  compare->add_option("other", options->other, "The other history. Only its lists are needed")
      ->type_name("DIR")
      ->required();
  CLI::App* settle = add(
      "settle", "Decide on days with vanished or late rows, on a rewritten column, or on the start", true);
  CLI::Option_group* subject = settle->add_option_group("Subject");
  CLI::Option* day = subject->add_option("--day", options->from, "The day, in UTC")->type_name("DATE");
  CLI::Option* column = subject->add_option("--column", options->column, "The column, as `list` names it")
                            ->type_name("NAME")
                            ->needs(settle->get_option("--table"));
  subject->add_flag("--start", options->start, "The times before its first day, whatever its siblings have");
  subject->require_option(1);
  settle->add_option("--to", options->until, "The last day, if there are several")
      ->type_name("DATE")
      ->needs(day);
  settle->add_option("--rewrite", options->rewrite, "The column's rewrite whose decision is to be replaced")
      ->type_name("NUMBER")
      ->needs(column);
  CLI::Option_group* decision = settle->add_option_group("Decision");
  decision->add_flag(
      "--keep", options->keep,
      "Those rows belong to history, that column's older values are right, or the start stands");
  decision->add_flag("--leave-out")
      ->description("Those rows do not. Their files stay among the records")
      ->needs(day);
  decision
      ->add_option("--using", options->expression,
                   "The SQL that makes today's value of `old`, as in 'old * 1000'")
      ->type_name("SQL")
      ->needs(column);
  decision->require_option(1);
  CLI::App* expire = add("expire", "Delete the oldest days for good", true);
  expire->add_option("--before", options->until, "The first day to keep, in UTC")
      ->type_name("DATE")
      ->required();
  add("pack", "Pack the days that are due, as the mirror does by itself", true)
      ->add_flag("--now", options->now, "Also take in the changes since the last midnight");
  return [=] {
    if (*list) return ListHistory(*options);
    if (*verify) return VerifyHistory(*options);
    if (*compare) return CompareHistory(*options);
    if (*settle) return SettleHistory(*options);
    return *expire ? ExpireHistory(*options) : PackHistory(options->config, options->now);
  };
}

}  // namespace pgdiode
