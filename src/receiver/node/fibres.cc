#include "receiver/node/fibres.h"

namespace pgdiode {
namespace {

// Null if nothing has come lately, since a dead fibre has no loss to measure.
Json Measured(const LinkMeter::Recent& recent, const std::optional<HeardBeacon>& heard) {
  if (recent.bytes_per_second == 0) return nullptr;
  return {{"loss_ratio", recent.loss()},
          {"over_budget", heard && recent.Exceeds(heard->beacon.limits.loss(), heard->beacon.limits.burst)},
          {"longest_gap_seconds", Seconds(recent.longest_gap)},
          {"bytes_per_second", std::round(recent.bytes_per_second)}};
}

}  // namespace

Fibres::Fibres(Receiver& receiver, std::vector<Inlet> inlets)
    : receiver_(receiver), inlets_(std::move(inlets)) {
  for (const Inlet& inlet : inlets_) inlet.queue->WakeFor(std::bind_front(&Receiver::Awaits, &receiver_));
}

void Fibres::Start(Threads& threads, const std::function<void()>& on_job) {
  for (size_t i = 0; i < inlets_.size(); ++i)
    threads.Start("open", [this, i, on_job](const std::stop_token& stop) { Open(i, on_job, stop); });
}

void Fibres::Want(const std::vector<KeyId>& tags) {
  for (const Inlet& inlet : inlets_) inlet.queue->Want(tags);
}

void Fibres::Open(size_t fibre, const std::function<void()>& on_job, const std::stop_token& stop) {
  while (const auto batch = inlets_[fibre].queue->Take(stop)) {
    const std::lock_guard lock(taking_);
    const uint64_t missed = receiver_.counters().missed;
    const uint64_t jobs = receiver_.solve_work().count();
    // In this order, so that a pause in between cannot make a beacon look younger.
    const Duration waited = Now() - batch->arrived;
    receiver_.Take(batch->datagrams.Views(), batch->arrived, WallNow() - waited, fibre);
    if (receiver_.solve_work().count() != jobs) on_job();
    // The kernel counts joined datagrams as one drop, but the gap in the sender's count gives their number.
    if (batch->after_overflow) missed_at_socket_ += std::max(receiver_.counters().missed, missed) - missed;
  }
}

uint64_t Fibres::Sum(const std::function<uint64_t(Intake::Queue&)>& count) const {
  uint64_t sum = 0;
  for (const Inlet& inlet : inlets_) sum += count(*inlet.queue);
  return sum;
}

Receiver::Counters Fibres::Counted() const {
  Receiver::Counters counters = receiver_.counters();
  const uint64_t malformed = Sum([](Intake::Queue& queue) { return queue.intake().malformed(); });
  const uint64_t unwanted = Sum([](Intake::Queue& queue) { return queue.intake().unwanted(); });
  counters.packets += malformed + unwanted;
  counters.malformed += malformed;
  counters.other_key += unwanted;
  return counters;
}

uint64_t Fibres::socket_drops() const {
  return std::max<uint64_t>(Sum([](Intake::Queue& queue) { return queue.intake().socket_drops(); }),
                            missed_at_socket_);
}

uint64_t Fibres::queue_drops() const { return Sum(&Intake::Queue::drops); }

bool Fibres::Dark(size_t fibre, Instant now) const {
  const auto heard = receiver_.beacon();
  return heard && now - std::max(receiver_.meter(fibre).last(), started_) > heard->beacon.silence_limit;
}

Json Fibres::Status(Instant now) const {
  const Receiver::Counters counters = Counted();
  const auto heard = receiver_.beacon();
  Json fibres = Json::array();
  Json best;
  uint64_t wire_bytes = 0;
  for (size_t i = 0; i < inlets_.size(); ++i) {
    const LinkMeter meter = receiver_.meter(i);
    const Json recent = Measured(meter.recent(now), heard);
    if (NumberAt(recent, "bytes_per_second") > NumberAt(best, "bytes_per_second")) best = recent;
    wire_bytes += meter.wire_bytes();
    fibres.push_back({{"listen", inlets_[i].listen.Text()},
                      {"dark", Dark(i, now)},
                      {"wire_bytes", meter.wire_bytes()},
                      {"missed", meter.missed()},
                      {"recent", recent}});
  }
  return {{"has_fibre", !inlets_.empty()},
          {"packets", counters.packets},
          {"wire_bytes", wire_bytes},
          {"lost", counters.missed - std::min(counters.missed, socket_drops() + queue_drops())},
          {"unneeded", counters.unneeded},
          {"queued_bytes", Sum(&Intake::Queue::bytes)},
          {"recent", best},
          {"fibres", fibres}};
}

std::string Fibres::Trouble(Instant now) const {
  const auto heard = receiver_.beacon();
  if (inlets_.size() < 2 || !heard) return "";
  for (size_t i = 0; i < 2; ++i) {
    // When the sender stops, one fibre goes dark just before the other.
    const Duration behind = receiver_.meter(1 - i).last() - std::max(receiver_.meter(i).last(), started_);
    if (behind > heard->beacon.silence_limit)
      return fmt::format("nothing comes to {}, so the other fibre carries the log alone",
                         inlets_[i].listen.Text());
    if (receiver_.meter(i).recent(now).Exceeds(heard->beacon.limits.loss(), heard->beacon.limits.burst))
      return fmt::format("the one to {} loses more than its budget", inlets_[i].listen.Text());
  }
  return "";
}

}  // namespace pgdiode
