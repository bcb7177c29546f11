#include "past/vault/signed_copy.h"

#include "link/wire/copy_basis.h"
#include "pagestore/file_name.h"

namespace pgdiode::vault {

SignedCopyWriter::SignedCopyWriter(Period period, std::vector<Pass> passes, SnapshotWriter::Options options)
    : period_(std::move(period)),
      passes_(std::move(passes)),
      options_{options.age, std::move(options.damaged), options.file_bytes, /*signed_copy=*/true},
      frames_(period_, options_.file_bytes, options_.signed_copy),
      writer_(std::in_place, period_, Snapshot(), first_start_, options_) {}

Result<> SignedCopyWriter::Add(const Frame& frame) {
  const FrameHeader& header = frame.header();
  const CopyBasis basis = pass_ == 0 ? CopyBasis{.pieces = true, .since = passes_[0].since}
                                     : CopyBasis{true, passes_[pass_ - 1].run, passes_[pass_ - 1].bytes};
  if (stored_ || header.place.segment.run != run() || header.start != position_ ||
      CopyBasis::Of(header) != basis || !frame.SignedBy(period_.store().keys.verifier)) {
    return Fail(
        fmt::format("the frame at byte {} of base copy {} is not the plant's", position_, FormatRun(run())));
  }
  if (pass_ == 0) first_start_ = header.mark;
  const Frame::Opened opened = TRY(frame.Open());
  blocks_[header.start] =
      TRY(frames_.Add(frame.bytes(), opened.content.size() / kPageBytes, Compression::kNone));
  position_ = std::min(header.end, passes_[pass_].bytes);
  parser_.Add(ByteView(opened.content).first(position_ - header.start));
  while (!listing_) {
    std::optional<CopyRecord> record = TRY(parser_.Next());
    if (!record) break;
    if (auto* piece = std::get_if<CopyPiece>(&*record)) {
      if (basis.since == 0) TRY(Put(*piece));
    } else {
      listing_ = std::get<CopyListing>(std::move(*record));
    }
  }
  blocks_.erase(blocks_.begin(), std::prev(blocks_.upper_bound(parser_.position())));

  if (pass_ + 1 < passes_.size()) {
    if (position_ < passes_[pass_].bytes) return {};
    TRY(frames_.FinishFile());
    writer_.emplace(period_, TRY(writer_->Interrupt()), first_start_, options_);
    ++pass_;
    position_ = 0;
    blocks_.clear();
    parser_ = {};
    listing_.reset();
  } else if (header.kind == FrameKind::kCopyEnd) {
    if (!listing_) return Fail(fmt::format("base copy {} ends before its listing", FormatRun(run())));
    TRY(Finish(header, opened.notes.consistent_at, *listing_));
  }
  return {};
}

Result<> SignedCopyWriter::Finish(const FrameHeader& last, Lsn consistent_at, const CopyListing& listing) {
  const bool patch = CopyBasis::Of(last).since != 0;
  TRY(frames_.FinishFile());
  stored_ = {{period_.number(), consistent_at, last.mark, true, patch},
             TRY(writer_->Finish(patch ? CopyListing() : listing, &frames_))};
  return {};
}

// Nothing for a page that straddles two data files.
std::optional<PageAddress> SignedCopyWriter::Locate(uint64_t position, size_t size,
                                                    PageAddress::Kind kind) const {
  const auto& [start, block] = *std::prev(blocks_.upper_bound(position));
  if (std::prev(blocks_.upper_bound(position + size - 1))->second.file != block.file) return std::nullopt;
  return PageAddress{block, static_cast<uint32_t>(position - start), kind};
}

// It does to the piece what a mirror does that writes it to its files.
Result<> SignedCopyWriter::Put(CopyPiece& piece) {
  const uint64_t carried_from = parser_.position() - piece.bytes.size();
  const PieceMap left_out = piece.left_out;
  Bytes whole = left_out.any() ? TRY(writer_->ReadParent(piece)) : Bytes();
  TRY(piece.Settle(whole, [&](ByteView page) { return PageLsn(page) < first_start_; }));
  if (left_out.any()) {
    piece.Retouch(whole);
    whole.resize(piece.size());
    TRY(piece.ForEachStretch([&](size_t at, ByteView bytes) -> Result<> {
      std::ranges::copy(bytes, &whole[at]);
      return {};
    }));
    piece.bytes = std::move(whole);
    piece.left_out.reset();
  }
  const bool unsummed = piece.unsummed && FileName::Of(piece.path).has_pages();
  const auto locate = [&](size_t offset, size_t size) -> std::optional<PageAddress> {
    const size_t page = offset / kPageBytes;
    if (left_out[page]) return std::nullopt;
    const size_t left_out_before = (left_out << (kPagesPerPiece - page)).count();
    return Locate(carried_from + offset - left_out_before * kPageBytes, size,
                  unsummed ? PageAddress::kInFrameUnsummed : PageAddress::kInFrame);
  };
  return writer_->Put(piece, {.bytes = piece.file_bytes}, locate);
}

Result<Frame> FirstCopyFrame(const Period& period, const SnapshotId& copy) {
  const SnapshotSummary summary = TRY(SnapshotSummary::Load(period, copy));
  if (summary.frames.empty()) return period.Damaged(SnapshotName(copy), "lists no frames");
  const SealedReader file = TRY(SealedReader::Open(period, DataName(summary.frames.front())));
  std::optional<Frame> frame = Frame::Parse(TRY(file.Read(kFirstBlock)).content);
  if (!frame) return file.Malformed();
  return std::move(*frame);
}

Result<> ForEachCopyFrame(const Period& period, const SnapshotId& copy,
                          const std::function<Result<>(const Frame&)>& visit) {
  const SnapshotSummary summary = TRY(SnapshotSummary::Load(period, copy));
  for (const DataId id : summary.frames) {
    const SealedReader file = TRY(SealedReader::Open(period, DataName(id)));
    TRY(file.ForEachBlock([&](const SealedReader::Block& block) -> Result<> {
      const std::optional<Frame> frame = Frame::Parse(block.content);
      return frame ? visit(*frame) : file.Malformed();
    }));
  }
  return {};
}

}  // namespace pgdiode::vault
