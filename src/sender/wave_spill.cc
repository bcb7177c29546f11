#include "sender/wave_spill.h"

namespace pgdiode {
namespace {

constexpr size_t kLeastBytes = 16 << 10;
constexpr Duration kFileSpan = 1s;

}  // namespace

void WaveSpill::Spill(WaveBlock& block, Instant now) {
  if (block.main.waves.count > 1 && block.symbols.bytes() >= kLeastBytes) std::ignore = TrySpill(block, now);
}

Result<> WaveSpill::TrySpill(WaveBlock& block, Instant now) {
  if (files_.empty() || now >= written_until_) {
    std::shared_ptr<File> file = TRY(disk_->Open(path_, Disk::Mode::kWrite));
    TRY(disk_->Remove(path_));
    files_.push_back(std::move(file));
    size_ = 0;
    written_until_ = now + kFileSpan;
  }
  WaveBlock::Spilled spilled{files_.back(), size_};
  const Waves& waves = block.main.waves;
  for (uint32_t first = waves.size; first < waves.symbols(); first += waves.size) {
    const Bytes wave = block.symbols.Read(first, first + waves.size);
    TRY(spilled.file->Write(size_, wave));
    size_ += wave.size();
    spilled.checksums.insert(spilled.checksums.begin(), Crc32c(wave));
  }
  block.spilled = std::move(spilled);
  block.symbols.ReleaseFrom(waves.size);
  return {};
}

Result<> WaveSpill::Load(WaveBlock& block, SymbolPool& pool) {
  WaveBlock::Spilled& spilled = block.spilled;
  Bytes wave(block.wave_bytes());
  TRY(spilled.file->Read(spilled.offset, wave));
  if (Crc32c(wave) != spilled.checksums.back()) return Fail("a wave was damaged in its temporary file");
  spilled.checksums.pop_back();
  spilled.offset += wave.size();
  const uint32_t first = block.main.sent;
  block.symbols = Symbols(pool, block.range.symbol_size, first, first + block.main.waves.size);
  block.symbols.Write(first, wave);
  return {};
}

void WaveSpill::CloseUnused() {
  while (!files_.empty() && files_.front().use_count() == 1) files_.pop_front();
}

}  // namespace pgdiode
