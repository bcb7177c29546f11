#include "receiver/node/intake.h"

#include <set>

#include "base/net/gathering.h"
#include "link/wire/packet.h"

namespace pgdiode {
namespace {

constexpr size_t kBatchCost = 256;  // Beside its datagrams.
// A batch is dated by its first packet. A beacon that is dated too early makes all later ones look delayed.
constexpr Duration kLongestBatch = 10ms;
// Packets that are not urgent gather for this long, or until opening them would hold up one that is.
// A beacon usually comes sooner.
constexpr Duration kLongestDoze = 250ms;
constexpr size_t kMostDozingBytes = 256'000;

size_t Cost(ByteView datagram) { return datagram.size() + sizeof(uint16_t); }

size_t Cost(const Datagrams& datagrams) {
  return kBatchCost + datagrams.bytes.size() + sizeof(uint16_t) * datagrams.sizes.size();
}

}  // namespace

Intake::Intake(UdpInlet inlet, size_t capacity)
    : inlet_(std::move(inlet)),
      capacity_(capacity),
      thread_(StartThread("drain", [this](const std::stop_token& stop) { Drain(stop); })) {}

void Intake::Drain(const std::stop_token& stop) {
  Gathering gathering(inlet_.buffer_bytes());
  for (Instant next = Now(); !stop.stop_requested();) {
    inlet_.Wait(std::chrono::ceil<std::chrono::milliseconds>(std::max<Duration>(next - Now(), 0s)));
    size_t bytes = 0;
    size_t arrivals = 0;
    Instant last;
    std::unique_lock lock(mutex_);
    const bool emptied = inlet_.Read([&](ByteView datagram, Instant arrived) {
      bytes += datagram.size();
      arrivals += std::exchange(last, arrived) != arrived;
      Deal(datagram, arrived);
    });
    const Instant now = Now();
    next = now + kLongestDoze;
    for (Queue* queue : queues_) {
      queue->Flush();
      if (queue->wake_at_ > now) {
        next = std::min(next, queue->wake_at_);
        continue;
      }
      queue->wake_at_ = Instant::max();
      queue->arrived_.Notify();
    }
    lock.unlock();
    const Duration pause = gathering.PauseAfter(bytes, arrivals, now);
    if (emptied) std::this_thread::sleep_for(pause);
  }
}

void Intake::Deal(ByteView datagram, Instant arrived) {
  const std::optional<uint32_t> tag = ClaimedKeyTag(datagram);
  if (!tag) return void(++malformed_);
  const auto [first, last] = by_tag_.equal_range(*tag);
  if (first == last) ++unwanted_;
  for (auto wanting = first; wanting != last; ++wanting) {
    Queue& queue = *wanting->second;
    if (!MakeRoom(queue, datagram)) {
      ++queue.drops_;
      continue;
    }
    const bool after_overflow =
        std::exchange(queue.overflows_, inlet_.overflows_before()) != inlet_.overflows_before();
    if (after_overflow || arrived - queue.filling_.arrived > kLongestBatch) queue.Flush();
    Batch& batch = queue.filling_;
    const bool begins = batch.datagrams.sizes.empty();
    if (begins) batch.arrived = arrived;
    batch.datagrams.Add(datagram);
    batch.after_overflow = after_overflow;
    queue.Charge(Cost(datagram) + (begins ? kBatchCost : 0), 0);
    queue.NoteArrival(datagram, arrived);
    if (after_overflow) queue.Flush();
  }
}

bool Intake::MakeRoom(const Queue& queue, ByteView datagram) {
  const size_t cost = kBatchCost + Cost(datagram);
  // Most repair is never needed, and all of it comes again, so it is the first to go.
  const size_t repair_limit = capacity_ / 4 * 3;
  if (ClaimsToBeFountain(datagram) && bytes_ + cost > repair_limit &&
      queue.bytes_ + cost > repair_limit / queues_.size()) {
    return false;
  }
  while (bytes_ + cost > capacity_) {
    Queue& longest = **std::ranges::max_element(queues_, {}, &Queue::bytes);
    if (longest.bytes_ <= queue.bytes_ + cost) return false;
    longest.Flush();
    longest.batches_.With([&](std::deque<Batch>& batches) {
      if (batches.empty()) return;  // Its reader has just come back.
      longest.drops_ += batches.back().datagrams.sizes.size();
      longest.Charge(0, Cost(batches.back().datagrams));
      batches.pop_back();
    });
  }
  return true;
}

Intake::Queue::Queue(Intake& intake, const std::vector<uint32_t>& key_tags) : intake_(intake) {
  {
    const std::lock_guard lock(intake_.mutex_);
    overflows_ = intake_.inlet_.overflows_before();
    intake_.queues_.push_back(this);
  }
  Want(key_tags);
}

Intake::Queue::~Queue() {
  Want({});
  const std::lock_guard lock(intake_.mutex_);
  std::erase(intake_.queues_, this);
  Charge(0, bytes_);
}

void Intake::Queue::Want(const std::vector<uint32_t>& key_tags) {
  const std::lock_guard lock(intake_.mutex_);
  std::erase_if(intake_.by_tag_, [this](const auto& entry) { return entry.second == this; });
  for (const uint32_t tag : std::set(key_tags.begin(), key_tags.end())) intake_.by_tag_.emplace(tag, this);
}

void Intake::Queue::WakeFor(std::function<bool(ByteView)> urgent) {
  const std::lock_guard lock(intake_.mutex_);
  urgent_ = std::move(urgent);
}

void Intake::Queue::NoteArrival(ByteView datagram, Instant arrived) {
  if (wake_at_ <= arrived) return;
  const bool at_once = bytes_ >= kMostDozingBytes || !urgent_ || urgent_(datagram);
  wake_at_ = at_once ? Instant::min() : std::min(wake_at_, arrived + kLongestDoze);
}

void Intake::Queue::Charge(size_t added, size_t removed) {
  bytes_ += added - removed;
  intake_.bytes_ += added - removed;
}

void Intake::Queue::Flush() {
  if (filling_.datagrams.sizes.empty()) return;
  // The copy has no spare capacity.
  batches_.With([&](std::deque<Batch>& batches) { batches.push_back(filling_); });
  filling_.datagrams.Clear();
}

std::optional<Intake::Batch> Intake::Queue::Take(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    const uint64_t seen = arrived_.count();
    auto batch = batches_.With([this](std::deque<Batch>& batches) {
      std::optional<Batch> first;
      if (!batches.empty()) {
        first = std::move(batches.front());
        batches.pop_front();
        Charge(0, Cost(first->datagrams));
      }
      return first;
    });
    if (batch) return batch;
    arrived_.Wait(seen, Now() + 1h, stop);
  }
  return std::nullopt;
}

}  // namespace pgdiode
