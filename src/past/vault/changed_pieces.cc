#include "past/vault/changed_pieces.h"

#include "pagestore/file_name.h"

namespace pgdiode::vault {

Result<ChangedPieces> ChangedPieces::Between(PeriodWal& wal, Lsn from, Lsn to, EffectReader& effects,
                                             const std::stop_token& stop) {
  ChangedPieces changed;
  const EffectReader::Sink sink = std::bind_front(&ChangedPieces::Note, &changed);
  bool sound = true;
  const auto note = [&](const WalRecord&, ByteView whole) { sound = sound && effects.Read(whole, sink); };
  TRY(wal.ForEachRecord(from, to, note, stop));
  if (!sound) return Fail("a WAL record is malformed");
  return changed;
}

void ChangedPieces::Note(const Effect& effect) {
  if (const auto* page = std::get_if<effect::Page>(&effect)) {
    auto file = pieces_.find(page->path);
    if (file == pieces_.end()) file = pieces_.emplace(page->path, 0).first;
    file->second.set(page->index / kPagesPerPiece);
  }
  if (const auto* fork = std::get_if<effect::Fork>(&effect)) remade_.insert(fork->path);
  if (const auto* truncation = std::get_if<effect::Truncation>(&effect)) remade_.insert(truncation->relation);
  if (const auto* drop = std::get_if<effect::Drop>(&effect)) remade_.insert(drop->relation);
  if (const auto* directory = std::get_if<effect::Directory>(&effect)) remade_.insert(directory->path);
}

bool ChangedPieces::MayHaveChanged(const std::string& path, uint32_t piece) const {
  const FileName name = FileName::Of(path);
  if (!IsMainFork(path) || remade_.contains(name.relation) || remade_.contains(name.directory)) return true;
  const auto file = pieces_.find(path);
  return file != pieces_.end() && (piece >= file->second.size() || file->second[piece]);
}

}  // namespace pgdiode::vault
