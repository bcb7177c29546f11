#include "tests/sim/receiver_host.h"

#include "tests/fixtures/export_fixture.h"

namespace pgdiode::sim {
namespace {

constexpr Duration kBatch = 1ms;  // Datagrams that arrive within this time are read together.
constexpr Duration kPatience = 5s;

}  // namespace

template <typename Answer>
std::optional<Result<Bytes>> Client::Ask(Answer answer) {
  const Instant now = world_.now();
  if (!asked_) asked_ = now;
  if (!reply_) {
    due_ = now + 100ms;
    if (to_.paused() || now < std::max(from_.isolated_until, to_.isolated_until)) {
      if (now - *asked_ > kPatience) reply_ = Fail("timed out");
    } else if (!to_.up()) {
      reply_ = Fail("connection refused");
    } else {
      if (std::exchange(boot_, to_.boots()) != to_.boots()) cursor_ = {};
      reply_ = answer(*to_.receiver());
    }
    if (reply_) due_ = now + UpTo(world_.dice, world_.plan.channel_delay);
  }
  if (!reply_ || now < due_) return std::nullopt;
  asked_.reset();
  return std::exchange(reply_, std::nullopt);
}

std::optional<Result<Catalog>> Client::Describe(const DescribeRequest& request) {
  const auto reply =
      Ask([&](Receiver& receiver) { return receiver.Describe(request, world_.now()).Encode(); });
  if (!reply) return std::nullopt;
  return *reply ? Catalog::Parse(**reply) : Fail(reply->error());
}

std::optional<Result<std::vector<Frame>>> Client::Fetch(const FetchRequest& request) {
  const auto reply = Ask([&](Receiver& receiver) -> std::optional<Result<Bytes>> {
    const auto frames = receiver.Fetch(request, cursor_);
    if (!frames) return Fail(frames.error());
    due_ = *asked_ + request.wait;
    if (frames->empty() && world_.now() < due_) return std::nullopt;
    return EncodeFrames(*frames);
  });
  if (!reply) return std::nullopt;
  return *reply ? ParseFrames(**reply) : Fail(reply->error());
}

// Fills this receiver's holes from one other.
class ReceiverHost::Peer {
 public:
  Peer(ReceiverHost& host, ReceiverHost& peer, Upstreams::Source& source)
      : host_(host), source_(source), client_(host.world(), host, peer) {}

  Instant operator()() {
    const Instant now = host_.now();
    if (now < resume_at_) return resume_at_;
    if (wanted_.empty()) {
      const auto catalog = client_.Describe(host_.receiver_->AskPeer(now));
      if (!catalog) return client_.due();
      if (source_.Hear(*catalog)) wanted_ = host_.receiver_->Wanted(**catalog, now, host_.wall());
      busy_ = false;
    } else {
      const auto frames = client_.Fetch(wanted_.front());
      if (!frames) return client_.due();
      if (*frames && host_.receiver_->Store(**frames, Receiver::Origin::kPeer)) {
        busy_ |= wanted_.front().wait > 0s || !(*frames)->empty();
        wanted_.erase(wanted_.begin());
      } else {
        busy_ = false;
        wanted_.clear();
      }
    }
    return resume_at_ = wanted_.empty() && !busy_ ? now + Receiver::kPeerInterval : now;
  }

