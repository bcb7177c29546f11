#include "receiver/node/receiver_node.h"

#include <fmt/ranges.h>

#include "base/disk_watch.h"
#include "base/task.h"
#include "base/turnstile.h"
#include "link/channel/catalog_stream.h"
#include "link/channel/frame_stream.h"
#include "link/channel/server.h"
#include "link/clocks/this_boot.h"
#include "receiver/copy_import.h"
#include "receiver/hole_watch.h"
#include "receiver/import.h"
#include "receiver/node/fibres.h"
#include "receiver/node/peers.h"

namespace pgdiode {
namespace {

constexpr int kSolvers = 3;  // In the whole process. Each needs about 60 MB for a whole segment.
constexpr Duration kLongestSolve = 1s;
constexpr Duration kExportPatience = 30s;  // For `pgdiode import` to read from its media.

class ReceiverNode final : public Node {
 public:
  ReceiverNode(ReceiverConfig config, std::vector<Fibres::Inlet> inlets, Turnstile& solving,
               std::unique_ptr<Receiver> receiver)
      : config_(std::move(config)),
        solving_(solving),
        receiver_(std::move(receiver)),
        fibres_(*receiver_, std::move(inlets)) {}

  Result<> Start() {
    server_ = TRY(ChannelServer::Start(config_.channel, *config_.keys.channel,
                                       std::bind_front(&ReceiverNode::Answer, this)));
    // Each wakes the one before it, which outlives it.
    for (Task* helper = nullptr; std::optional<Task> & solver : solvers_)
      helper = &solver.emplace([this, helper](const std::stop_token&) { return Solve(helper); });
    fibres_.Start(threads_, [this] {
      for (std::optional<Task>& solver : solvers_) solver->Wake();
    });
    peers_.emplace(*receiver_, config_.peers, *config_.keys.channel);
    maintaining_.emplace(Receiver::kTick, [this] {
      disk_watch_.Begin(Now());
      const uint64_t jobs = receiver_->solve_work().count();
      receiver_->Maintain(Now());
      if (receiver_->solve_work().count() != jobs) solvers_.back()->Wake();
      gathered_bytes_ = receiver_->ScratchBytes();  // It can wait for the disk, which Status() must not.
      disk_watch_.End();
    });
    assessing_.emplace(Receiver::kTick, [this] {
      const Health health = Assess();
      health_log_.Note(health);
      receiver_->troubles().Note("data_dir", disk_watch_.Answers("receiver", Now()));
      receiver_->troubles().Set("fibre", fibres_.Trouble(Now()));
      NoteDecisions();
      const auto heard = receiver_->beacon();
      const auto plants = heard ? PlantsTrouble(*heard) : std::nullopt;
      receiver_->troubles().Set("plants", plants ? plants->Text() : "");
      const auto quota = QuotaTrouble(receiver_->senders_quota(), receiver_->quota());
      receiver_->troubles().Set("sender's quota", quota ? quota->Text() : "");
      receiver_->troubles().Set(
          "base copy",
          receiver_->retention().LostLastCopy()
              ? "the quota cannot hold a base copy and all later WAL, so this receiver cannot "
                "build a new mirror. Hint: raise spool.quota_mb, or set the sender's copy.every_hours lower"
              : "");
    });
    return {};
  }

  void TakeUpKeys() override { fibres_.Want(config_.keys.link->tags()); }

