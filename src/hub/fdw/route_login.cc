#include "hub/fdw/route_login.h"

#include <algorithm>

#include "hub/fdw/freshness.h"
#include "hub/fdw/liveness.h"
#include "hub/fdw/mirror_replies.h"
#include "hub/fdw/mirrors_that_refused.h"
#include "pgext/reader_log.h"
#include "pgext/shared/hub_login.h"

#undef ENABLE_GSS  // As in pgext/compat/server.h.

extern "C" {
#include <common/hashfn.h>
#include <libpq/libpq-be.h>
#include <storage/fd.h>
#include <storage/ipc.h>
#include <utils/timestamp.h>
}

namespace pgdiode::hub {
namespace {

// A mirror that is frozen is given up much sooner, so this is for one that many logins keep busy.
constexpr int kRouteLoginLimitMs = 30'000;
constexpr int kBetweenNoticesMs = 5000;

// A session on a mirror, or why there is none.
struct Entry {
  const char* Parameter(const char* name) const {
    const char* const value = PQparameterStatus(session, name);
    return value != nullptr ? value : "";
  }
  Freshness Reached() const {
    return {strtou64(Parameter(kReplayedParameter), nullptr, 10),
            strtoll(Parameter(kLastCommitParameter), nullptr, 10),
            ServedHistory::Parse(Parameter("pgdiode.runs"))};
  }

  void Close() {
    if (session == nullptr) return;
    PQfinish(std::exchange(session, nullptr));
    ReleaseExternalFD();
  }

