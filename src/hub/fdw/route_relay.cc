#include "hub/fdw/route_relay.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <poll.h>

#include <csignal>
#include <utility>

#include "hub/fdw/lease.h"
#include "hub/fdw/mirror_replies.h"

#undef ENABLE_GSS  // As in pgext/compat/server.h.

extern "C" {
#include <libpq/libpq.h>
#include <postmaster/postmaster.h>
#include <storage/ipc.h>
#include <storage/sinval.h>
#include <tcop/tcopprot.h>
#include <utils/timeout.h>
}

namespace pgdiode::hub {
namespace {

// All that PostgreSQL 14 to 19 report at a login. libpq cannot list them.
constexpr std::array kReportedParameters = {"application_name",
                                            "client_encoding",
                                            "DateStyle",
                                            "default_transaction_read_only",
                                            "in_hot_standby",
                                            "integer_datetimes",
                                            "IntervalStyle",
                                            "is_superuser",
                                            "scram_iterations",
                                            "search_path",
                                            "server_encoding",
                                            "server_version",
                                            "session_authorization",
                                            "standard_conforming_strings",
                                            "TimeZone"};
constexpr int kCancelLimitMs = 10'000;

// One direction. It reads only once it has written all, so a slow side holds the other back.
// `read` and `write` return how many bytes they moved, which is 0 if they would have had to wait.
class Pipe {
 public:
  bool empty() const { return written_ == size_; }

  // Returns the new bytes.
  std::span<const char> Fill(const auto& read) {
    if (!empty()) return {};
    written_ = size_ = 0;
    for (size_t got = 1; got > 0 && size_ < bytes_.size(); size_ += got)
      got = read(&bytes_[size_], bytes_.size() - size_);
    return std::span(bytes_).first(size_);
  }

  // Whether the last Fill() stopped for want of room, so that TLS may hold bytes which poll() cannot see.
  bool may_have_more() const { return empty() && size_ == bytes_.size(); }

  void Drain(const auto& write) {
    for (size_t put = 1; put > 0 && !empty(); written_ += put)
      put = write(&bytes_[written_], size_ - written_);
  }

 private:
  std::array<char, 64 << 10> bytes_{};
  size_t size_ = 0;
  size_t written_ = 0;
};

class Relayer {
 public:
  [[noreturn]] void Run(const RoutedSession& session) {
    session_ = &session;
    mirror_ = session.connection;
    tls_ = static_cast<SSL*>(PQsslStruct(mirror_, "OpenSSL"));
    SSL_set_read_ahead(tls_, 1);
    // The client may have sent its first statement with its login, and PostgreSQL has then read it.
    pq_startmsgread();
    requests_.Fill([](char* to, size_t /*size*/) -> size_t {
      return pq_getbyte_if_available(reinterpret_cast<unsigned char*>(to)) == 1 ? 1 : 0;
    });
    pq_endmsgread();
    MyProcPort->noblock = true;
    for (;;) {
      if (client_ready_ || requests_.may_have_more()) ReadRequests();
      // A cancel that the client has seen through must arrive before its next statement.
      TakeSignals();
      requests_.Drain([&](char* from, size_t size) {
        return OfMirror([&] { return SSL_write(tls_, from, static_cast<int>(size)); }, mirror_is_deaf_);
      });
      if (mirror_ready_ || replies_.may_have_more()) ReadReplies();
      replies_.Drain([](char* from, size_t size) { return OfClient(secure_write(MyProcPort, from, size)); });
      if (mirror_has_ended_ && replies_.empty()) proc_exit(0);
      Wait();
    }
  }

 private:
  static size_t OfClient(ssize_t moved) {
    if (moved == 0 || (moved < 0 && errno != EWOULDBLOCK && errno != EINTR)) proc_exit(0);
    return Max(moved, 0);
  }

  // Sets `failed` if the connection is of no more use for that.
  size_t OfMirror(const auto& move, bool& failed) const {
    ERR_clear_error();
    const int moved = failed ? 0 : move();
    if (moved > 0) return moved;
    failed = failed || (SSL_get_error(tls_, moved) != SSL_ERROR_WANT_READ &&
                        SSL_get_error(tls_, moved) != SSL_ERROR_WANT_WRITE);
    return 0;
  }

  void ReadRequests() {
    const auto read = [](char* to, size_t size) { return OfClient(secure_read(MyProcPort, to, size)); };
    if (!requests_.Fill(read).empty()) WithMessagesAllowed(EndIfLeaseIsOver);
  }