  Json Status() override {
    const Receiver::Counters counters = fibres_.Counted();
    const auto heard = receiver_->beacon();
    const Health health = Assess();
    Json status = StatusOf(config_.keys, health);
    status["trouble"] = receiver_->troubles().Text();
    status["link"] = fibres_.Status(Now());
    status["holes"] = Holes(health);
    if (health.state == State::kRepairing) status["owed"].push_back("holes");
    status["drops"] = {{"socket", fibres_.socket_drops()}, {"queue", fibres_.queue_drops()},
                       {"malformed", counters.malformed},  {"other_version", counters.other_version},
                       {"other_key", counters.other_key},  {"bad_seal", counters.bad_seal},
                       {"replayed", counters.replayed},    {"bad_frame", counters.bad_frame},
                       {"disk", counters.disk_errors}};
    status["repair"] = {{"live_frames", counters.frames_live},
                        {"fountain_solves", counters.fountain_solves},
                        {"blend_solves", counters.blend_solves},
                        {"fountain_retries", counters.fountain_retries},
                        {"largest_solve_symbols", counters.largest_solve},
                        {"most_open_segments", counters.most_open_segments},
                        {"frames_from_peers", counters.frames_from_peers},
                        {"frames_from_media", counters.frames_from_media}};
    Json held = Json::array();
    if (heard && heard->beacon.plant) {
      for (const Interval& range : HeldLog(receiver_->spool().Runs(), heard->beacon.plant->system_id)) {
        if (held.size() < 100) held.push_back({FormatLsn(range.lower()), FormatLsn(range.upper())});
      }
    }
    status["spool"] = {{"bytes", receiver_->spool().bytes()},
                       {"quota_bytes", receiver_->quota()},
                       {"damage", receiver_->spool().damage()},
                       {"can_seed", receiver_->retention().CanSeed()},
                       {"copy_bytes", heard ? length(receiver_->spool().Held(heard->beacon.copy.run)) : 0},
                       {"wal", held}};
    status["listen"] = config_.channel.Text();
    status["channel"] = {{"refused", server_->refused()}};
    status["plant"] = ToJson(heard, Now());
    return status;
  }

 private:
  // Null unless there is a fresh beacon to tell what is missing.
  Json Holes(const Health& health) {
    if (health.state != State::kLive && health.state != State::kRepairing) return nullptr;
    const Intervals holes = health.state == State::kRepairing ? receiver_->ReportedHoles() : Intervals();
    return {{"count", holes.iterative_size()},
            {"bytes", length(holes)},
            {"gathered_bytes", holes.empty() ? 0 : gathered_bytes_.load()}};
  }

  Health Assess() {
    const Instant now = Now();
    const auto heard = receiver_->beacon();
    if (!heard && now - started_ < 2s) return {State::kStarting, "start", "listening for the plant"};
    if (auto stale = Staleness(heard, now)) {
      const Receiver::Counters counters = fibres_.Counted();
      if (stale->cause == "silence" && counters.other_key > other_keys_when_heard_) {
        stale->reason +=
            ". Packets come under another key. Hint: unless they are another historian's, run `pgdiode site "
            "add` or `pgdiode enrol` on the enrolment from the sender's `pgdiode keygen` or `pgdiode keys "
            "rotate`";
      }
      if (stale->cause == "silence" && counters.other_version > 0) {
        stale->reason +=
            ". Packets have come in a format that this release cannot read. Hint: upgrade the receivers";
      }
      // Beacons wait in line behind the frames that it cannot store.
      if (const auto disk = disk_watch_.Answers("receiver", now); !disk && stale->cause == "silence")
        stale->reason = disk.error().Text();
      return *stale;
    }
    other_keys_when_heard_ = fibres_.Counted().other_key;
    const Intervals holes = receiver_->ReportedHoles();
    if (!holes_.With([&](HoleWatch& watch) { return watch.Lasting(holes, now); })) return {State::kLive};
    return {
        State::kRepairing, "hole",
        fmt::format("WAL from {} has not arrived, and is being repaired", FormatLsn(holes.begin()->lower()))};
  }

  // On disk before a command hears of its success. A disk that fails shows in the status.
  void NoteLasting(const std::string& event, const std::string& text) const {
    spdlog::info("{}", text);
    config_.logbook->Note(event, text);
    std::ignore = config_.logbook->Flush();
  }

