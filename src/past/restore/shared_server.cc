#include "past/restore/shared_server.h"

#include <fmt/ranges.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include <csignal>

#include "base/signals.h"
#include "base/units.h"
#include "past/moments/orders.h"
#include "past/restore/moment.h"
#include "past/restore/server_limits.h"
#include "standby/process/own_session.h"
#include "standby/process/spell.h"

namespace pgdiode {
namespace {

using moments::Put, moments::Report, moments::TextOf;

constexpr Duration kBetweenReports = 250ms;
constexpr Duration kPatienceWhileOpening = 1min;
constexpr Duration kPatienceWhileClosed = 10s;  // A change of roles closes it for a moment.

void Send(const Report& report) {
  if (send(STDIN_FILENO, &report, sizeof report, MSG_NOSIGNAL) != sizeof report) _exit(1);
}

// PostgreSQL ends with this process, and the mirror removes the files.
[[noreturn]] void GiveUp(const Error& error, bool lacks_room = false) {
  Report report{.state = Report::kFailed, .lacks_room = lacks_room};
  Put(error.message, report.text);
  Put(error.hint, report.hint);
  Send(report);
  _exit(1);
}

template <typename T>
T OrGiveUp(Result<T> result, bool lacks_room = false) {
  if (!result) GiveUp(result.error(), lacks_room);
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

class SharedServer {
 public:
  SharedServer(const moments::Order& order, RestoreSetup setup)
      : order_(order), setup_(std::move(setup)), watch_(setup_.moments, TextOf(order.directory)) {
    setup_.server.work_dir = TextOf(order.directory);
    setup_.server.ticket = TextOf(order.ticket);
    setup_.server.standby.port = order.port;
    LimitServer(setup_.moments, setup_.server.standby);
  }

  [[noreturn]] void Run() {
    if (moments::DigestOf(setup_.server.standby.channel_keys) != order_.keys)
      GiveUp({"the mirror does not run with the keys that are in its key file", "see `pgdiode status`"});
    OrGiveUp(RealDisk().MakeDirectories(setup_.server.work_dir));
    std::optional<Threads> reporter(std::in_place);
    reporter->Every("past-progress", kBetweenReports, [this] {
      Report report{.begun_at = Now(), .disk_bytes = OrGiveUp(watch_.CheckDisk({}), /*lacks_room=*/true)};
      Put(doing_.Get(), report.text);
      Send(report);
    });
    PinnedMoment moment = OrGiveUp(
        PinMoment(setup_.vault_directory, setup_.keys, RestoreTarget{order_.moment.at, order_.moment.period},
                  Trust::kProven, setup_.server, Doing("writing the database before a gap"), {}));
    OrGiveUp(NoteInLogbook(moment.plan));
    const auto server = OrGiveUp(moment.Serve(setup_.server, Doing("replaying WAL"), {}));
    reporter.reset();
    Serve(*server, OrGiveUp(ParseInventory(moment.plan.inventory)).version / 10000);
  }

 private:
  OnRestoreProgress Doing(const char* work) {
    return [this, work](uint64_t done, uint64_t total) {
      doing_.Set(fmt::format("{}: {}", work, FormatProgress(done, total)));
    };
  }

  Result<> NoteInLogbook(const RestorePlan& plan) const {
    if (!setup_.logbook) return Fail("the mirror's configuration names another data_dir than it runs with");
    const std::set<std::string>& allowed = setup_.server.allowed;
    setup_.logbook->Note(
        "restore", fmt::format("restoring {} (position {}) for {}, whom a hub has routed{}{}",
                               FormatExactTime(plan.time), FormatLsn(plan.stop), TextOf(order_.person),
                               allowed.empty() ? "" : ", allowing ", fmt::join(allowed, ", allowing ")));
    return setup_.logbook->Flush();
  }

  [[noreturn]] void Serve(const PastServer& server, int major_version) {
    std::optional<Connection> session;
    const auto check_sessions = [&]() -> Result<UsageWatch::Usage> {
      if (!session) session = TRY(OpenOwnSession(server.private_conninfo(), major_version, {}));
      return watch_.CheckSessions(*session, setup_.server.standby.shared_buffers_mb);
    };
    Report report;
    Put("applying today's rights", report.text);
    Spell closed;
    for (Instant next_report;; Sleep(report.state == Report::kOpen ? kBetweenReports : 5ms, {})) {
      const Result<> open = server.CheckOpen();
      closed.Set(!open);
      if (!open && closed.Over(open.error().code == PastServer::kOpening ? kPatienceWhileOpening
                                                                         : kPatienceWhileClosed))
        GiveUp({"nobody can log in at that moment: " + open.error().message, open.error().hint});
      const Report::State state = open ? Report::kOpen : Report::kRestoring;
      if (std::exchange(report.state, state) == state && Now() < next_report) continue;
      const Instant began = Now();
      next_report = began + kBetweenReports;
      report.disk_bytes = OrGiveUp(watch_.CheckDisk(server.pgdata()), /*lacks_room=*/true);
      if (const Result<UsageWatch::Usage> usage = check_sessions()) {
        report.begun_at = began;
        report.sessions = usage->sessions;
        report.memory_bytes = usage->memory_bytes;
      } else {
        session.reset();
      }
      Send(report);
    }
  }

  const moments::Order order_;
  RestoreSetup setup_;
  UsageWatch watch_;
  Guarded<std::string> doing_{"finding the moment in the vault"};
};

}  // namespace

void RunSharedServer(const std::function<Result<RestoreSetup>()>& setup) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);  // If the mirror has gone already, the first report fails.
  sigset_t ending = BlockEndingSignals();
  sigdelset(&ending, SIGINT);  // Ctrl-C is for the mirror.
  pthread_sigmask(SIG_UNBLOCK, &ending, nullptr);
  moments::Order order;
  if (recv(STDIN_FILENO, &order, sizeof order, 0) != sizeof order) _exit(2);
  YieldToTheMirror();
  thread_owner += fmt::format("{}at {}", thread_owner.empty() ? "" : " ", FormatMoment(order.moment));
  SharedServer(order, OrGiveUp(setup())).Run();
}

}  // namespace pgdiode
