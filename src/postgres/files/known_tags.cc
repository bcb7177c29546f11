#include "postgres/files/known_tags.h"

#include "postgres/files/comparison.h"

namespace pgdiode {

void KnownTags::Note(const CopyPiece& piece, ByteView own) {
  if (FileName::Of(piece.path).kind != FileName::kPages) return;
  if (piece.file_bytes % kPageBytes != 0 || piece.file_bytes / kPageBytes > kPagesPerSegment)
    return Forget(piece.path);
  std::vector<PageTag>& file = tags_[piece.path];
  file.resize(piece.file_bytes / kPageBytes, kUnlearnedTag);
  const std::span tags = std::span(file).subspan(piece.offset() / kPageBytes, piece.size() / kPageBytes);
  const uint32_t first = piece.first_block();
  ByteReader carried(piece.bytes);
  for (uint32_t i = 0; i < tags.size(); ++i) {
    const ByteView page =
        piece.left_out[i] ? own.subspan(i * kPageBytes, kPageBytes) : carried.Raw(kPageBytes);
    const PageState state = piece.left_out[i] ? PageState::kSound : StateOfPage(page, first + i);
    if (state == PageState::kInvalid) return std::fill(tags.begin(), tags.end(), kUnlearnedTag);
    tags[i] = TagOfCopiedPage(page, state);
  }
}

bool KnownTags::Has(const CopyPiece& piece) const {
  const auto file = tags_.find(piece.path);
  return file != tags_.end() && file->second.size() * kPageBytes == piece.file_bytes &&
         file->second[piece.offset() / kPageBytes] != kUnlearnedTag;
}

std::vector<PageTag> KnownTags::Take(std::string_view path) {
  const auto found = tags_.find(path);
  return found == tags_.end() ? std::vector<PageTag>() : std::move(tags_.extract(found).mapped());
}

}  // namespace pgdiode
