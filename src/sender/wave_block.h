#pragma once

#include <atomic>
#include <boost/intrusive/set_hook.hpp>

#include "base/disk.h"
#include "sender/planner.h"
#include "sender/symbol_pool.h"

namespace pgdiode {

struct WaveBlock;

// What a block of repair is for. The blocks of each errand wait for the link apart from the others'.
enum class Errand : uint8_t {
  kLog,         // What the log cannot do without: its blends, and the visits that somebody waits for.
  kVisit,       // Its other visits.
  kCopy,        // Visits to a base copy.
  kSmallVisit,  // One to the log that must not wait for large blocks.
};
constexpr size_t kBookedErrands =
    3;  // Those that are encoded only as the link has room. Small visits are few.

// A block's place in a WaveQueue, and how far its waves have come.
struct Booking : boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::normal_link>> {
  explicit Booking(WaveBlock& of) : block(of) {}

  WaveBlock& block;
  Waves waves;
  uint32_t distinct = 0;  // After this many symbols, they go round again.
  uint32_t sent = 0;
  Instant due;
  Instant last_wave;  // When the latest wave was made.
  bool queued = false;
};

// All that will be sent for a range, or a beacon, or a symbol of an express report.
//
// A historian's threads make it and free it. In between they lend it to the link's thread, which links it
// into its queues, and so need not allocate. While it is lent, they touch only `start` and `started_at`.
struct WaveBlock {
  WaveBlock(PacketType packet_type, const SymbolRange& symbol_range)
      : type(packet_type), range(symbol_range) {}

  // For one whose waves are known as it is made. Each is given back to the pool as it leaves, unless a later
  // one repeats it. That nearly halves what waits.
  void Plan(const Waves& waves) {
    main.waves = waves;
    main.distinct = symbols.end();
    releases_waves = main.distinct == waves.symbols();
  }
  bool AwaitsLoad() const { return symbols.bytes() == 0 && !spilled.checksums.empty(); }
  size_t wave_bytes() const { return size_t{main.waves.size} * range.symbol_size; }
  size_t spilled_bytes() const { return spilled.checksums.size() * wave_bytes(); }

  // A frame waits until the link's thread starts it or the historian withdraws it, whichever comes first.
  enum class Start : uint8_t { kWaiting, kStarted, kWithdrawn };
  bool Become(Start next) {
    Start waiting = Start::kWaiting;
    return start.compare_exchange_strong(waiting, next);
  }

  const PacketType type;
  const SymbolRange range;
  bool of_copy = false;
  Errand errand = Errand::kLog;  // Of repair.
  bool owed = false;             // As Repairer::Owes(), when it was made.
  uint32_t first_id = 0;         // That of symbol 0.
  Symbols symbols;
  bool releases_waves = false;
  Booking main{*this};
  Booking early{*this};  // A live frame's early waves.

  // What a beacon or an express report sends in place of symbols. For a blend it is the recipe, without which
  // its symbols mean nothing. So copies of that open each of the first three waves.
  Bytes payload;
  uint32_t recipe_copies = 0;
  uint32_t recipes_left = 0;  // In this wave.
  Instant spare_before;       // The last wave is left out if the others have gone by then.

  std::vector<SymbolRange> joined;  // The frames whose joint wave this blend is, if it is one.

  // Frames only.
  std::atomic<Start> start = Start::kWaiting;
  Instant started_at;
  size_t wire_bytes = 0;  // As Planner::WireBytes().
  bool finished = false;
  Instant spread_from;        // When its first wave was made, or the last that made up for a stall.
  Duration stalled_before{};  // For how long the link had stood still until then.

  // The later waves, if a WaveSpill has taken them.
  struct Spilled {
    std::shared_ptr<File> file;
    uint64_t offset = 0;              // Of the next wave.
    std::vector<uint32_t> checksums;  // The next wave's is the last.
    Duration held_before{};           // As Dispatcher::held_, when the block last left the link's thread.
  } spilled;

  // For a Mailbox, or one of the link's lines.
  WaveBlock* next = nullptr;
};

// Blocks in the order in which they came. For one thread.
class BlockLine {
 public:
  WaveBlock* front() const { return front_; }
  void Push(WaveBlock& block) {
    block.next = nullptr;
    (front_ ? back_->next : front_) = &block;
    back_ = &block;
  }
  // Null if it is empty.
  WaveBlock* Pop() { return front_ ? std::exchange(front_, front_->next) : nullptr; }

 private:
  friend class Mailbox;

  WaveBlock* front_ = nullptr;
  WaveBlock* back_ = nullptr;
};

// Passes blocks between threads, none of which ever waits for another.
class Mailbox {
 public:
  void Post(WaveBlock& block) {
    block.next = latest_.load();
    while (!latest_.compare_exchange_weak(block.next, &block)) {
    }
  }
  BlockLine TakeAll() {
    BlockLine line;
    line.back_ = latest_.load() ? latest_.exchange(nullptr) : nullptr;
    for (WaveBlock* block = line.back_; block;)
      block = std::exchange(block->next, std::exchange(line.front_, block));
    return line;
  }

 private:
  std::atomic<WaveBlock*> latest_ = nullptr;
};

}  // namespace pgdiode
