#include "mirror/page_repair.h"

#include <charconv>

#include "primary/backup/backup_files.h"

namespace pgdiode {

Bytes PagesRequest::Encode() const {
  Bytes bytes;
  ByteWriter out(bytes);
  out.Text(path);
  out.U32(index);
  out.U64(redo);
  for (const Lsn version : versions) out.U64(version);
  return bytes;
}

Result<PagesRequest> PagesRequest::Parse(ByteView bytes) {
  ByteReader in(bytes);
  PagesRequest request{in.Text(), in.U32(), in.U64()};
  while (request.versions.size() < kPagesPerPiece) request.versions.push_back(in.U64());
  if (!in.ok() || !IsBackupFile(request.path) || !IsMainFork(request.path) ||
      request.index >= kPagesPerSegment / kPagesPerPiece)
    return Fail("a request names no piece of a table or an index");
  return request;
}

std::vector<Lsn> PageVersions(ByteView bytes, uint32_t first_block) {
  std::vector<Lsn> versions(kPagesPerPiece);
  for (uint32_t i = 0; i < bytes.size() / kPageBytes; ++i) {
    const ByteView page = bytes.subspan(i * kPageBytes, kPageBytes);
    const PageState state = StateOfPage(page, first_block + i);
    // A blank page stands for a torn one, which only replay from its own mirror's redo point can rebuild.
    if (state == PageState::kInvalid || (PageLsn(page) == 0 && IsBlankPage(page, first_block + i))) {
      versions.at(i) = kInvalidPage;
    } else if (state == PageState::kSound) {
      // A page that was written without WAL has the LSN 0, and must still differ from zeros.
      versions.at(i) = std::max(PageLsn(page), kOldestPage);
    }
  }
  return versions;
}

std::optional<uint32_t> PageOfFinding(std::string_view finding) {
  constexpr std::string_view kWords = " at page ";
  const size_t at = finding.rfind(kWords);
  if (at == std::string_view::npos) return std::nullopt;
  finding.remove_prefix(at + kWords.size());
  uint32_t page = 0;
  const auto parsed = std::from_chars(finding.data(), finding.data() + finding.size(), page);
  return parsed.ec == std::errc() ? std::optional(page) : std::nullopt;
}

void KeepPagesForRepair(CopyPiece& piece, const std::vector<Lsn>& damaged, Lsn redo) {
  const std::vector<Lsn> sound = PageVersions(piece.bytes, piece.first_block());
  Bytes kept;
  for (size_t i = 0; i < piece.bytes.size() / kPageBytes; ++i) {
    const bool stale = damaged.at(i) < sound[i] && (sound[i] <= redo || damaged.at(i) == 0);
    piece.left_out[i] = sound[i] == kInvalidPage || (damaged.at(i) != kInvalidPage && !stale);
    if (!piece.left_out[i]) ByteWriter(kept).Raw(ByteView(piece.bytes).subspan(i * kPageBytes, kPageBytes));
  }
  piece.bytes = std::move(kept);
}

void KeepOwnVacuumedPages(CopyPiece& given, ByteView own) {
  Bytes kept;
  ByteReader carried(given.bytes);
  for (uint32_t i = 0; i < kPagesPerPiece && !carried.rest().empty(); ++i) {
    if (given.left_out[i]) continue;
    const ByteView page = carried.Raw(std::min(kPageBytes, carried.rest().size()));
    const uint32_t block = given.first_block() + i;
    if (page.size() == kPageBytes && IsAllVisible(page) && (i + 1) * kPageBytes <= own.size()) {
      const ByteView ours = own.subspan(i * kPageBytes, kPageBytes);
      const std::optional<PageDigest> digest = DigestPage(ours, block);
      given.left_out[i] =
          StateOfPage(ours, block) == PageState::kSound && digest && digest == DigestPage(page, block);
    }
    if (!given.left_out[i]) ByteWriter(kept).Raw(page);
  }
  given.bytes = std::move(kept);
}

Result<> CheckRepairSource(const Branch& ours, const Branch& theirs) {
  // Only databases of one base copy are known as kin when they vote on a page.
  if (ours.layout.system_id != theirs.layout.system_id || ours.copy != theirs.copy)
    return Fail("its database grew from another base copy");
  const Lsn end = theirs.tip.point.lsn;
  if (SharedTo(EndsOfRuns(ours), EndsOfRuns(theirs)) >= end) return {};
  return Fail(Error{
      fmt::format("its WAL up to {} is not proven to be this mirror's", FormatLsn(end)), {}, kWalAwaited});
}

}  // namespace pgdiode