  void NoteDecisions() {
    const std::lock_guard lock(noting_);
    const ClockOffset offset = receiver_->offset();
    if (std::exchange(offset_decided_at_, offset.decided_at) != offset.decided_at)
      NoteLasting("clock", offset.Describe());
    if (const Roll roll = receiver_->roll();
        std::exchange(plant_named_at_, roll.named_at()) != roll.named_at())
      NoteLasting("plant", "an operator has named the plant that sends run " + FormatRun(roll.named()));
  }

  void NoteImport(std::span<const Frame> frames) const {
    Intervals wal;
    std::set<std::string> keys;
    for (const Frame& frame : frames) {
      wal.add(Interval(frame.header().start, frame.header().end));
      keys.insert(FormatKeyId(frame.key()));
    }
    for (const Interval& range : wal) {
      NoteLasting("import", fmt::format("WAL from {} to {}, signed by plant key {}", FormatLsn(range.lower()),
                                        FormatLsn(range.upper()), fmt::join(keys, " and ")));
    }
  }

  Instant Solve(Task* helper) {
    if (!solving_.Pass([this] { return receiver_->Solve(); })) return Instant::max();
    if (helper) helper->Wake();  // One solution may allow several more.
    return Now();
  }

  Result<> RunImport(const ImportRequest& request, Channel& channel, const std::stop_token& stop) {
    channel.SetPatience(kExportPatience);
    const auto read = [&](const FetchRequest& fetch) -> Result<std::vector<Frame>> {
      TRY(channel.Send(EncodeRequest(fetch)));
      return ParseFrames(TRY(channel.Receive()));
    };
    const auto run = [&](auto& import) -> Result<> {
      while (!TRY(import.Step(Now()))) {
        if (!Sleep(import.pause(), stop)) return Fail("the receiver is stopping");
      }
      return {};
    };
    if (request.runs.front().facts.is_copy) {
      const auto note = [&](const Frame& first) {
        NoteLasting("import",
                    fmt::format("base copy {} from disks, signed by plant key {}",
                                FormatRun(first.header().place.segment.run), FormatKeyId(first.key())));
      };
      CopyImport import(*receiver_, request.runs, read, note);
      return run(import);
    }
    Import import(*receiver_, request, read, std::bind_front(&ReceiverNode::NoteImport, this), Now());
    return run(import);
  }

  Result<> Answer(const Request& request, Channel& channel, Spool::Cursor& cursor,
                  const std::stop_token& stop) {
    if (const auto* describe = std::get_if<DescribeRequest>(&request)) {
      const Catalog catalog = receiver_->Describe(*describe, Now());
      if (describe->mirror.empty()) NoteDecisions();  // It may be an operator's command.
      return channel.Send(catalog.Encode());
    }
    if (const auto* watch = std::get_if<WatchRequest>(&request)) {
      const auto describe = [&] { return receiver_->Describe(watch->describe, Now()); };
      return ServeWatch(*watch, channel, describe, receiver_->beacons_heard(), stop);
    }
    if (const auto* offer = std::get_if<ImportRequest>(&request)) {
      TRY(RunImport(*offer, channel, stop));
      return channel.Send({});
    }
    if (std::holds_alternative<HistoryRequest>(request))
      return channel.Send(EncodeRunIds(receiver_->HeardRuns()));
    if (const auto* express = std::get_if<ExpressRequest>(&request)) {
      return channel.Send(receiver_->express()
                              .With([&](const ExpressStore& store) { return store.Answer(*express); })
                              .Encode());
    }
    const auto* fetch = std::get_if<FetchRequest>(&request);
    if (!fetch) return Fail("this is a receiver, not a mirror", "list it under channel.receivers");
    const FrameStore store{
        [&](const FetchRequest& wanted) { return receiver_->Fetch(wanted, cursor); },
        [&](RunId run, uint64_t from) { return ReachFrom(receiver_->spool().Held(run), from); },
        receiver_->frames_stored(), std::bind_front(&Receiver::IsAtEnd, receiver_.get())};
    return ServeFetch(*fetch, channel, store, stop);
  }

