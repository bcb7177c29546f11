#include "primary/stream/old_wal.h"

#include "primary/plant_checks.h"
#include "primary/plant_session.h"

namespace pgdiode {
namespace {

constexpr Duration kMoment = 50ms;
constexpr Duration kPatience = 10s;
constexpr int kReceiveBuffer = 1 << 20;  // What is on its way when a stream stops is read in vain.

Result<> RequireFreeWalSenders(Connection& sql, int64_t wanted) {
  const int64_t free = TRY(ParseInteger(TRY(
      sql.QueryValue("SELECT current_setting('max_wal_senders')::int - count(*) FROM pg_stat_replication"))));
  if (free >= wanted) return {};
  return Fail(Error{"to send earlier WAL again would take the plant's last WAL sender",
                    "raise max_wal_senders and restart the server", kNoWalSender});
}

class OldWalReader final : public OldWalSource {
 public:
  OldWalReader(Connection replication, Timeline timeline)
      : replication_(std::move(replication)), timeline_(timeline) {}

  Timeline timeline() const override { return timeline_; }
  uint64_t life() const override { return replication_.life(); }

  Result<std::string> History(Timeline timeline) override {
    TRY(Stop());
    return ReadHistoryFile(replication_, timeline);
  }

  Result<> Start(Timeline timeline, Lsn start) override {
    TRY(Stop());
    TRY(RequireFreeWalSenders(replication_, 1));
    TRY(replication_.Send(
        fmt::format("START_REPLICATION PHYSICAL {} TIMELINE {}", FormatLsn(start), timeline)));
    if (TRY(replication_.NextReply()).kind != Connection::Reply::Kind::kCopyBoth)
      return replication_.Abandon({fmt::format("timeline {} ends at {}", timeline, FormatLsn(start))});
    received_ = start;
    heard_ = Now();
    return {};
  }

  Result<StreamEvent> Read() override {
    using Kind = Connection::CopyMessage::Kind;
    CHECK(received_.has_value());
    const Connection::CopyMessage message = TRY(replication_.ReadCopy(Now() + kMoment));
    if (message.kind == Kind::kEnd) {
      received_.reset();
      TRY(replication_.NextReply());
      return replication_.Abandon({"the primary ended the stream of earlier WAL"});
    }
    ByteReader in(message.bytes);
    if (message.kind == Kind::kNone || in.U8() != 'w') {
      if (Now() - heard_ > kPatience) return replication_.Abandon({"the primary has gone silent"});
      return StreamEvent{.start = *received_};
    }
    heard_ = Now();
    const Lsn start = in.U64();
    const Lsn server_end = in.U64();
    in.U64();  // The server's clock.
    if (!in.ok() || start != *received_) {
      return replication_.Abandon({fmt::format("the primary sent WAL for {} when {} was due",
                                               FormatLsn(start), FormatLsn(*received_))});
    }
    *received_ += in.rest().size();
    return StreamEvent{StreamEvent::Kind::kData, start, in.rest(), server_end};
  }

  Result<> Stop() override {
    return std::exchange(received_, std::nullopt) ? EndStream(replication_, kPatience) : Result<>();
  }

 private:
  Connection replication_;
  const Timeline timeline_;
  std::optional<Lsn> received_;  // While it streams.
  Instant heard_;
};

}  // namespace

Result<std::unique_ptr<OldWalSource>> ConnectForOldWal(const std::string& conninfo, const ServerLife& server,
                                                       const std::stop_token& stop) {
  ConnectOptions options = PlantSession(server);
  {
    Connection sql = TRY(OpenPlantSession(conninfo, options, Need::kOptional, stop));
    TRY(RequireFreeWalSenders(sql, sql.is_walsender() ? 1 : 2));
  }
  // Such a WAL sender runs SQL too, so it can tell which server it is in, and count the others.
  options.keywords["replication"] = "database";
  options.settings["wal_sender_timeout"] = "10s";
  Connection replication = TRY(Connection::Open(conninfo, options, stop));
  replication.LimitReceiveBuffer(kReceiveBuffer);
  const Timeline timeline = TRY(IdentifyServer(replication)).timeline;
  return std::make_unique<OldWalReader>(std::move(replication), timeline);
}

}  // namespace pgdiode
