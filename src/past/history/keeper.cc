#include "past/history/keeper.h"

#include "base/units.h"
#include "past/history/schedule.h"
#include "past/history/start.h"

namespace pgdiode::history {
namespace {

constexpr Duration kLongestRest = 10min;
constexpr Duration kBetweenOutlines = 5s;
constexpr Duration kLongestSilence = 30s;
constexpr int kLateDays = 2;

}  // namespace

Keeper::Keeper(Config config, ConfigInForce config_file, Vault vault, AskSiblings ask_siblings)
    : config_(std::move(config)),
      config_file_(std::move(config_file)),
      vault_(std::move(vault)),
      ask_siblings_(std::move(ask_siblings)) {
  vault_.keep_since(WallTime());  // Until the lists have been read.
}

void Keeper::Run(const std::stop_token& stop) {
  const Duration day = config_.series.front().day * 1us;
  const Duration round = std::min<Duration>(day / 20, 5s);
  Duration rest = round;
  ReadLists();
  for (Instant next_try, next_outlines; Sleep(round, stop);) {
    const Micros due = ReadLists();
    bool has_news = false;
    if (Now() >= next_outlines) {
      const SiblingsOutlines siblings = ask_siblings_(stop);
      troubles_.Note("history's siblings", NoteTablesOfSiblings(config_, siblings));
      has_news = HasNews(siblings);
      next_outlines = Now() + kBetweenOutlines;
    }
    const std::optional<WallTime> until = vault_.until();
    const bool is_due = until && ToTime(due) <= std::min(*until, WallNow());
    if (Now() < next_try || (!is_due && !has_news)) continue;
    const Result<> packed = Pack(stop);
    if (stop.stop_requested()) return;
    troubles_.Note("history", packed);
    rest = packed && (ReadLists() > due || !is_due) ? round : std::min({2 * rest, day / 2, kLongestRest});
    next_try = Now() + rest - round;
  }
}

Micros Keeper::ReadLists() {
  auto summaries = summaries_.Get();
  Micros due = INT64_MAX;
  std::optional<Micros> needed;
  for (const Series& series : config_.series) {
    Summary& summary = summaries[series.name];
    std::error_code absent;
    const std::array changed_at{last_write_time(ListPath(config_.directory, series.name), absent),
                                last_write_time(IndexPath(config_.directory, series.name), absent)};
    // A file's time moves only with the kernel's tick.
    if (changed_at != summary.changed_at || (!summary.outline.complete && !summary.step) ||
        std::ranges::max(changed_at) + 1s > std::filesystem::file_time_type::clock::now()) {
      // One that cannot be read is due at once, and the command then says why.
      Result<List> read = ReadKnownList(config_, series.name);
      const bool is_read = read.has_value();
      const List list = std::move(read).value_or(List());
      if (const Micros lacks = list.start().value_or(Start()).lacks_until;
          lacks > summary.outline.lacks_until)
        spdlog::info("history: a sibling has more of {} before {}, so this mirror refuses those times",
                     series.name, NameOfTime(lacks));
      summary = {changed_at, list.step()};
      summary.has_index = HasIndexOf(config_.directory, series.name, list);
      summary.outline = Outline::Of(list);
      summary.outline.complete &= is_read;
      summary.start = list.start();
      summary.rewritten = !list.UnsettledRewrites().empty();
      for (const auto& [from, slice] : list.slices()) {
        for (const RowFile& file : slice.files) summary.bytes += file.bytes;
        summary.disputed += !slice.dispute.empty();
        summary.late_rows += slice.Rows(RowFile::Role::kLate);
      }
    }
    const bool is_current = summary.step && summary.has_index && !IsOfAnEarlierRelease(*summary.step);
    due = std::min(due, is_current ? summary.step->drafted_until + series.day : 0);
    needed = std::min(needed.value_or(INT64_MAX), summary.step ? summary.step->moment.time : 0);
  }
  summaries_.Set(std::move(summaries));
  vault_.keep_since(ToTime(needed.value_or(0)));
  return due;
}

bool Keeper::HasNews(const SiblingsOutlines& siblings) const {
  const auto summaries = summaries_.Get();
  return std::ranges::any_of(config_.series, [&](const Series& series) {
    const Summary& summary = summaries.at(series.name);
    return summary.step && summary.start &&
           Reconsider(*summary.start, series, summary.outline, siblings) != summary.start;
  });
}

Outlines Keeper::outlines() const {
  auto summaries = summaries_.Get();
  Outlines all;
  for (const Series& series : config_.series) {
    Outline& outline = all[series.name] = summaries[series.name].outline;
    outline.database = config_.database;
    if (!series.small() && series.Pattern().empty()) outline.table = series.table;
  }
  return all;
}

Result<> Keeper::Pack(const std::stop_token& stop) {
  Error error;
  const auto hear = [&](const std::string& line) {
    if (line.starts_with("ERROR: ")) {
      error.message = line.substr(line.find(' ') + 1);
    } else if (line.starts_with("HINT: ")) {
      error.hint = line.substr(line.find(' ') + 1);
    } else if (!line.starts_with("WARNING: ")) {  // As libpq prints when the server of the past ends.
      spdlog::info("history: {}", line);
      doing_.Set(line);
      ReadLists();
    }
  };
  // It is silent while it sorts a slice. One that took a quarter of a day for that would never keep up.
  const Duration idling = std::max<Duration>(config_.series.front().day / 4 * 1us, kLongestRest);
  const Result<bool> packed =
      ChildProcess::Run({"history", "pack"}, config_file_, {kLongestSilence, idling}, hear, stop);
  doing_.Set("");
  if (TRY(packed)) return {};
  return error.message.empty() ? Fail("`pgdiode history pack` ended without a word") : Fail(error);
}

void Keeper::Describe(Json& status) const {
  const auto warn = [&](const std::string& text) { status["warnings"].push_back(text); };
  Summary all;
  Micros closed_until = INT64_MAX;
  Micros drafted_until = INT64_MAX;
  const auto summaries = summaries_.Get();
  for (const auto& [name, summary] : summaries) {
    all.bytes += summary.bytes;
    all.disputed += summary.disputed;
    all.late_rows += summary.late_rows;
    closed_until = std::min(closed_until, summary.step ? summary.step->closed_until : 0);
    drafted_until = std::min(drafted_until, summary.step ? summary.step->drafted_until : 0);
    if (summary.rewritten)
      warn(fmt::format("history: the plant has rewritten a column of {}. Hint: see `pgdiode history list`",
                       name));
    if (summary.step && summary.start && summary.start->unvouched_until > 0) {
      warn(fmt::format(
          "history: a sibling has yet to say whether it has {} from before {}, so those times are "
          "refused. Hint: start it, or see `pgdiode history settle --start`",
          name, NameOfTime(summary.start->unvouched_until)));
    }
    if (summary.step && !summary.step->table)
      warn(fmt::format(
          "history: the plant no longer has the table of {}. Hint: change or remove its settings", name));
  }
  const bool begun = !summaries.empty() && drafted_until > 0;
  const std::optional<WallTime> until = vault_.until();
  const Micros day = config_.series.front().day;
  // A dark plant is no fault of history's.
  const Micros behind =
      begun && until ? std::max<Micros>(ToMicros(std::min(*until, WallNow())) - drafted_until - day, 0) : 0;
  status["history"] = {{"until_ms", begun ? Json(drafted_until / 1000) : Json()},
                       {"closed_until_ms", begun ? Json(closed_until / 1000) : Json()},
                       {"behind_seconds", Seconds(behind * 1us)},
                       {"bytes", all.bytes},
                       {"disputed_slices", all.disputed},
                       {"late_rows", all.late_rows},
                       {"doing", doing_.Get()}};
  if (const std::string text = troubles_.Text(); !text.empty()) warn(text);
  if (behind > kLateDays * day) {
    warn(fmt::format("history is {} behind its vault, which keeps those moments for a time",
                     FormatSeconds(Seconds(behind * 1us))));
  }
  if (all.disputed > 0 || all.late_rows > 0) {
    warn(fmt::format("history has {} disputed days and {} late rows. Hint: see `pgdiode history list`",
                     all.disputed, all.late_rows));
  }
}

}  // namespace pgdiode::history