  const ReceiverConfig config_;
  const Instant started_ = Now();
  Turnstile& solving_;
  const std::unique_ptr<Receiver> receiver_;
  Fibres fibres_;      // It calls the receiver, so ends first.
  std::mutex noting_;  // For the next two.
  WallTime plant_named_at_ = receiver_->roll().named_at();
  WallTime offset_decided_at_ = receiver_->offset().decided_at;  // The last that is in the logbook.
  Guarded<HoleWatch> holes_;
  std::atomic<uint64_t> gathered_bytes_ = 0;
  std::atomic<uint64_t> other_keys_when_heard_ = 0;
  DiskWatch disk_watch_;
  HealthLog health_log_;
  std::unique_ptr<ChannelServer> server_;
  std::array<std::optional<Task>, kSolvers> solvers_;
  std::optional<Task> maintaining_;
  std::optional<Task> assessing_;
  std::optional<PeerFollowers> peers_;
  Threads threads_;
};

// What the receivers in one process share.
class ReceiverHost {
 public:
  Result<std::unique_ptr<Node>> Start(const ReceiverConfig& config) {
    // The socket comes first, so that what arrives while the spool is being read is kept.
    std::vector<Fibres::Inlet> inlets;
    // A port that has failed takes its address with it, and either fibre does alone.
    const bool one_is_there =
        config.link && config.link2 && (IntakeAt(*config.link, false) || IntakeAt(*config.link2, false));
    for (const std::optional<Endpoint>& listen : {config.link, config.link2}) {
      if (!listen) continue;
      const std::shared_ptr<Intake> intake = TRY(IntakeAt(*listen, one_is_there));
      inlets.push_back({*listen, intake, std::make_unique<Intake::Queue>(*intake, config.keys.link->tags())});
    }
    ReceiverSettings settings = config.settings;
    settings.disk = DiskId(settings.data_dir);
    auto receiver = TRY(Receiver::Open(RealDisk(), settings, *config.keys.link, config.keys.verifier, Now()));
    auto node = std::make_unique<ReceiverNode>(config, std::move(inlets), solving_, std::move(receiver));
    TRY(node->Start());
    return node;
  }

 private:
  Result<std::shared_ptr<Intake>> IntakeAt(const Endpoint& listen, bool may_be_absent) {
    const std::string address = listen.Text();
    std::unique_lock lock(mutex_);
    // One that has lost its last historian has the port until it is closed.
    for (; intakes_.contains(address); closed_.wait(lock)) {
      if (std::shared_ptr<Intake> open = intakes_[address].lock()) return open;
    }
    UdpInlet inlet = TRY(UdpInlet::Open(listen, may_be_absent));
    if (const auto ample = UdpInlet::Suffices(inlet.buffer_bytes()); !ample)
      spdlog::warn("{}", ample.error().Text());
    std::shared_ptr<Intake> intake(new Intake(std::move(inlet)),
                                   [this, address](Intake* unused) { Close(address, unused); });
    intakes_[address] = intake;
    return intake;
  }

  void Close(const std::string& address, Intake* intake) {
    std::default_delete<Intake>()(intake);
    const std::lock_guard lock(mutex_);
    intakes_.erase(address);
    closed_.notify_all();
  }

  std::mutex mutex_;
  std::condition_variable closed_;
  std::map<std::string, std::weak_ptr<Intake>> intakes_;
  Turnstile solving_{kSolvers, kLongestSolve};
};

}  // namespace

Result<> RunReceivers(const std::vector<Path>& files) {
  ReceiverHost host;
  return RunNodes(files, [&](const Path& file) -> Result<Launch> {
    const ReceiverConfig config = TRY(LoadReceiverConfig(file));
    return Launch{config, [&host, config] { return host.Start(config); }};
  });
}

}  // namespace pgdiode
