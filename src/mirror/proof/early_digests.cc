#include "mirror/proof/early_digests.h"

namespace pgdiode {
namespace {

constexpr uint64_t kLeastFreeBytes = 1 << 30;

RunId NewestWholeCopy(const Catalog& catalog) {
  const RunSummary* newest = nullptr;
  for (const RunSummary& run : catalog.runs) {
    if (run.facts.is_copy && !run.facts.is_patch() && run.CompleteCopy() &&
        (newest == nullptr || run.facts.time > newest->facts.time))
      newest = &run;
  }
  return newest != nullptr ? newest->run : 0;
}

}  // namespace

EarlyDigester::EarlyDigester(const MirrorContext& context, Path directory)
    : directory_(std::move(directory)) {
  const RunId copy = NewestWholeCopy(context.sources.outlook(Now()).catalog);
  if (copy == 0) return;
  auto own = SavedReadings::Create(RealDisk(), directory_);
  auto plant = SavedReadings::Create(RealDisk(), directory_);
  if (!own || !plant) return;
  digests_.With([&](auto& digests) { digests = EarlyDigests{std::move(*own), std::move(*plant)}; });
  thread_ = StartThread("digest-copy", [this, &context, copy](const std::stop_token& stop) {
    DigestPlantCopy(context, copy, stop);
  });
}

void EarlyDigester::DigestPlantCopy(const MirrorContext& context, RunId copy, const std::stop_token& stop) {
  const auto save = [&](const Piece& piece, const PieceReading& reading,
                        const PageGroup& left_out) -> Result<> {
    if (left_out.pages.any()) return Fail("only the comparison can weigh pages that a copy leaves out");
    return Add(&EarlyDigests::plant, piece, {}, reading);
  };
  const auto extent = ReadPlantCopy(
      context, copy, save, [] { return Result<>(); }, stop);
  digests_.With([&](auto& digests) {
    if (digests && extent) digests->copy = *extent;
  });
}

void EarlyDigester::NoteOwn(const CopyPiece& piece, const FileStamp& stamp) {
  if (!IsMainFork(piece.path) || digests_.With([](const auto& digests) { return !digests; })) return;
  const Piece place{piece.path, piece.index * kPagesPerPiece};
  std::ignore = Add(&EarlyDigests::own, place, stamp, PieceReading::Of(piece.bytes, place.first_block(), 0));
}

Result<> EarlyDigester::Add(SavedReadings EarlyDigests::*side, const Piece& piece, const FileStamp& stamp,
                            const PieceReading& reading) {
  std::error_code unknown;
  const bool has_room = std::filesystem::space(directory_, unknown).available >= kLeastFreeBytes;
  return digests_.With([&](std::optional<EarlyDigests>& digests) -> Result<> {
    if (digests && has_room &&
        ((*digests).*side).Add(piece.path, piece.first_page / kPagesPerPiece, stamp, reading))
      return {};
    digests.reset();
    return Fail("the digests cannot be saved");
  });
}

std::optional<EarlyDigests> EarlyDigester::Finish() {
  thread_ = {};
  return digests_.With([](auto& digests) { return std::exchange(digests, std::nullopt); });
}

}  // namespace pgdiode