  PGconn* session = nullptr;
  int sqlstate = 0;  // Of the mirror's own error, if it sent one.
  const char* message = nullptr;
  const char* detail = nullptr;
  const char* hint = nullptr;
  const char* error = "";        // libpq's whole text.
  const char* mirror = nullptr;  // Its label, if there is a session.
  bool is_barred = false;        // By a refusal from before this login.
};

Entry ReadLoginError(const char* text) {
  if (strstr(text, kHubUser) != nullptr)
    return {.message = "it is not a mirror whose configuration has hub.roles"};
  const auto copy = [](std::string_view part) {
    return part.empty() ? nullptr : pnstrdup(part.data(), part.size());
  };
  const auto [code, message, detail, hint] = ParseLoginError(text);
  Entry failure{nullptr,      0,          pnstrdup(message.data(), message.size()),
                copy(detail), copy(hint), pstrdup(text)};
  if (detail.starts_with(kRefusalDetailStart)) failure.detail = nullptr;
  if (!code.empty()) failure.sqlstate = MAKE_SQLSTATE(code[0], code[1], code[2], code[3], code[4]);
  if (failure.sqlstate == ERRCODE_PROTOCOL_VIOLATION)
    failure.hint = "A route needs a mirror whose pgdiode is later than 0.5.1.";
  return failure;
}

// Returns why it gave up, or null once the login has succeeded or failed.
const char* AwaitLogin(PGconn* session) {
  constexpr int kCheckEveryMs = 100;
  const int64 deadline_ms = MonotonicMs() + kRouteLoginLimitMs;
  int64 notice_at_ms = MonotonicMs() + kBetweenNoticesMs;
  Liveness liveness;
  liveness.Heard();
  const char* trouble = nullptr;
  for (int16 wanted = POLLOUT;
       trouble == nullptr && PQstatus(session) != CONNECTION_OK && PQstatus(session) != CONNECTION_BAD;) {
    std::array<pollfd, 3> sockets{
        {{PQsocket(session), wanted}, liveness.Wanted(), {MyProcPort->sock, POLLRDHUP}}};
    const int64 polled_at_ms = MonotonicMs();
    const int ready = poll(sockets.data(), sockets.size(), kCheckEveryMs);
    CHECK_FOR_INTERRUPTS();
    if (ready < 0) continue;
    if (sockets[2].revents != 0) proc_exit(0);
    // A restore takes as long as it takes, and its mirror sees to it that it moves.
    const char* const progress = PQparameterStatus(session, kProgressParameter);
    if (progress != nullptr && polled_at_ms >= notice_at_ms) {
      notice_at_ms = polled_at_ms + kBetweenNoticesMs;
      ereport(NOTICE, errmsg("the mirror is %s", progress));
    }
    if (sockets[0].revents != 0) {
      wanted = PQconnectPoll(session) == PGRES_POLLING_READING ? POLLIN : POLLOUT;
      liveness.Heard();
    } else if (!liveness.Check(sockets[0].fd, sockets[1].revents, polled_at_ms)) {
      trouble = psprintf("no sign of life for %d ms", Liveness::kSilenceLimitMs);
    } else if (progress == nullptr && polled_at_ms > deadline_ms) {
      trouble = psprintf("the login took over %d ms", kRouteLoginLimitMs);
    }
  }
  liveness.EndProbe();
  return trouble;
}

SessionRequest RequestOf(const Route& route) {
  return {psprintf("%s%s%s%s", kRoutedSession, route.strict ? kStrictRoute : "",
                   route.moment_options != nullptr ? kPastRoute : "", route.logged ? kLoggedRoute : ""),
          route.options};
}

Entry Enter(const Route& route, const MirrorAddress& mirror, const SessionRequest& request) {
  Entry failure{.message = "the hub has no key for this historian"};
  // While a key is being rotated, the mirror may have only an older one.
  for (int tried = 0; const std::optional<HubKey> key = ReadHubKey(route.login.key_file, tried); ++tried) {
    Entry entry{BeginLogin(mirror, route.login, *key, request)};
    const char* const trouble = AwaitLogin(entry.session);
    if (PQstatus(entry.session) == CONNECTION_OK) return entry;
    failure = trouble != nullptr ? Entry{.message = trouble} : ReadLoginError(PQerrorMessage(entry.session));
    entry.Close();
    if (failure.sqlstate != ERRCODE_INVALID_PASSWORD) break;
  }
  return failure;
}

bool IsOverruled(const Entry& entry, const MirrorsThatRefused& refusers) {
  return entry.session != nullptr && refusers.AreAheadOf(entry.Parameter("pgdiode.state"), entry.Reached());
}

PastRefusals PastRefusalsOf(const Route& route) { return {route.historian, route.login.role}; }

// A live mirror soon catches up with a sibling that has refused.
Entry EnterNotBehind(const Route& route, const MirrorAddress& mirror, const MirrorsThatRefused& refusers) {
  constexpr int kCatchUpMs = 2500;
  constexpr int kBetweenTriesUs = 100'000;
  for (const int64 deadline_ms = MonotonicMs() + kCatchUpMs;; pg_usleep(kBetweenTriesUs)) {
    Entry entry = Enter(route, mirror, RequestOf(route));
    if (!IsOverruled(entry, refusers)) {
      entry.mirror = mirror.label;
      if (entry.session == nullptr ||
          !PastRefusalsOf(route).Bar(mirror.label, entry.Parameter("pgdiode.state"), entry.Reached()))
        return entry;
      entry.Close();
      return {.sqlstate = ERRCODE_INSUFFICIENT_PRIVILEGE,
              .message = psprintf("mirror %s of historian \"%s\" may not answer: %s", mirror.label,
                                  route.historian, PastRefusals::kWhyBarred),
              .is_barred = true};
    }
    const bool live = IsOneOf(entry.Parameter("pgdiode.state"), {"live"});
    entry.Close();
    if (!live || MonotonicMs() > deadline_ms) return {};
  }
}

// People spread over the mirrors, and each has their own order. So the sessions of a parallel pg_dump, which
// share a snapshot, reach one mirror.
std::span<const MirrorAddress*> InOrderOfChoice(const List* mirrors) {
  const auto ordered = NewArray<const MirrorAddress*>(list_length(mirrors));
  size_t count = 0;
  for (const MirrorAddress* mirror : Each<MirrorAddress>(mirrors)) ordered[count++] = mirror;
  const char* const person = GetUserNameFromId(GetSessionUserId(), false);
  std::ranges::sort(ordered, {}, [&](const MirrorAddress* mirror) {
    const char* const pair = psprintf("%s %s %s", person, AddressOfClient(), mirror->label);
    return std::pair(IsUnhealthy(*mirror), string_hash(pair, strlen(pair) + 1));
  });
  return ordered;
}

[[noreturn]] void RefuseRoute(const Route& route, const Entry& failure) {
  const char* const kind = route.audit ? "audit" : "live";
  if (failure.sqlstate != 0) {
    ereport(FATAL, errcode(failure.sqlstate), errmsg("%s", failure.message),
            failure.detail != nullptr ? errdetail("%s", failure.detail) : 0,
            failure.hint != nullptr ? errhint("%s", failure.hint) : 0);
  }
  ereport(FATAL, errcode(ERRCODE_CANNOT_CONNECT_NOW),
          failure.message == nullptr ? errmsg("historian \"%s\" has no %s mirror", route.historian, kind)
                                     : errmsg("no %s mirror of historian \"%s\" can be reached: %s", kind,
                                              route.historian, failure.message));
}

// The mirror has just admitted that role, but its server of the past learns of a new right a little later.
Entry EnterServerOfThePast(const Route& route, const MirrorAddress& mirror, const char* ticket) {
  constexpr int kTries = 6;
  constexpr int kBetweenTriesUs = 500'000;
  const auto port = static_cast<int>(strtol(ticket, nullptr, 10));
  const MirrorAddress server{psprintf("%s port=%d", mirror.conninfo, port), mirror.label};
  Entry entry = Enter(route, server, RequestOf(route));
  for (int tries = 1; tries < kTries && (entry.sqlstate == ERRCODE_INVALID_AUTHORIZATION_SPECIFICATION ||
                                         entry.sqlstate == ERRCODE_CANNOT_CONNECT_NOW);
       ++tries) {
    pg_usleep(kBetweenTriesUs);
    entry = Enter(route, server, RequestOf(route));
  }
  if (entry.session == nullptr && entry.sqlstate == 0) {
    return {nullptr, ERRCODE_CONNECTION_FAILURE,
            psprintf("the server of that moment cannot be reached on port %d: %s", port, entry.message),
            nullptr, "A firewall must let the hub reach the 32 ports from the mirror's past.first_port on."};
  }
  if (entry.session == nullptr || strcmp(entry.Parameter(kTicketParameter), ticket) == 0) return entry;
  entry.Close();
  return {nullptr, ERRCODE_CANNOT_CONNECT_NOW, "the server of that moment has just ended", nullptr,
          "Try again."};
}

// Of several mirrors' failures, the person is told the one that says most.
int Weight(const Entry& failure) {
  if (failure.message == nullptr || strcmp(failure.message, kServesNoPast) == 0) return 0;
  if (failure.sqlstate == 0 || failure.sqlstate == ERRCODE_CANNOT_CONNECT_NOW) return 1;
  return failure.sqlstate == ERRCODE_PROTOCOL_VIOLATION ? 2 : 3;
}

// A server of the past takes today's rights from its mirror.
Entry EnterToday(Route route, const MirrorAddress& mirror, const MirrorsThatRefused& refusers) {
  route.moment_options = nullptr;
  return EnterNotBehind(route, mirror, refusers);
}

// Everybody asks the mirrors in the same order, and so shares one server even if several keep a vault.
PGconn* LogInToThePast(const Route& route) {
  Entry failure;
  MirrorsThatRefused refusers;
  bool refused = false;
  for (const bool unhealthy : {false, true}) {
    for (const MirrorAddress* mirror : Each<MirrorAddress>(route.mirrors)) {
      if (IsUnhealthy(*mirror) != unhealthy) continue;
      if (refused || !PastRefusalsOf(route).empty()) {
        Entry today = EnterToday(route, *mirror, refusers);
        const bool admits = today.session != nullptr;
        today.Close();
        if (today.is_barred && Weight(today) > Weight(failure)) failure = today;
        if (today.is_barred || (refused && !admits)) continue;
      }
      // The server keeps its place while this session lasts.
      Entry asking = Enter(route, *mirror, {kMomentSession, route.moment_options});
      const Entry entry = asking.session == nullptr
                              ? asking
                              : EnterServerOfThePast(route, *mirror, asking.Parameter(kTicketParameter));
      refused |= refusers.AddLogin(asking.error, mirror->label, PastRefusalsOf(route));
      asking.Close();
      if (entry.session != nullptr) return entry.session;
      if (entry.sqlstate == ERRCODE_INVALID_DATETIME_FORMAT) RefuseRoute(route, entry);
      if (Weight(entry) > Weight(failure)) failure = entry;
    }
  }
  if (failure.sqlstate != 0) RefuseRoute(route, failure);
  if (failure.message != nullptr) {
    ereport(FATAL, errcode(ERRCODE_CANNOT_CONNECT_NOW),
            errmsg("no mirror that keeps the past of historian \"%s\" can be reached: %s", route.historian,
                   failure.message));
  }
  ereport(FATAL, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
          errmsg("no mirror of historian \"%s\" serves the past", route.historian),
          errhint("One of them needs past.keep_days, and past.servers must not be 0."));
  pg_unreachable();
}

Entry LogInToThePresent(const Route& route) {
  Entry freshest;
  Entry younger;  // It would do, but a sibling may have more history.
  Entry failure;
  MirrorsThatRefused refusers;
  for (const MirrorAddress* mirror : InOrderOfChoice(route.mirrors)) {
    Entry entry = EnterNotBehind(route, *mirror, refusers);
    if (entry.session != nullptr && *entry.Parameter(kLacksHistoryParameter) != '\0') {
      entry.Close();
      entry.message = "pgdiode.history is on, and it keeps no history";
    }
    if (entry.session == nullptr) {
      if (refusers.AddLogin(entry.error, mirror->label, PastRefusalsOf(route)) || failure.sqlstate == 0)
        failure = entry;
      for (Entry* held : {&freshest, &younger}) {
        if (IsOverruled(*held, refusers)) held->Close();
      }
      continue;
    }
    // An audit mirror may lag, but one that is cut off has heard of no revocation.
    const char* const state = entry.Parameter("pgdiode.state");
    const bool will_do =
        route.strict || (route.audit ? !IsOneOf(state, {"stale", "halted"}) : IsOneOf(state, {"live"}));
    if (will_do && *entry.Parameter(kLacksDaysParameter) != '\0') {
      if (younger.session == nullptr) std::swap(entry, younger);
      entry.Close();
      continue;
    }
    if (will_do) younger.Close();
    if (will_do || freshest.session == nullptr || freshest.Reached().IsBefore(entry.Reached()))
      std::swap(entry, freshest);
    entry.Close();
    if (will_do) return freshest;
  }
  if (younger.session != nullptr) return freshest.Close(), younger;
  if (freshest.session == nullptr) RefuseRoute(route, failure);
  if (route.audit) return freshest;
  ereport(WARNING, errmsg("historian \"%s\" is %s: %s", route.historian, freshest.Parameter("pgdiode.state"),
                          freshest.Parameter("pgdiode.reason")));
  return freshest;
}

// A live mirror's last commit is at most a few seconds old. Anything beyond that is a difference of the
// clocks.
int64 ClockAheadUs(const Entry& entry) {
  constexpr int64 kOldestUs = 3'000'000;
  const TimestampTz last_commit = entry.Reached().last_commit;
  if (last_commit == 0 || !IsOneOf(entry.Parameter("pgdiode.state"), {"live"})) return 0;
  const int64 ahead = last_commit - GetCurrentTimestamp();
  return ahead > 0 || ahead < -kOldestUs ? ahead + kOldestUs : 0;
}

}  // namespace

void RoutedSession::NoteDenial() const {
  if (mirror_label == nullptr) return;
  refusals.Add(mirror_label,
               reached.position != 0 ? reached : Freshness{0, GetCurrentTimestamp() + clock_ahead_us});
}

// A server of the past also refuses for reasons of its own. A mirror that hears the plant goes on replaying,
// so its position at the login says too little.
RoutedSession LogInForRoute(const Route& route) {
  if (route.moment_options != nullptr) return {LogInToThePast(route)};
  const Entry entry = LogInToThePresent(route);
  const auto lasting = [](const char* text) { return MemoryContextStrdup(TopMemoryContext, text); };
  return {entry.session,
          lasting(entry.mirror),
          {lasting(route.historian), lasting(route.login.role)},
          IsOneOf(entry.Parameter("pgdiode.state"), {"stale", "halted"}) ? entry.Reached() : Freshness(),
          ClockAheadUs(entry)};
}

}  // namespace pgdiode::hub
