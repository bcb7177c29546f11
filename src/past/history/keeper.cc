#include "past/history/keeper.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>

#include "base/fd.h"
#include "base/units.h"
#include "past/history/schedule.h"
#include "past/history/shelf.h"

namespace pgdiode::history {
namespace {

constexpr Duration kLongestRest = 10min;
constexpr Duration kBetweenOutlines = 15s;
constexpr int kLateDays = 2;

// Its output comes through `output`, and it gets SIGTERM if this thread ends.
Result<pid_t> StartPacking(const Path& config_file, Fd& output) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return FailErrno("cannot make a pipe");
  output = Fd(ends[0]);
  const Fd input(ends[1]);
  const std::string config = "--config=" + config_file.string();
  const pid_t parent = getpid();
  const pid_t pid = fork();
  if (pid < 0) return FailErrno("cannot start `pgdiode history pack`");
  if (pid > 0) return pid;
  sigset_t none;
  sigemptyset(&none);
  pthread_sigmask(SIG_SETMASK, &none, nullptr);
  prctl(PR_SET_PDEATHSIG, SIGTERM);
  if (getppid() == parent && dup2(input.get(), STDOUT_FILENO) >= 0 && dup2(input.get(), STDERR_FILENO) >= 0)
    execl("/proc/self/exe", "pgdiode", "history", "pack", config.c_str(), nullptr);
  _exit(127);
}

}  // namespace

Keeper::Keeper(Config config, Path config_file, Vault vault, AskSiblings ask_siblings)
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
  for (Instant next_try, next_outlines; Sleep(round, stop);) {
    if (Now() >= next_outlines) {
      siblings_ = ask_siblings_(stop);
      next_outlines = Now() + kBetweenOutlines;
    }
    const Micros due = ReadLists();
    const std::optional<WallTime> until = vault_.until();
    if (Now() < next_try || !until || ToTime(due) > std::min(*until, WallNow())) continue;
    const Result<> packed = Pack(stop);
    if (stop.stop_requested()) return;
    troubles_.Note("history", packed);
    rest = packed && ReadLists() > due ? round : std::min({2 * rest, day / 2, kLongestRest});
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
    if (changed_at != summary.changed_at ||
        std::ranges::max(changed_at) + 1s > std::filesystem::file_time_type::clock::now()) {
      // One that cannot be read is due at once, and the command then says why.
      const List list = ReadList(config_.directory, series.name).value_or(List());
      summary = {changed_at, list.step()};
      summary.has_index = HasIndexOf(config_.directory, series.name, list);
      summary.outline = Outline::Of(list);
      summary.expired_until = list.expired_until();
      summary.rewritten = !list.UnsettledRewrites().empty();
      for (const auto& [from, slice] : list.slices()) {
        for (const RowFile& file : slice.files) summary.bytes += file.bytes;
        summary.disputed += !slice.dispute.empty();
        summary.late_rows += slice.Rows(RowFile::Role::kLate);
      }
    }
    troubles_.Note("history of " + series.name, NoteWhatItLacks(series.name, summary));
    due = std::min(due, summary.step && summary.has_index ? summary.step->drafted_until + series.day : 0);
    needed = std::min(needed.value_or(INT64_MAX), summary.step ? summary.step->moment.time : 0);
  }
  summaries_.Set(std::move(summaries));
  vault_.keep_since(ToTime(needed.value_or(0)));
  return due;
}

// The note outlasts the sibling, since those days stay short.
Result<> Keeper::NoteWhatItLacks(const std::string& series, const Summary& summary) const {
  Micros until = 0;
  for (const Outlines& sibling : siblings_) {
    if (const auto other = sibling.find(series); other != sibling.end())
      until = std::max(until, summary.outline.LacksUntil(other->second));
  }
  if (until <= summary.expired_until) return {};
  const Path note = IndexPath(config_.directory, series).replace_filename(HistoryIndex::kLacksUntilFileName);
  if (until <= std::strtoll(RealDisk().ReadFile(note).value_or("").c_str(), nullptr, 10)) return {};
  spdlog::info("history: a sibling has more of {} before {}, so this mirror refuses those times", series,
               NameOfTime(until));
  return RealDisk().ReplaceFile(note, fmt::format("{}\n", until));
}

Outlines Keeper::outlines() const {
  Outlines all;
  for (const auto& [name, summary] : summaries_.Get()) all[name] = summary.outline;
  return all;
}

Result<> Keeper::Pack(const std::stop_token& stop) {
  Fd output;
  const pid_t pid = TRY(StartPacking(config_file_, output));
  Error error;
  std::string text;
  std::optional<Instant> kill_at;
  for (std::array<char, 4096> buffer{};;) {
    if (stop.stop_requested()) {
      if (!kill_at) kill_at = Now() + 1s;
      kill(pid, Now() < *kill_at ? SIGTERM : SIGKILL);
      if (Now() > *kill_at + 1s) return {};  // Its disk hangs.
    }
    pollfd readable{output.get(), POLLIN, 0};
    if (poll(&readable, 1, 50) <= 0) continue;
    const ssize_t size = read(output.get(), buffer.data(), buffer.size());
    if (size <= 0) break;
    text.append(buffer.data(), size);
    for (size_t end = 0; (end = text.find('\n')) != std::string::npos; text.erase(0, end + 1)) {
      const std::string line = text.substr(0, end);
      if (line.starts_with("ERROR: ")) {
        error.message = line.substr(line.find(' ') + 1);
      } else if (line.starts_with("HINT: ")) {
        error.hint = line.substr(line.find(' ') + 1);
      } else if (!line.starts_with("WARNING: ")) {  // As libpq prints when the server of the past ends.
        spdlog::info("history: {}", line);
        doing_.Set(line);
        ReadLists();
      }
    }
  }
  doing_.Set("");
  int status = 0;
  while (waitpid(pid, &status, 0) < 0 && errno == EINTR) continue;
  if (status == 0) return {};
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
