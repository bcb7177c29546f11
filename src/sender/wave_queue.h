#pragma once

#include <map>
#include <optional>

#include "base/disk.h"
#include "sender/planner.h"
#include "sender/symbols.h"

namespace pgdiode {

// All the symbols that will be sent for a range, and when.
struct WaveBlock {
  PacketType type = PacketType::kFragment;
  SymbolRange range;
  Waves waves;
  uint32_t first_id = 0;
  Symbols symbols;
  uint32_t sent = 0;
  // A blend's symbols mean nothing without its recipe, so copies of that open each of the first three waves.
  Symbols recipe;
  uint32_t recipe_copies = 0;
  uint32_t recipes_left = 0;  // In this wave.
  // If `symbols` holds only the next wave. Each is then freed as it leaves, which nearly halves what waits.
  PooledVector<Symbols> later_waves;
  Instant spare_before;       // The last wave is left out if the others have gone by then.
  Instant began;              // When a live frame's first wave was made,
  Duration stalled_before{};  // and how long the link had stood still until then.
  Instant last_wave;          // When the latest wave was made.
  // In place of `later_waves`, and in the same order, if a WaveSpill has taken them.
  struct Spilled {
    std::shared_ptr<File> file;
    uint64_t offset = 0;
    PooledVector<uint32_t> checksums;
  } spilled;

  bool AwaitsLoad() const { return symbols.empty(); }
  size_t wave_bytes() const { return size_t{waves.size} * range.symbol_size; }
  size_t spilled_bytes() const { return spilled.checksums.size() * wave_bytes(); }
  size_t bytes() const { return symbols.size() * (1 + later_waves.size()); }
  // Keeps the waves apart. `fill(first_id, out)` writes one.
  void MakeWaves(const auto& fill) {
    for (uint32_t wave = waves.count; wave-- > 0;)
      fill(first_id + wave * waves.size, later_waves.emplace_back(size_t{waves.size} * range.symbol_size));
    TakeNextWave();
  }
  void TakeNextWave() {
    symbols = std::move(later_waves.back());
    later_waves.pop_back();
  }
};

// Blocks whose waves are booked, by when the next is due.
class WaveQueue {
 public:
  void Add(WaveBlock block, Instant due) {
    bytes_ += block.bytes();
    spilled_bytes_ += block.spilled_bytes();
    blocks_.emplace(due, std::move(block));
  }

  Instant due() const { return blocks_.empty() ? Instant::max() : blocks_.begin()->first; }
  size_t bytes() const { return bytes_; }  // In memory.
  size_t spilled_bytes() const { return spilled_bytes_; }

  // The next packet. Only when due.
  Packet Peek() const {
    const WaveBlock& block = blocks_.begin()->second;
    if (block.recipes_left > 0) return {PacketType::kRecipe, block.range, 0, block.recipe};
    const size_t size = block.range.symbol_size;
    const uint32_t index = block.sent % (block.symbols.size() / size);  // Whole waves may go round again.
    return {block.type, block.range, block.first_id + index,
            ByteView(block.symbols).subspan(index * size, size)};
  }

  // Notes that it was sent. If that ends a wave, the block leaves the queue.
  std::optional<WaveBlock> Advance() {
    WaveBlock& block = blocks_.begin()->second;
    if (block.recipes_left > 0) {
      --block.recipes_left;
      return std::nullopt;
    }
    if (++block.sent % block.waves.size != 0) return std::nullopt;
    if (block.sent <= 2 * block.waves.size) block.recipes_left = block.recipe_copies;
    WaveBlock taken = Take();
    if (!taken.later_waves.empty()) {
      taken.first_id += taken.waves.size;
      taken.TakeNextWave();
    } else if (taken.spilled_bytes() > 0) {
      taken.first_id += taken.waves.size;
      taken.symbols = Symbols();
    }
    return taken;
  }

  // Puts off the blocks whose latest wave was made at `made`.
  void Postpone(Instant made, Duration delay) {
    Blocks later;
    for (auto at = blocks_.lower_bound(made); at != blocks_.end();) {
      const auto block = at++;
      if (block->second.last_wave != made) continue;
      auto node = blocks_.extract(block);
      node.key() += delay;
      later.insert(std::move(node));
    }
    blocks_.merge(later);
  }

  WaveBlock Take() {
    auto node = blocks_.extract(blocks_.begin());
    bytes_ -= node.mapped().bytes();
    spilled_bytes_ -= node.mapped().spilled_bytes();
    return std::move(node.mapped());
  }

 private:
  using Blocks = std::multimap<Instant, WaveBlock, std::less<>, Pooled<std::pair<const Instant, WaveBlock>>>;

  Blocks blocks_;
  size_t bytes_ = 0;
  size_t spilled_bytes_ = 0;
};

}  // namespace pgdiode
