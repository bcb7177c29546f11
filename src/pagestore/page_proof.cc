#include "pagestore/page_proof.h"

namespace pgdiode {
namespace {

constexpr uint8_t kPresent = 1, kAllVisible = 2, kSound = 4, kReplayed = 8, kGrouped = 16;

// Whether there is a position in the shared history at which both pages must have been the current one.
bool OfOneTime(const PieceReading& ours, const PieceReading& theirs, size_t index, Lsn shared_to,
               Lsn known_from) {
  const PageReading& our = *ours.pages[index];
  const PageReading& their = *theirs.pages[index];
  if (!our.sound || std::min(our.lsn, their.lsn) < kFirstComparedLsn ||
      std::max(our.lsn, their.lsn) > shared_to)
    return false;
  // With no checksum to go by, only our own page can show that theirs was at rest while it was read.
  const bool whole = theirs.torn_until == 0 ? their.sound
                                            : our.lsn <= theirs.complete_to &&
                                                  std::min(ours.complete_to, shared_to) >= theirs.torn_until;
  if (!whole) return false;
  if (our.lsn == their.lsn) return true;
  if (std::min(ours.complete_to, theirs.complete_to) < known_from) return false;
  // Making a page all-visible moves its LSN only on a server with checksums.
  if (our.lsn > their.lsn) return our.all_visible && our.lsn <= theirs.complete_to;
  return their.all_visible && their.lsn <= ours.complete_to;
}

}  // namespace

PieceReading PieceReading::Of(ByteView piece, uint32_t first_block, Lsn complete_to) {
  PieceReading reading{.complete_to = complete_to};
  for (uint32_t block = first_block; piece.size() >= kPageBytes; ++block, piece = piece.subspan(kPageBytes)) {
    const ByteView page = piece.first(kPageBytes);
    std::optional<PageReading>& read = reading.pages.emplace_back();
    if (const auto digest = DigestPage(page, block))
      read = {PageLsn(page), *digest, IsAllVisible(page), StateOfPage(page, block) == PageState::kSound};
  }
  return reading;
}

void PieceReading::NoteDatabaseMadeAt(Lsn made_at) {
  for (std::optional<PageReading>& page : pages) {
    if (!page || page->lsn < kFirstComparedLsn || page->lsn >= made_at) continue;
    page->lsn = made_at;
    page->all_visible = true;
    page->replayed = false;
  }
}

bool PieceReading::Add(const PageGroup& group, const PieceReading& ours,
                       const std::optional<PageDigest>& our_digest) {
  if (!our_digest) return false;
  const bool same = *our_digest == group.digest;
  for (size_t index = 0; !same && index < ours.pages.size(); ++index) {
    const std::optional<PageReading>& our = ours.pages[index];
    // One that is torn, or has changed since, explains the difference.
    if (group.pages[index] && (!our->sound || our->lsn < kFirstComparedLsn || our->lsn > complete_to))
      return false;
  }
  pages.resize(std::max(pages.size(), ours.pages.size()));
  for (size_t index = 0; index < ours.pages.size(); ++index) {
    if (!group.pages[index]) continue;
    const PageReading& our = *ours.pages[index];
    pages[index] = {
        .lsn = our.lsn, .digest = same ? our.digest : group.digest, .sound = true, .grouped = true};
  }
  return !same;
}

void PieceReading::Write(ByteWriter& out) const {
  out.U64(complete_to);
  out.U8(pages.size());
  for (const std::optional<PageReading>& page : pages) {
    out.U8(page ? kPresent | (page->all_visible ? kAllVisible : 0) | (page->sound ? kSound : 0) |
                      (page->replayed ? kReplayed : 0) | (page->grouped ? kGrouped : 0)
                : 0);
    if (!page) continue;
    out.U64(page->lsn);
    out.Raw(page->digest);
  }
}

std::optional<PieceReading> PieceReading::Read(ByteReader& in) {
  PieceReading reading{.complete_to = in.U64()};
  reading.pages.resize(in.U8());
  for (std::optional<PageReading>& page : reading.pages) {
    const uint8_t flags = in.U8();
    if (!(flags & kPresent)) continue;
    page = {.lsn = in.U64(),
            .all_visible = (flags & kAllVisible) != 0,
            .sound = (flags & kSound) != 0,
            .replayed = (flags & kReplayed) != 0,
            .grouped = (flags & kGrouped) != 0};
    in.Into(page->digest);
  }
  if (!in.ok() || reading.pages.size() > kPagesPerPiece) return std::nullopt;
  return reading;
}

Comparison ComparePieces(const PieceReading& ours, const PieceReading& theirs, Lsn shared_to,
                         Lsn known_from) {
  Comparison found;
  for (size_t index = 0; index < std::min(ours.pages.size(), theirs.pages.size()); ++index) {
    if (!ours.pages[index] || !theirs.pages[index] || !OfOneTime(ours, theirs, index, shared_to, known_from))
      continue;
    const bool same = ours.pages[index]->digest == theirs.pages[index]->digest;
    (same ? found.same : found.different).add(Interval(index, index + 1));
  }
  return found;
}

}  // namespace pgdiode
