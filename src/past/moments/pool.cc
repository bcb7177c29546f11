#include "past/moments/pool.h"

#include <fmt/ranges.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/un.h>

#include "base/crypto/secret.h"
#include "standby/readers/memory_budget.h"

namespace pgdiode::moments {
namespace {

// A session that has just been closed may still count.
constexpr Duration kWaitForRoom = 3s;
constexpr Duration kBetweenProgress = 1s;
constexpr Duration kSilenceLimit = 1min;
// The vault cannot let go of a moment while it is served.
constexpr Duration kLongestLife = 24h;

// SQLSTATEs, as Error::code.
constexpr const char* kInvalidTime = "22007";
constexpr const char* kNoRoom = "53000";
constexpr const char* kCannotRestore = "55000";

Error WithCode(Error error, const char* sqlstate) {
  error.code = sqlstate;
  return error;
}

uint64_t SpareMemoryMb() { return std::max<int64_t>(SpareMemory(), 0) >> 20; }

bool IsDone(const std::future<void>& work) { return work.wait_for(0s) == std::future_status::ready; }

void WarnIfFailed(const Result<>& outcome) {
  if (!outcome) spdlog::warn("{}", outcome.error().Text());
}

void Send(const Fd& socket, MomentAnswer::Kind kind, const Error& words) {
  MomentAnswer answer{kind};
  Put(words.code, answer.sqlstate);
  Put(words.message, answer.text);
  Put(words.hint, answer.hint);
  send(socket.get(), &answer, sizeof answer, MSG_NOSIGNAL);
}

}  // namespace

std::string Pool::NewSocketName() { return fmt::format("pgdiode-moments-{:016x}", RandomNumber()); }

Result<std::unique_ptr<Pool>> Pool::Open(Config config, const Path& config_file, const Path& data_dir,
                                         const StandbyConfig& standby) {
  ServerProcess::Setup setup{config_file, ParentOfServers(data_dir), standby.host, config.first_port,
                             standby.channel_keys};
  std::unique_ptr<Pool> pool(new Pool(std::move(config), std::move(setup)));
  if (pool->config_.servers == 0) return pool;
  // The standby's sandbox allows only abstract names.
  sockaddr_un address{.sun_family = AF_UNIX};
  const size_t length = 1 + standby.moments_socket.copy(&address.sun_path[1], sizeof address.sun_path - 1);
  pool->listener_ = Fd(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  if (bind(pool->listener_.get(), reinterpret_cast<sockaddr*>(&address),
           offsetof(sockaddr_un, sun_path) + length) != 0 ||
      listen(pool->listener_.get(), SOMAXCONN) != 0)
    return FailErrno("cannot make the socket for requests of the past");
  return pool;
}

void Pool::Run(const PlantNow& plant_now, const std::stop_token& stop) {
  WarnIfFailed(RemoveLeftServers(setup_.parent));
  if (!listener_) return;
  const std::stop_callback on_stop(stop, [this] { shutdown(listener_.get(), SHUT_RD); });  // It ends poll().
  for (; !stop.stop_requested(); AwaitNews()) {
    AcceptAskers();
    for (Asker& asker : askers_) Hear(asker, plant_now);
    for (Server& server : servers_) Hear(server);
    EndThoseDue();
    for (Asker& asker : askers_) Tell(asker);
    askers_.remove_if([](const Asker& asker) { return !asker.socket; });
    Summarize();
  }
  askers_.clear();
  servers_.clear();  // Their files wait for the next start, or they would delay that.
}

void Pool::AwaitNews() const {
  std::vector<pollfd> watched = {{listener_.get(), POLLIN, 0}};
  for (const Asker& asker : askers_) watched.push_back({asker.socket.get(), POLLIN, 0});
  for (const Server& server : servers_) watched.push_back({server.process->reports().get(), POLLIN, 0});
  poll(watched.data(), watched.size(), watched.size() == 1 ? -1 : static_cast<int>(kBetweenProgress / 1ms));
}

// Any local process can reach an abstract name.
void Pool::AcceptAskers() {
  while (Fd socket{accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK)}) {
    ucred peer{};
    socklen_t size = sizeof peer;
    if (getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 && peer.uid == geteuid())
      askers_.push_back({std::move(socket)});
  }
  if (errno == EMFILE || errno == ENFILE) Sleep(10ms, {});
}

void Pool::Hear(Asker& asker, const PlantNow& plant_now) {
  MomentRequest request{};
  const ssize_t size = recv(asker.socket.get(), &request, sizeof request, 0);
  const bool silent = size < 0 && errno == EAGAIN;
  if (asker.server != nullptr) asker.server->asked_at = Now();
  if (silent) return;
  if (size != sizeof request || asker.moment) {
    asker = Asker();
    return;
  }
  asker.person = TextOf(request.person);
  const Result<NamedMoment> moment = ParseNamedMoment(TextOf(request.moment), plant_now);
  if (!moment) return Refuse(asker, WithCode(moment.error(), kInvalidTime));
  asker.moment = *moment;
}

void Pool::Hear(Server& server) {
  while (server.report.state != Report::kFailed) {
    const std::optional<Report> report = server.process->TakeReport();
    if (!report) break;
    server.report = *report;
    server.heard_at = Now();
  }
  // One that nobody has waited for must still be there for their next try.
  if (!IsIdle(server) || server.report.state == Report::kRestoring) server.used_at = Now();
}

// A hub asks until it has logged in there, so a report from after that shows its session.
bool Pool::IsIdle(const Server& server) const {
  return server.report.sessions == 0 && server.report.begun_at > server.asked_at &&
         std::ranges::count(askers_, &server, &Asker::server) == 0;
}

void Pool::EndThoseDue() {
  for (auto next = servers_.begin(); next != servers_.end();) {
    Server& server = *next++;
    const Report& report = server.report;
    if (report.state == Report::kFailed) {
      End(server, {TextOf(report.text), TextOf(report.hint), report.lacks_room ? kNoRoom : kCannotRestore});
    } else if (Now() - server.heard_at > kSilenceLimit) {
      End(server, {"the process of that server of the past does not respond", "try again", kCannotRestore});
    } else if (server.keys_version != setup_.channel_keys.version()) {
      End(server, {"the mirror's keys have changed", "try again", kCannotRestore});
    } else if (Now() - server.started_at > kLongestLife) {
      End(server, {"a server of the past runs for a day at most", "try again", kCannotRestore});
    } else if (IsIdle(server) && Now() - server.used_at > config_.idle) {
      End(server, {"it is idle"});
    }
  }
}

void Pool::End(Server& server, const Error& why) {
  spdlog::info("ending the server of {}: {}", FormatMoment(server.moment), why.message);
  for (Asker& asker : askers_) {
    if (asker.server == &server) Refuse(asker, why);
  }
  // A busy disk can take many seconds. Without a thread, the files wait for the next start.
  auto sweep = Detached([process = std::move(server.process)]() mutable {
    const Path directory = process->directory();
    process.reset();
    WarnIfFailed(RemoveServer(directory));
  });
  sweeps_.remove_if(IsDone);
  if (sweep) sweeps_.push_back(std::move(*sweep));
  servers_.remove_if([&](const Server& each) { return &each == &server; });
}

// It leaves the asker without a server if room may yet come.
Result<> Pool::FindServer(Asker& asker) {
  auto found = std::ranges::find(servers_, *asker.moment, &Server::moment);
  if (found == servers_.end()) {
    sweeps_.remove_if(IsDone);
    if (sweeps_.size() > config_.servers) return {};
    if (Result<> room = MakeRoom(asker); !room)
      return Now() - asker.came_at < kWaitForRoom ? Result<>() : room;
    const uint64_t keys_version = setup_.channel_keys.version();
    auto process = TRY(ServerProcess::Start(setup_, *asker.moment, asker.person));
    spdlog::info("starting a server of {} for {}", FormatMoment(*asker.moment), asker.person);
    found = servers_.insert(found, {*asker.moment, std::move(process), keys_version});
  }
  asker.server = &*found;
  return {};
}

Result<> Pool::MakeRoom(const Asker& asker) {
  while (servers_.size() >= config_.servers || SpareMemoryMb() < config_.memory_mb) {
    Server* oldest = nullptr;
    for (Server& server : servers_) {
      if (IsIdle(server) && (oldest == nullptr || server.used_at < oldest->used_at)) oldest = &server;
    }
    if (oldest != nullptr) {
      End(*oldest, {"it is idle, and its place is needed for " + FormatMoment(*asker.moment)});
    } else if (servers_.size() < config_.servers) {
      return Fail(
          fmt::format(
              "the mirror's machine has {} MB of memory to spare, and a server of the past may take {}",
              SpareMemoryMb(), config_.memory_mb),
          "try again later. An operator can lower the mirror's past.server_memory_mb");
    } else {
      std::vector<std::string> served;
      for (const Server& server : servers_) served.push_back(FormatMoment(server.moment));
      return Fail(
          fmt::format("all {} servers of the past that this mirror may run are in use", config_.servers),
          fmt::format("close your sessions of other moments, or have an operator raise past.servers. "
                      "You can also join one of these: {}",
                      fmt::join(served, ", ")));
    }
  }
  return {};
}

void Pool::Tell(Asker& asker) {
  if (!asker.moment || asker.has_ticket) return;
  if (const Result<> found = asker.server == nullptr ? FindServer(asker) : Result<>(); !found)
    return Refuse(asker, WithCode(found.error(), kNoRoom));
  asker.has_ticket = asker.server != nullptr && asker.server->report.state == Report::kOpen;
  if (asker.has_ticket) return Send(asker.socket, MomentAnswer::kOpen, {asker.server->process->ticket()});
  if (Now() - asker.told_at < kBetweenProgress) return;
  asker.told_at = Now();
  Send(asker.socket, MomentAnswer::kProgress,
       {asker.server != nullptr ? TextOf(asker.server->report.text) : "making room for that moment"});
}

void Pool::Refuse(Asker& asker, const Error& error) {
  refusals_ += error.code == kNoRoom;
  Send(asker.socket, MomentAnswer::kRefused, error);
  asker = Asker();
}

void Pool::Summarize() {
  Summary summary{.refusals = refusals_};
  for (const Server& server : servers_) {
    const Report& report = server.report;
    summary.servers.push_back({{"moment", FormatMoment(server.moment)},
                               {"state", report.state == Report::kOpen ? "past" : "restoring"},
                               {"pid", server.process->pid()},
                               {"port", server.process->port()},
                               {"sessions", report.sessions},
                               {"memory_bytes", report.memory_bytes},
                               {"disk_bytes", report.disk_bytes}});
  }
  summary_.Set(std::move(summary));
}

void Pool::Describe(Json& status) const {
  if (!status.contains("past")) return;
  Summary summary = summary_.Get();
  Json& past = status["past"];
  past["servers_running"] = summary.servers.size();
  past["max_servers"] = config_.servers;
  past["refusals"] = summary.refusals;
  past["servers"] = std::move(summary.servers);
}

}  // namespace pgdiode::moments