  void ReadReplies() {
    const bool denied = reply_ends_.Pass(replies_.Fill([&](char* to, size_t size) {
      return OfMirror([&] { return SSL_read(tls_, to, static_cast<int>(size)); }, mirror_has_ended_);
    }));
    if (denied) session_->NoteDenial();
  }

  // An error of the hub's own must not land within one of the mirror's messages.
  void WithMessagesAllowed(const auto& work) const {
    whereToSendOutput = replies_.empty() && reply_ends_.at_end() ? DestRemote : DestNone;
    work();
    whereToSendOutput = DestNone;
  }

  void TakeSignals() const {
    if (QueryCancelPending != 0) {
      QueryCancelPending = 0;
      PassCancelOn();
    }
    WithMessagesAllowed([] { CHECK_FOR_INTERRUPTS(); });
    if (catchupInterruptPending != 0) ProcessCatchupInterrupt();
  }

  // The client has the hub's key for cancels. PQcancel() waits without limit, but it makes only calls that
  // are safe in a signal handler, so one can end the process from within it.
  void PassCancelOn() const {
    static const TimeoutId limit = RegisterTimeout(USER_TIMEOUT, [] { proc_exit(1); });
    std::array<char, 256> error{};
    PGcancel* const cancel = PQgetCancel(mirror_);
    enable_timeout_after(limit, kCancelLimitMs);
    PQcancel(cancel, error.data(), error.size());
    disable_timeout(limit, false);
    PQfreeCancel(cancel);
  }

  void Wait() {
    const auto wanted = [](int socket, bool reads, bool writes, int also = 0) {
      const auto events = static_cast<int16>((reads ? POLLIN : 0) | (writes ? POLLOUT : 0) | also);
      return pollfd{events != 0 ? socket : -1, events};
    };
    std::array sockets = {wanted(MyProcPort->sock, requests_.empty(), !replies_.empty(), POLLRDHUP),
                          wanted(PQsocket(mirror_), replies_.empty(), !requests_.empty() && !mirror_is_deaf_),
                          wanted(postmaster_alive_fds[POSTMASTER_FD_WATCH], true, false)};
    // With signals blocked, none can come between the look at their flags and the wait.
    sigset_t all;
    sigset_t usual;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, &usual);
    const bool has_work = InterruptPending != 0 || catchupInterruptPending != 0 ||
                          requests_.may_have_more() || replies_.may_have_more();
    const timespec no_time{};
    ppoll(sockets.data(), sockets.size(), has_work ? &no_time : nullptr, &usual);
    pthread_sigmask(SIG_SETMASK, &usual, nullptr);
    if ((sockets[0].revents & (POLLRDHUP | POLLHUP | POLLERR)) != 0 || sockets[2].revents != 0) proc_exit(0);
    client_ready_ = sockets[0].revents != 0;
    mirror_ready_ = sockets[1].revents != 0;
  }

  const RoutedSession* session_ = nullptr;
  PGconn* mirror_ = nullptr;
  SSL* tls_ = nullptr;
  Pipe requests_;
  Pipe replies_;
  MessageEnds reply_ends_;
  bool client_ready_ = false;
  bool mirror_ready_ = false;
  bool mirror_is_deaf_ = false;  // Its last words, which tell why, may still be on their way.
  bool mirror_has_ended_ = false;
};

// Within a minute, the kernel then ends a session whose mirror's machine has vanished.
void KeepAlive(int socket) {
  for (const auto& [option, value] : {std::pair{TCP_KEEPIDLE, 30}, {TCP_KEEPINTVL, 10}, {TCP_KEEPCNT, 3}})
    setsockopt(socket, IPPROTO_TCP, option, &value, sizeof value);
}

}  // namespace

void Relay(const RoutedSession& session) {
  PGconn* const mirror = session.connection;
  disable_all_timeouts(false);  // The mirror keeps the limits on an idle session.
  HOLD_CANCEL_INTERRUPTS();
  KeepAlive(PQsocket(mirror));
  // The mirror would log an end that comes with no farewell.
  PQsetnonblocking(mirror, 1);
  on_proc_exit([](int, Datum ended) { PQfinish(reinterpret_cast<PGconn*>(DatumGetPointer(ended))); },
               PointerGetDatum(mirror));
  for (const char* name : kReportedParameters) {
    if (const char* value = PQparameterStatus(mirror, name))
      pq_putmessage('S', psprintf("%s%c%s", name, '\0', value), strlen(name) + strlen(value) + 2);
  }
  pq_putmessage('Z', "I", 1);
  pq_flush();
  whereToSendOutput = DestNone;
  static Relayer relayer;  // So only the pages that a session uses take memory.
  relayer.Run(session);
}

}  // namespace pgdiode::hub
