#include "primary/stream/primary.h"

#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include "primary/failover/find_primary.h"
#include "primary/plant_checks.h"
#include "primary/plant_session.h"
#include "primary/slots/slot_mover.h"

namespace pgdiode {
namespace {

using Reply = Connection::Reply;
using CopyMessage = Connection::CopyMessage;

// From version 16 on, a walsender that is awake can miss the wake-up for a commit, and sits on that until the
// client next says something. Commits come in groups, so we say something this often while WAL flows, and
// once more after it has ended.
constexpr auto kStatusInterval = 100ms;
constexpr auto kQuietStatusInterval = 1s;
constexpr auto kAskAfterSilence = 350ms;
constexpr auto kGiveUpAfterSilence = 10s;
constexpr auto kShutdownCheckInterval = 3s;
// A walsender that is told to end first writes the reason to its client, and wal_sender_timeout does not
// cover that. If we were frozen it would wait for good. So would the checkpoint that wants to discard its
// slot, and with that the removal of WAL and any shutdown. So a connection that is not read for this long is
// broken.
constexpr auto kBreakUnreadAfter = 15s;
constexpr auto kPostgresEpoch = std::chrono::sys_days(std::chrono::year(2000) / 1 / 1);
// An earlier server's checkpoint notes where the slots are as it begins, and at its end destroys one that has
// gone back. No client can tell whether one is under way, and a promotion begins one that lasts for minutes.
constexpr int kSlotMayGoBackFrom = 180000;

Bytes StatusMessage(Lsn written, Lsn flushed, bool wants_reply) {
  Bytes message;
  ByteWriter out(message);
  out.U8('r');
  out.U64(written);
  out.U64(flushed);
  out.U64(0);  // Applied.
  out.U64((WallNow() - kPostgresEpoch) / 1us);
  out.U8(wants_reply);
  return message;
}

Error NoWord() {
  return {"the primary does not say how much of its WAL is confirmed", "check the server and the network"};
}

}  // namespace

Primary::Primary(PrimaryConfig config, std::stop_token stop, Connection replication,
                 const ServerIdentity& identity, std::shared_ptr<const Nudge> nudge)
    : config_(std::move(config)),
      stop_(std::move(stop)),
      replication_(std::move(replication)),
      identity_(identity),
      nudge_(std::move(nudge)),
      server_end_(identity.flushed) {}

Result<Primary> Primary::Connect(const PrimaryConfig& config, const std::stop_token& stop) {
  TRY(CheckSlotName(config.slot));
  const ServerLife server = config.server.began ? config.server : TRY(FindPrimary(config.conninfo, stop));
  Connection sql = TRY(OpenPlantSession(config.conninfo, PlantSession(server), Need::kEssential, stop));
  TRY(CheckPlant(sql, config.slot, /*needs_limit=*/!config.has_shipped));

  ConnectOptions options{
      .keywords = sql.ServerKeywords(),
      .settings = {{"wal_sender_timeout", "10s"},
                   {"tcp_user_timeout", std::to_string(kBreakUnreadAfter / 1ms)},
                   // A paused stream is idle, so nothing else would notice that we are gone.
                   {"tcp_keepalives_idle", "5"},
                   {"tcp_keepalives_interval", "2"}},
      .life = server.began};
  options.keywords["target_session_attrs"] = "primary";
  Connection replication = TRY(OpenReplication(config.conninfo, options, stop));
  const ServerIdentity identity = TRY(IdentifyServer(replication));
  return Primary(config, stop, std::move(replication), identity, TRY(Nudge::Make()));
}

// SQL sessions are short, because a smart shutdown waits for them.
Result<Connection> Primary::OpenSql() const {
  ConnectOptions options = PlantSessionBeside(replication_);
  options.holds_up_wal = true;
  return OpenPlantSession(config_.conninfo, options, Need::kEssential, stop_);
}

Result<Slot> Primary::EnsureSlot() {
  CHECK(!streaming_);
  Connection sql = TRY(OpenSql());
  const std::optional<SlotState> slot = TRY(ReadSlot(sql, config_.slot));
  if (slot && slot->temporary)
    return Fail(fmt::format("replication slot \"{}\" belongs to another connection", config_.slot));
  const Lsn position = slot && slot->restart_lsn ? TRY(Unmarked(*slot->restart_lsn)) : 0;
  const auto login = [conninfo = config_.conninfo, options = PlantSessionBeside(replication_), stop = stop_] {
    return OpenPlantSession(conninfo, options, Need::kOptional, stop);
  };
  const Lsn repair_lsn = TRY(repair_slot_.Find(sql, config_.slot, login));
  if (slot && slot->restart_lsn) return Slot{position, false, TRY(ReadMover(sql, config_.slot)), repair_lsn};

  TRY(WriteMover(sql, config_.slot, 0));
  if (slot) TRY(sql.Query("SELECT pg_drop_replication_slot($1)", {config_.slot}));
  // A spare must have all that its partner has yet to send, so its slot begins where the partner's is.
  const std::optional<SlotState> partner =
      config_.partner_slot.empty() ? std::nullopt : TRY(ReadSlot(sql, config_.partner_slot));
  // With no limit, a slot that outlived us would fill the plant's disk.
  temporary_ = !TRY(ReadSlotLimit(sql));
  if (temporary_) {
    TRY(replication_.Query(
        fmt::format("CREATE_REPLICATION_SLOT \"{}\" TEMPORARY PHYSICAL RESERVE_WAL", config_.slot)));
  } else if (partner && partner->restart_lsn && Unmarked(*partner->restart_lsn)) {
    TRY(sql.Query("SELECT pg_copy_physical_replication_slot($1, $2, false)",
                  {config_.partner_slot, config_.slot}));
  } else {
    TRY(sql.Query("SELECT pg_create_physical_replication_slot($1, true)", {config_.slot}));
  }
  const Lsn start = TRY(ReadSlot(sql, config_.slot)).value_or(SlotState{}).restart_lsn.value_or(0);
  if (start == 0) return Fail(fmt::format("replication slot \"{}\" was lost as it was made", config_.slot));
  spdlog::info("{} replication slot \"{}\" at {}", slot ? "replaced the lost" : "created", config_.slot,
               FormatLsn(start));
  return Slot{TRY(Unmarked(start)), true, 0, repair_lsn};
}

Result<> Primary::NoteMover(uint64_t run) {
  Connection sql = TRY(OpenSql());
  return WriteMover(sql, config_.slot, run);
}

Result<std::string> Primary::History(Timeline timeline) {
  CHECK(!streaming_);
  return ReadHistoryFile(replication_, timeline);
}

// Only to ask for the WAL needs no right beyond REPLICATION.
Result<bool> Primary::HasWal(Timeline timeline, Lsn start) {
  CHECK(!streaming_);
  TRY(replication_.Send(
      fmt::format("START_REPLICATION PHYSICAL {} TIMELINE {}", FormatLsn(start), timeline)));
  Result<Reply> reply = replication_.NextReply();
  while (reply && reply->kind == Reply::Kind::kCopyBoth) {
    const CopyMessage message = TRY(replication_.ReadCopy(Now() + kGiveUpAfterSilence));
    if (message.kind == CopyMessage::Kind::kNone)
      return replication_.Abandon({"the primary has gone silent"});
    if (message.kind == CopyMessage::Kind::kEnd) {
      reply = replication_.NextReply();
    } else if (ByteReader(message.bytes).U8() == 'w') {
      TRY(EndStream(replication_, kGiveUpAfterSilence));
      return true;
    }
  }
  if (reply) return replication_.Abandon({"the primary ended the stream before it had sent any WAL"});
  if (reply.error().code != kWalRemoved && reply.error().code != kWalDamaged) return Fail(reply.error());
  return false;
}

Result<Lsn> Primary::SlotPosition() const {
  Connection sql = TRY(OpenSql());
  const std::optional<SlotState> slot = TRY(ReadSlot(sql, config_.slot));
  if (slot && slot->restart_lsn) return *slot->restart_lsn;
  return Fail(
      Error{fmt::format("replication slot \"{}\" is missing or lost", config_.slot), "", kWalRemoved});
}

Result<Lsn> Primary::Unmarked(Lsn position) const {
  return owner_ ? owner_->Unmarked(layout(), config_.slot, position) : position;
}

Result<> Primary::ProveInService() {
  if (!confirmer_)
    confirmer_ = std::make_unique<Confirmer>(config_.conninfo, replication_, layout(), config_.on_reload,
                                             Interrupter());
  word_ = confirmer_->Await(0, server_end_, Now() + kGiveUpAfterSilence, stop_);
  if (word_.end == 0) return replication_.Abandon(word_.error.value_or(NoWord()));
  return {};
}

Result<> Primary::StartStreaming(Timeline timeline, Lsn start) {
  if (streaming_) TRY(StopStreaming());

  // The server moves the slot to whatever we report, backwards too, so we must know where it is.
  const Lsn position = TRY(SlotPosition());
  kept_ = TRY(Unmarked(position));
  received_ = start;
  held_ = {};

  TRY(ProveInService());

  TRY(replication_.Send(fmt::format("START_REPLICATION SLOT \"{}\" PHYSICAL {} TIMELINE {}", config_.slot,
                                    FormatLsn(start), timeline)));
  Result<Reply> reply = replication_.NextReply();
  if (!reply) {
    constexpr std::string_view kObjectInUse = "55006";
    if (reply.error().code == kObjectInUse) {
      reply.error().hint =
          "a sender that has died lets go within 10 s; a spare needs its own slot, and primary.partner_slot";
    }
    return Fail(NoteRefusal(reply.error()));
  }
  if (reply->kind != Reply::Kind::kCopyBoth)
    return replication_.Abandon({fmt::format("timeline {} ends at {}", timeline, FormatLsn(start))});
  streaming_ = true;
  status_due_ = last_heard_ = Now();
  shutdown_check_due_ = Now() + kShutdownCheckInterval;
  if (owner_ && owner_->Marked(layout(), kept_) != position) TRY(PlaceSlot());
  return ArmWatchdog();
}

// The kernel has no timeout for a Unix-domain socket.
Result<> Primary::ArmWatchdog() {
  if (const std::optional<int> socket = replication_.LocalSocket()) {
    watchdog_ = TRY(Watchdog::Break(*socket, Now() + kBreakUnreadAfter));
  }
  return {};
}

// After pg_resetwal a slot still claims WAL that is gone, and would do so for ever. EnsureSlot() makes a new
// one.
Error Primary::NoteRefusal(Error error) {
  if (error.code == kWalRemoved && received_ >= layout().SegmentStart(kept_) &&
      replication_.Query(fmt::format("DROP_REPLICATION_SLOT \"{}\"", config_.slot))) {
    spdlog::info("dropped replication slot \"{}\", whose WAL is gone", config_.slot);
  }
  return error;
}

Result<> Primary::StopStreaming() {
  streaming_ = false;
  watchdog_.reset();
  return EndStream(replication_, kGiveUpAfterSilence);
}

Result<StreamEvent> Primary::Read(Instant deadline) {
  if (!streaming_) return Fail("the stream of WAL has ended or has not been started");
  while (true) {
    const Instant now = Now();
    TRY(YieldToShutdown(now));
    // A little early is better than another wake-up.
    if (now >= status_due_ - kStatusInterval / 4 || (WordIsNewer() && word_.as_of > status_at_))
      TRY(SendStatus(now));
    if (std::min(keep_, received_) > kept_) status_due_ = std::min(status_due_, now + kStatusInterval);

    if (held_.empty()) {
      const CopyMessage message = TRY(replication_.ReadCopy(std::min(deadline, status_due_), nudge_.get()));
      if (message.kind == CopyMessage::Kind::kEnd) return Fail(TakeEndOfStream());
      if (message.kind == CopyMessage::Kind::kData) {
        TRY(TakeMessage(message.bytes));
      } else if (now - last_heard_ > kGiveUpAfterSilence) {
        return replication_.Abandon(
            {fmt::format("the primary has been silent for {:.0f} s", Seconds(now - last_heard_)),
             "check the server and the network"});
      }
    }
    TRY(AwaitClearance(std::min(deadline, status_due_)));
    if (!held_.empty() && received_ < word_.limit()) return Release();
    if (held_.empty() || Now() >= deadline) return Event(StreamEvent::Kind::kIdle);
  }
}

std::function<void()> Primary::Interrupter() const {
  return [nudge = nudge_] { nudge->Give(); };
}

// The plant counts as heard only up to the older of the two, so the stream is then asked for a sign of life.
bool Primary::WordIsNewer() const { return word_.as_of > last_heard_ + kStatusInterval; }

Result<StreamEvent> Primary::Pause(Instant deadline) {
  CHECK(confirmer_ != nullptr);
  if (streaming_) TRY(StopStreaming());
  Sleep(deadline - Now(), stop_);
  word_ = confirmer_->word();
  if (word_.error || word_.unwatched)
    return replication_.Abandon(word_.error.value_or(Error{"the primary is shutting down"}));
  last_heard_ = Now();  // The word alone dates the server now.
  return Event(StreamEvent::Kind::kIdle);
}

// While WAL is held the socket is not read, so that must not last: the stream is left instead.
Result<> Primary::AwaitClearance(Instant deadline) {
  const Instant now = Now();
  word_ = held_.empty() ? confirmer_->word() : confirmer_->Await(received_, server_end_, deadline, stop_);
  if (received_ < word_.limit()) return {};
  if (word_.error) return replication_.Abandon(*word_.error);
  if (!held_.empty() && now - last_heard_ > kGiveUpAfterSilence) return replication_.Abandon(NoWord());
  return {};
}

StreamEvent Primary::Release() {
  const ByteView bytes = held_.first(std::min<uint64_t>(held_.size(), word_.limit() - received_));
  held_ = held_.subspan(bytes.size());
  StreamEvent event = Event(StreamEvent::Kind::kData);
  event.bytes = bytes;
  received_ += bytes.size();
  return event;
}

StreamEvent Primary::Event(StreamEvent::Kind kind) const {
  return {.kind = kind,
          .start = received_,
          .server_end = word_.unwatched ? std::max(word_.end, server_end_) : word_.end,
          .shutting_down = word_.unwatched};
}

// The slot follows the flush position that we report. But a client with a flush position can be chosen as a
// synchronous standby, and holds up a shutdown until that position reaches the end of the WAL. So the flush
// position is withdrawn in the same packet that reports it. The slot stays, and the server goes by `written`.
Result<> Primary::PlaceSlot() {
  const Lsn position = owner_ ? owner_->Marked(layout(), kept_) : kept_;
  return replication_.WriteCopy(
      {StatusMessage(position, position, false), StatusMessage(received_, 0, false)});
}

Result<> Primary::SendStatus(Instant now) {
  const Lsn keep = std::min(keep_, received_);
  if (repair_slot_.Tend(/*own_can_wait=*/keep <= kept_ + layout().segment_bytes, now) && keep > kept_) {
    kept_ = keep;
    TRY(PlaceSlot());
  }
  const bool quiet =
      held_.empty() && now - wal_at_ > kStatusInterval / 2 && now - last_heard_ < kQuietStatusInterval;
  status_due_ = now + (quiet ? kQuietStatusInterval : kStatusInterval);
  status_at_ = now;
  if (watchdog_) watchdog_->Feed(now + kBreakUnreadAfter);
  return replication_.WriteCopy(
      {StatusMessage(received_, 0, WordIsNewer() || now - last_heard_ > kAskAfterSilence)});
}

// A server that is shutting down first sends all its WAL, however long we take, and does not tell us. So
// while we are behind, we ask now and then. The slot keeps the rest for after the restart.
Result<> Primary::YieldToShutdown(Instant now) {
  if (received_ >= server_end_) {
    shutdown_check_due_ = now + kShutdownCheckInterval;
    shutting_down_ = {};
  } else if (!shutting_down_.valid()) {
    if (now >= shutdown_check_due_) shutting_down_ = replication_.RefusesClients();
  } else if (shutting_down_.wait_for(0s) == std::future_status::ready) {
    shutdown_check_due_ = now + kShutdownCheckInterval;
    if (shutting_down_.get()) {
      return replication_.Abandon({fmt::format(
          "the primary is shutting down, with {} bytes of WAL still to read", server_end_ - received_)});
    }
  }
  return {};
}

Result<> Primary::TakeMessage(ByteView message) {
  last_heard_ = Now();
  ByteReader in(message);
  const uint8_t type = in.U8();
  const Lsn start = type == 'w' ? in.U64() : received_;
  server_end_ = std::max(server_end_, in.U64());
  const auto sent = std::chrono::microseconds(static_cast<int64_t>(in.U64()));
  if (abs(sent) < std::chrono::years(200))
    clock_.Note(kPostgresEpoch + sent, Now(), received_ + in.rest().size() < server_end_);
  if (type == 'k' && in.U8() != 0) status_due_ = Now();
  if (!in.ok() || (type != 'w' && type != 'k') || start != received_) {
    return replication_.Abandon({fmt::format("the primary sent a message of type {} for {} when {} was due",
                                             type, FormatLsn(start), FormatLsn(received_))});
  }
  if (type != 'w') return {};
  held_ = in.rest();
  wal_at_ = last_heard_;
  status_due_ = std::min(status_due_, wal_at_ + kStatusInterval);
  // No checkpoint lies at a segment's first byte, and that is where a sender puts its slot.
  if (!temporary_ && replication_.server_version() >= kSlotMayGoBackFrom &&
      start < layout().SegmentStart(kept_) && kept_ != layout().SegmentStart(kept_)) {
    kept_ = layout().SegmentStart(start);
    return PlaceSlot();
  }
  return {};
}

Error Primary::TakeEndOfStream() {
  streaming_ = false;
  watchdog_.reset();
  const Result<Reply> reply = replication_.NextReply();
  if (!reply && !reply.error().code.empty()) return NoteRefusal(reply.error());
  return replication_
      .Abandon({fmt::format("the primary ended the stream at {}, as it does when it shuts down",
                            FormatLsn(received_))})
      .value();
}

}  // namespace pgdiode
