#include "pagestore/known_tags.h"

#include "pagestore/comparison.h"

namespace pgdiode {

Result<> KnownTags::SpillTo(const Path& directory) {
  return blocks_->file() != nullptr ? Result<>() : blocks_->AttachScratchFile(RealDisk(), directory);
}

void KnownTags::Note(const CopyPiece& piece, ByteView own) {
  if (FileName::Of(piece.path).kind != FileName::kPages) return;
  if (piece.file_bytes % kPageBytes != 0 || piece.file_bytes / kPageBytes > kPagesPerSegment)
    return Forget(piece.path);
  auto& [file, seals] = files_[piece.path];
  const size_t pages = piece.file_bytes / kPageBytes;
  file.Resize(std::min(file.size(), pages));
  seals.Resize(std::min(seals.size(), pages));
  file.Write(*blocks_, file.size(), std::vector(pages - std::min(file.size(), pages), kUnlearnedTag));
  std::vector<PageTag> tags(piece.size() / kPageBytes);
  const uint32_t first = piece.first_block();
  ByteReader carried(piece.bytes);
  for (uint32_t i = 0; i < tags.size(); ++i) {
    const ByteView page =
        piece.left_out[i] ? own.subspan(i * kPageBytes, kPageBytes) : carried.Raw(kPageBytes);
    const PageState state = piece.left_out[i] ? PageState::kSound : StateOfPage(page, first + i);
    if (state == PageState::kInvalid) {
      std::ranges::fill(tags, kUnlearnedTag);
      break;
    }
    tags[i] = TagOfCopiedPage(page, state);
    const size_t index = piece.offset() / kPageBytes + i;
    const PageSeal seal = NeedsSeal(page.data()) ? PageSeal::Of(page.data()) : PageSeal();
    if (seal != (index < seals.size() ? seals[index] : PageSeal())) seals.Set(*blocks_, index, seal);
  }
  file.Write(*blocks_, piece.offset() / kPageBytes, tags);
}

bool KnownTags::Has(const CopyPiece& piece) const {
  const auto file = files_.find(piece.path);
  return file != files_.end() && file->second.tags.size() * kPageBytes == piece.file_bytes &&
         file->second.tags[piece.offset() / kPageBytes] != kUnlearnedTag;
}

Result<KnownTags::Pages> KnownTags::Take(std::string_view path) {
  Pages pages;
  if (const auto found = files_.find(path); found != files_.end()) {
    pages = {found->second.tags.ToVector(), found->second.seals.ToVector()};
    files_.erase(found);
  }
  TRY(blocks_->Check());
  return pages;
}

}  // namespace pgdiode
