#include "standby/feed/archive_server.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/thread.h"
#include "primary/timeline_history.h"
#include "standby/feed/replication_session.h"
#include "standby/process/certificate_fault.h"

namespace pgdiode {
namespace {

constexpr size_t kMaxClients = 16;
constexpr Duration kLoginPatience = 10s;
constexpr Duration kRecheckInterval = 2s;
constexpr int kSilenceMs = 60'000;  // As PostgreSQL's wal_sender_timeout.

class ArchiveSession final : public ReplicationSession {
 public:
  ArchiveSession(Fd socket, const Path& clients, const ArchiveSource& source, const std::stop_token& stop)
      : ReplicationSession(std::move(socket), source.layout, source.major_version, stop),
        clients_(clients),
        source_(source) {}

  void Run(const Result<std::string>& identity, std::atomic<bool>& known) {
    Result<> begun = Admit(identity);
    if (begun) {
      known = true;
      spdlog::info("archiver {} has connected", Subject(*client_));
    }
    const Error error = begun ? Serve() : begun.error();
    if (error.code == kHungUp) return;
    if (client_) spdlog::warn("archiver {} is turned away: {}", Subject(*client_), error.Text());
    Refuse(error);
  }

 private:
  Result<> Admit(const Result<std::string>& identity) {
    const auto context = TRY(ServerContext(TRY(identity)));
    // TLS proves that the client has its certificate's key. Who signed that certificate does not matter.
    SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER, [](int, X509_STORE_CTX*) { return 1; });
    client_ = SSL_get0_peer_certificate(TRY(Secure(*context, Now() + kLoginPatience)));
    TRY(CheckClient());
    feed_ = TRY(source_.open(stop_));
    return {};
  }

  Result<> CheckClient() const {
    if (!client_) return Fail("this port needs a client certificate", "set sslcert and sslkey");
    const Certificates admitted = TRY(LoadCertificates(clients_));
    if (std::none_of(admitted.begin(), admitted.end(),
                     [&](const auto& one) { return X509_cmp(one.get(), client_) == 0; })) {
      return Fail("this certificate is not admitted", "add it to the mirror's archive.clients file");
    }
    if (X509_cmp_current_time(X509_get0_notAfter(client_)) <= 0)
      return Fail("this certificate has expired", "add a new one to the mirror's archive.clients file");
    return {};
  }

  WalFeed& feed() override { return *feed_; }

  Result<> Vet(const ClientMessage& request) override {
    TRY(CheckClient());
    // A standby can do with an empty history file, but an archive must have the true one.
    if (request.kind == ClientMessage::kTimelineHistory && feed_->History(request.timeline).empty())
      return Fail(fmt::format("this mirror does not have the history of timeline {}", request.timeline));
    if (request.kind != ClientMessage::kStartReplication) return {};
    const Timeline newest = feed_->end().timeline;
    for (const TimelineSpan& span : TRY(ParseTimelineHistory(newest, feed_->History(newest)))) {
      if (span.timeline == request.timeline && request.start <= span.end) return {};
    }
    return Fail(fmt::format("{} on timeline {} is not in the history of this mirror, which is on timeline {}",
                            FormatLsn(request.start), request.timeline, newest),
                "if the plant has gone back to an earlier state, archive into a new directory");
  }

  Result<> Stream(Timeline timeline, Lsn start) override {
    for (Instant recheck = Now() + kRecheckInterval;;) {
      if (Now() > recheck) {
        TRY(CheckClient());
        recheck = Now() + kRecheckInterval;
      }
      TRY(Attend(0ms));
      const auto chunk = TRY(feed_->Read(start, Now() + kSlice, stop_));
      if (!chunk) continue;
      if (chunk->timeline > timeline) return EndTimeline(chunk->timeline, chunk->start);
      TRY(SendWal(chunk->start, chunk->bytes));
      start += chunk->bytes.size();
    }
  }

  const Path& clients_;
  const ArchiveSource& source_;
  const X509* client_ = nullptr;
  std::unique_ptr<WalFeed> feed_;
};

// A bad renewal leaves the last identity in use, as it does for readers, whose warning names it.
Result<std::string> Renew(const TlsFiles& tls, std::string& held) {
  Result<std::string> identity = LoadIdentity(tls);
  if (identity && CheckRenewal(tls, *identity, held)) held = *identity;
  return held.empty() ? identity : held;
}

}  // namespace

Result<std::unique_ptr<TcpServer>> StartArchiveServer(const ArchiveConfig& config, const TlsFiles& tls,
                                                      ArchiveSource source) {
  const auto held = std::make_shared<Guarded<std::string>>();
  held->Set(LoadIdentity(tls).value_or(""));
  const auto serve = [clients = config.clients, tls, held, source = std::move(source)](
                         Fd socket, std::atomic<bool>& known, const std::stop_token& stop) {
    fcntl(socket.get(), F_SETFL, O_NONBLOCK);
    SetOption(socket, IPPROTO_TCP, TCP_NODELAY, 1);
    SetOption(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
    SetOption(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, kSilenceMs);
    const Result<std::string> identity = held->With([&](std::string& last) { return Renew(tls, last); });
    ArchiveSession(std::move(socket), clients, source, stop).Run(identity, known);
  };
  return TcpServer::Start(config.listen, kMaxClients, serve);
}

}  // namespace pgdiode