 private:
  ReceiverHost& host_;
  Upstreams::Source& source_;
  Client client_;
  std::vector<FetchRequest> wanted_;
  bool busy_ = false;
  Instant resume_at_;
};

ReceiverHost::ReceiverHost(World& world, size_t index, const Receivers& all)
    : Host(world, fmt::format("receiver-{}", index + 1)),
      all_(all),
      has_fibre_(index >= world.plan.receivers_without_fibre) {}

Result<> ReceiverHost::Boot() {
  receiver_ = TRY(Receiver::Open(disk(), {kDataDir, world().plan.receiver_quota, World::kMaxSkew},
                                 world().link_key, world().verifier, now()));
  ++boots_;
  tasks_.emplace(world().scheduler, process());
  for (size_t fibre = 0; fibre < (world().plan.second_fibre ? 2 : 1); ++fibre)
    tasks_->Start([this, fibre] { return Drain(fibre); }, &sockets_.at(fibre));
  tasks_->Start([this] { return receiver_->Solve() ? now() : Scheduler::kNever; }, &solve_work_);
  tasks_->Every(Receiver::kTick, [this] { Maintain(); });
  for (const auto& peer : all_) {
    if (peer.get() == this) continue;
    peers_.emplace_back(receiver_->upstreams(), peer->name(),
                        std::bind_front(&ReceiverHost::Forward, this, std::cref(*peer)));
    tasks_->Start(Peer(*this, *peer, peers_.back()), peer.get());
  }
  return {};
}

// A real one would wait for a peer that does not answer, and its mirror would ask again.
Result<std::vector<Frame>> ReceiverHost::Forward(const ReceiverHost& peer, const FetchRequest& request) {
  if (!peer.up() || peer.paused() || now() < std::max(isolated_until, peer.isolated_until))
    return Fail("no answer");
  Spool::Cursor cursor;
  std::vector<Frame> frames = TRY(peer.receiver()->Fetch(request, cursor));
  world().rare[Rare::kForwardedToPeer] += !frames.empty();
  return frames;
}

void ReceiverHost::StartImport(std::vector<Frame> frames) {
  if (!up() || frames.empty() || import_) return;
  const ImportRequest offer = OfferOf(frames);
  const auto read = [this, frames = std::move(frames)](const FetchRequest& request) {
    std::vector<Frame> found = FramesFor(request, frames);
    world().rare[Rare::kReadFromExport] += !found.empty() && import_->pause() > 0s;
    return found;
  };
  import_outcome.reset();
  import_.emplace(
      *receiver_, offer, read, [](std::span<const Frame>) {}, now());
  tasks_->Start([this] {
    const Result<bool> done = import_->Step(now());
    if (done && !*done) return now() + import_->pause();
    spdlog::info("the import ends: {}", done ? "complete" : done.error().Text());
    import_outcome = done ? Result<>() : Fail(done.error());
    import_.reset();
    return Scheduler::kNever;
  });
}

void ReceiverHost::Halt() {
  const Receiver::Counters counters = receiver_->counters();
  RareCounts& rare = world().rare;
  rare[Rare::kFountainSolve] += counters.fountain_solves;
  rare[Rare::kBlendSolve] += counters.blend_solves;
  rare[Rare::kFountainRetry] += counters.fountain_retries;
  rare[Rare::kPeerFill] += counters.frames_from_peers;
  rare[Rare::kPacketRejected] += counters.bad_seal + counters.replayed;
  rare[Rare::kForgeryRejected] += counters.bad_frame;
  rare[Rare::kReceiverDamage] += receiver_->spool().damage();
  tasks_.reset();
  import_.reset();
  peers_.clear();
  receiver_.reset();
  sockets_ = {};
}

void ReceiverHost::AfterStep() {
  const auto changed = [](const Signal& signal, uint64_t& seen) {
    return std::exchange(seen, signal.count()) != signal.count();
  };
  if (changed(receiver_->solve_work(), solve_work_))
    world().scheduler.Wake(&solve_work_, now() + UpTo(world().dice, 5ms));
  if (changed(receiver_->frames_stored(), frames_stored_)) world().scheduler.Wake(this);
}

void ReceiverHost::Deliver(Instant at, std::shared_ptr<const Bytes> datagram, size_t fibre) {
  auto& socket = sockets_.at(fibre);
  if (!up() || at < dark_until) return;
  if (socket.empty() || at < socket.begin()->first) world().scheduler.Wake(&socket, at + kBatch);
  socket.emplace_hint(socket.end(), at, std::move(datagram));
}

Instant ReceiverHost::Drain(size_t fibre) {
  auto& socket = sockets_.at(fibre);
  while (!socket.empty() && socket.begin()->first + kBatch <= now()) {
    const Instant arrived = socket.begin()->first;
    const auto end = socket.upper_bound(arrived + kBatch);
    std::vector<ByteView> batch;
    for (auto datagram = socket.begin(); datagram != end; ++datagram) batch.emplace_back(*datagram->second);
    for (const ByteView datagram : batch) {
      if (on_datagram) on_datagram(datagram, arrived);
    }
    receiver_->Take(batch, arrived, WallAt(arrived), fibre);
    socket.erase(socket.begin(), end);
  }
  return socket.empty() ? Scheduler::kNever : socket.begin()->first + kBatch;
}

void ReceiverHost::Maintain() {
  const uint64_t before = receiver_->spool().bytes();
  receiver_->Maintain(now());
  world().rare[Rare::kReceiverEviction] += receiver_->spool().bytes() < before;
  if (!disk().dead()) CheckQuota(world().plan.receiver_quota);
}

}  // namespace pgdiode::sim
