#include "sender/wave_spill.h"

namespace pgdiode {
namespace {

constexpr size_t kLeastBytes = 16 << 10;
constexpr Duration kFileSpan = 1s;

}  // namespace

void WaveSpill::Spill(WaveBlock& block, Instant now) {
  if (!block.later_waves.empty() && block.bytes() >= kLeastBytes) std::ignore = TrySpill(block, now);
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
  for (const Symbols& wave : block.later_waves) {
    TRY(spilled.file->Write(size_, wave));
    size_ += wave.size();
    spilled.checksums.push_back(Crc32c(wave));
  }
  block.spilled = std::move(spilled);
  block.later_waves.clear();
  return {};
}

Result<> WaveSpill::Load(WaveBlock& block) {
  WaveBlock::Spilled& spilled = block.spilled;
  const uint32_t checksum = spilled.checksums.back();
  spilled.checksums.pop_back();
  block.symbols = Symbols(block.wave_bytes());
  TRY(spilled.file->Read(spilled.offset + spilled.checksums.size() * block.wave_bytes(), block.symbols));
  if (Crc32c(block.symbols) != checksum) return Fail("a wave was damaged in its temporary file");
  return {};
}

void WaveSpill::CloseUnused() {
  while (!files_.empty() && files_.front().use_count() == 1) files_.pop_front();
}

}  // namespace pgdiode
