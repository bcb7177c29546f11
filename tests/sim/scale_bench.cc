// Prints how start-up, memory and upkeep grow with a spool's segments and runs, as a Markdown table. Each
// segment holds one small frame: a full one, of 17 MB, costs the same to keep track of.
#include <malloc.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "receiver/receiver.h"
#include "sender/sender.h"
#include "tests/fakes/fake_plant.h"
#include "tests/fixtures/wire_fixture.h"

namespace pgdiode {
namespace {

constexpr uint64_t kSegmentBytes = 8192;  // Its header and its frame.
constexpr int kSeconds = 10;
constexpr int kMirrorsAndPeers = 5;  // Each asks a receiver for its catalog ten times a second.

struct Shape {
  uint32_t segments = 0;
  uint32_t runs = 0;

  // A tenth of the spool is then over the quota.
  uint64_t tight_quota() const { return segments * kSegmentBytes * 9 / 10 * 16 / 15; }
};

// Returns where the log ends.
Lsn FillSpool(const Path& directory, const Shape& shape) {
  const auto spool = Spool::Open(RealDisk(), directory / "spool", PlantVerifier()).value();
  std::mt19937_64 random(1);
  TestRun run;
  for (uint32_t i = 0; i < shape.segments; ++i) {
    if (i % (shape.segments / shape.runs) == 0) run = {.run = random(), .position = run.position};
    run.time = kNoon + i * 1s;
    const Frame frame = run.Segment(1, 1).front();
    CHECK(spool->Put(frame).has_value());
    spool->Stamp(frame.header().place.segment, {(i + 1) * 1s, (i + 1) * 1s + (shape.segments - i) * 900ms});
    if (i % 500 == 0) CHECK(spool->Sync().has_value());
  }
  CHECK(spool->Sync().has_value());
  return run.position;
}

// Of this thread.
double CpuMs(const std::function<void()>& work) {
  const auto read = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return static_cast<double>(time.tv_sec) * 1e3 + static_cast<double>(time.tv_nsec) / 1e6;
  };
  const double before = read();
  work();
  return read() - before;
}

double HeapMb() { return static_cast<double>(mallinfo2().uordblks + mallinfo2().hblkhd) / 1e6; }

// `open(quota)` makes the node, and `second(node, now)` is all that it does in a second with no traffic.
void Measure(const char* role, const Path& directory, const Shape& shape, const auto& open,
             const auto& second) {
  const double heap = HeapMb();
  decltype(open(0)) node;
  const double start = CpuMs([&] { node = open(4 * shape.tight_quota()); });
  const double memory = HeapMb() - heap;
  const double upkeep = CpuMs([&] {
    for (int i = 0; i < kSeconds; ++i) second(*node, kStart + i * 1s);
  });
  node.reset();
  node = open(shape.tight_quota());
  const double eviction = CpuMs([&] { node->Maintain(kStart); });
  const size_t evicted = shape.segments - RealDisk().List(directory / "spool").value().size();
  fmt::print("| {} | {} | {} | {:.0f} | {:.1f} | {:.2f} | {:.0f} |\n", role, shape.segments, shape.runs,
             start, memory, upkeep / kSeconds, eviction * 1e3 / static_cast<double>(evicted));
}

void MeasureSender(const Path& directory, const Shape& shape) {
  FillSpool(directory, shape);
  std::mt19937_64 random(2);
  const auto open = [&](uint64_t quota) {
    auto sender =
        Sender::Open(RealDisk(), {directory, {}, quota}, LinkKey(), PlantSigner(), std::ref(random), kStart)
            .value();
    sender->yard().board.With([](Board& board) { board.plant = Beacon::Plant{kSystem}; });
    return sender;
  };
  Measure("sender", directory, shape, open, [](Sender& sender, Instant now) {
    for (const Instant end = now + 1s; now < end; now += Sender::kTick) {
      sender.Announce(now, kNoon);
      sender.Maintain(now);
    }
  });
}

void MeasureReceiver(const Path& directory, const Shape& shape) {
  const Lsn end = FillSpool(directory, shape);
  const auto open = [&](uint64_t quota) {
    auto receiver =
        Receiver::Open(RealDisk(), {directory, quota}, LinkKey(), PlantVerifier(), kStart).value();
    PacketSealer sealer(LinkKey(), {1});
    const Bytes beacon =
        Sealed(sealer, {PacketType::kBeacon, {}, 0, TestBeacon(1, quota, kNoon, end).Sign(PlantSigner())});
    receiver->Take(std::array{ByteView(beacon)}, kStart, kNoon);
    return receiver;
  };
  Measure("receiver", directory, shape, open, [](Receiver& receiver, Instant now) {
    for (Duration tick = 0s; tick < 1s; tick += Receiver::kTick) receiver.Maintain(now + tick);
    for (int tick = 0; tick < 10; ++tick) {
      Bytes catalog;
      for (int asker = 0; asker < kMirrorsAndPeers; ++asker) catalog = receiver.Describe({}, now).Encode();
      for (int peer = 0; peer < 2; ++peer) receiver.Wanted(Catalog::Parse(catalog).value(), now, kNoon);
      receiver.RepairableHoles();
    }
  });
}

}  // namespace
}  // namespace pgdiode

int main(int argc, char** argv) {
  using namespace pgdiode;
  CLI::App app("Times a sender and a receiver on spools of many segments and runs.");
  std::string parent;
  app.add_option("--dir", parent, "Where to make the spools, of up to 500 MB")
      ->required()
      ->check(CLI::ExistingDirectory);
  CLI11_PARSE(app, argc, argv);
  spdlog::set_level(spdlog::level::off);

  const Path directory = Path(parent) / fmt::format("pgdiode-scale-{}", getpid());
  fmt::print(
      "| Node | Segments | Runs | Start, ms | Memory, MB | Upkeep, ms a second | Eviction, us a segment |\n"
      "|---|---|---|---|---|---|---|\n");
  for (const auto measure : {MeasureSender, MeasureReceiver}) {
    for (const Shape shape : {Shape{6000, 10}, {60'000, 10}, {6000, 100}, {6000, 1000}}) {
      measure(directory, shape);
      CHECK(RealDisk().Remove(directory).has_value());
    }
  }
}
