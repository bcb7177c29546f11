#include "mirror/proof/disputes.h"

#include <fmt/ranges.h>

namespace pgdiode {
namespace {

constexpr Duration kAgainInDoubt = 2s;  // A sibling may have come back.
constexpr Duration kAgainOfPlant = 1min;
constexpr size_t kMaxNamed = 5;

// Whether the WAL has given the page whole between two of our readings, which both have it.
bool WasReplaced(const PieceReading& earlier, const PieceReading& later, size_t index) {
  const PageReading& before = *earlier.pages[index];
  const PageReading& now = *later.pages[index];
  const auto crosses = [&](Lsn redo) {
    return before.lsn <= redo && redo < now.lsn && redo >= later.images_from;
  };
  // The only change since the later redo point may be one that made it all-visible, which needs no image.
  return crosses(earlier.complete_to) || (!now.all_visible && crosses(later.complete_to));
}

// Of `pages`, those of which the plant has spoken as we hold them, if it is a witness, or else every sibling.
Intervals Heard(Intervals pages, const Evidence& ours, const Witnesses& witnesses) {
  const auto of = [&](const Evidence& witness) {
    const Comparison found = Compare(ours, witness);
    return found.same + found.different;
  };
  if (witnesses.plant) return pages & of(*witnesses.plant);
  for (const auto& [index, sibling] : witnesses.siblings) {
    if (!sibling.retracted) pages &= of(sibling);
  }
  return pages;
}

// Counts them from the start of the file, and not of the piece.
Intervals InFile(const Piece& piece, const Intervals& pages) {
  Intervals moved;
  for (const Interval& range : pages)
    moved.add(Interval(piece.first_page + range.lower(), piece.first_page + range.upper()));
  return moved;
}

}  // namespace

bool MayBeCopies(const Path& one, const Path& other) {
  return one != other && one.filename() == other.filename();
}

void Disputes::Open(const Piece& piece) {
  if (disputes_.size() < kMaxPieces) disputes_.try_emplace(piece);
}

void Disputes::Inherit(const std::string& path, const Intervals& pages) {
  if (pages.empty()) return;
  std::map<Piece, Dispute> copies;
  for (const auto& [piece, dispute] : disputes_) {
    if (MayBeCopies(piece.path, path) && boost::icl::intersects(pages, InFile(piece, dispute.doubted())))
      copies.emplace(Piece{path, piece.first_page}, dispute);
  }
  for (auto& [piece, dispute] : copies) disputes_[piece] = std::move(dispute);
}

void Disputes::Adopt(const std::string& path, const Intervals& pages) {
  for (const Interval& range : pages& Interval(0, kPagesPerSegment)) {
    for (uint32_t page = range.lower(); page < range.upper(); ++page) {
      const uint32_t index = page % kPagesPerPiece;
      Dispute& dispute = disputes_[Piece{path, page - index}];
      dispute.verdict.in_doubt.add(Interval(index, index + 1));
      if (!dispute.witnesses.plant) dispute.witnesses.plant.emplace();  // It has yet to speak of any page.
    }
  }
}

std::optional<Disputes::Hearing> Disputes::Due(Instant now) const {
  const auto first =
      std::ranges::min_element(disputes_, {}, [](const auto& entry) { return entry.second.due; });
  if (first == disputes_.end() || first->second.due > now) return std::nullopt;
  return Hearing{first->first, first->second.verdict.empty()};
}

// Replay has built on these since a witness contradicted them, so they are no better than they were.
Intervals Disputes::Dispute::BuiltUpon(const PieceReading& now) const {
  Intervals contradicted = witnesses.plant ? Compare(ours, *witnesses.plant).different : Intervals();
  for (const auto& [index, sibling] : witnesses.siblings) contradicted += Compare(ours, sibling).different;
  const Intervals in_doubt = doubted();
  Intervals found;
  for (size_t index = 0; index < std::min(now.pages.size(), ours.reading.pages.size()); ++index) {
    const std::optional<PageReading>& before = ours.reading.pages[index];
    if (!Holds(in_doubt, index) || !before || !now.pages[index]) continue;
    const bool changed = now.pages[index]->lsn != before->lsn;
    if (changed ? !WasReplaced(ours.reading, now, index) : !Holds(contradicted, index))
      found.add(Interval(index, index + 1));
  }
  return found;
}

Verdict Disputes::Hear(const Piece& piece, Evidence ours, Witnesses heard, const Standing& standing,
                       Instant now) {
  const bool has_room = Has(piece) || disputes_.size() < kMaxPieces;
  Dispute& dispute = disputes_[piece];
  if (dispute.ours.reading.pages.empty()) dispute.ours = ours;  // One that was adopted has no reading yet.
  // A vacuum moves a page's LSN past what its witnesses spoke of, and mends nothing.
  for (size_t index = 0; index < std::min(ours.reading.pages.size(), dispute.ours.reading.pages.size());
       ++index) {
    std::optional<PageReading>& page = ours.reading.pages[index];
    const std::optional<PageReading>& before = dispute.ours.reading.pages[index];
    if (page && before && page->all_visible && page->digest == before->digest &&
        Holds(dispute.doubted(), index))
      page->lsn = before->lsn;
  }
  const Intervals built_upon = dispute.BuiltUpon(ours.reading);
  // A witness that has gone on to a later page says nothing of the one that we still have. Nor may a patch.
  const auto replaces = [&](const Evidence& now, const Evidence& said) {
    const Comparison found = Compare(ours, now);
    return (Compare(ours, said).different - found.same - found.different).empty();
  };
  std::optional<Evidence>& plant = dispute.witnesses.plant;
  if (heard.plant && (!plant || replaces(*heard.plant, *plant))) plant = std::move(heard.plant);
  // A retraction holds no pages.
  for (auto& [index, evidence] : heard.siblings) {
    Evidence& said = dispute.witnesses.siblings[index];
    if (evidence.retracted || replaces(evidence, said)) said = std::move(evidence);
  }
  Verdict verdict = Weigh(ours, dispute.witnesses, standing);
  verdict.in_doubt += built_upon - Heard(built_upon, ours, dispute.witnesses) - verdict.ours_wrong;
  dispute.verdict = verdict;
  dispute.ours = std::move(ours);
  dispute.due =
      now + (verdict.in_doubt.empty() && verdict.ours_wrong.empty() ? kAgainOfPlant : kAgainInDoubt);
  // The plant cannot be asked again, and a sibling that it has outvoted may speak again before it yields.
  const auto differs = [&](const auto& said) {
    return !Compare(dispute.ours, said.second).different.empty();
  };
  const bool needs_plant =
      dispute.witnesses.plant && std::ranges::any_of(dispute.witnesses.siblings, differs);
  if ((verdict.empty() && !needs_plant) || !has_room) disputes_.erase(piece);
  return verdict;
}

std::string Disputes::InDoubt() const { return Name(&Dispute::doubted); }

std::string Disputes::WrongOnPlant() const {
  return Name([](const Dispute& dispute) { return dispute.verdict.plant_wrong; });
}

WithheldPages Disputes::Doubted() const {
  WithheldPages pages;
  for (const auto& [piece, dispute] : disputes_) {
    if (!dispute.doubted().empty()) pages[piece.path] += InFile(piece, dispute.doubted());
  }
  return pages;
}

Bytes Disputes::Encode() const {
  Bytes bytes;
  ByteWriter out(bytes);
  for (const auto& [piece, dispute] : disputes_) {
    if (dispute.doubted().empty()) continue;
    out.Text(piece.path);
    out.U32(piece.first_page);
    WriteIntervals(out, dispute.doubted());
    out.Sized(dispute.ours.Encode());
    const std::optional<Evidence>& plant = dispute.witnesses.plant;
    out.Sized(plant ? plant->Encode() : Bytes());
    out.U64(plant ? plant->reading.torn_until : 0);
    out.U32(dispute.witnesses.siblings.size());
    for (const auto& [index, evidence] : dispute.witnesses.siblings) {
      out.U32(index);
      out.Sized(evidence.Encode());
    }
  }
  return bytes;
}

Disputes Disputes::Parse(ByteView bytes) {
  Disputes parsed;
  for (ByteReader in(bytes); in.ok() && !in.rest().empty();) {
    Dispute& dispute = parsed.disputes_[Piece{in.Text(), in.U32()}];
    dispute.verdict.in_doubt = ReadIntervals(in);
    dispute.ours = Evidence::Parse(in.Sized()).value_or(Evidence{});
    std::optional<Evidence>& plant = dispute.witnesses.plant = Evidence::Parse(in.Sized());
    if (const Lsn torn_until = in.U64(); plant) plant->reading.torn_until = torn_until;
    for (uint32_t left = in.U32(); left > 0 && in.ok(); --left) {
      const uint32_t index = in.U32();
      if (const auto evidence = Evidence::Parse(in.Sized())) dispute.witnesses.siblings[index] = *evidence;
    }
  }
  return parsed;
}

std::string Disputes::Name(const std::function<Intervals(const Dispute&)>& pages_of) const {
  std::vector<std::string> names;
  for (auto next = disputes_.begin(); next != disputes_.end() && names.size() < kMaxNamed; ++next) {
    if (const Intervals pages = pages_of(next->second); !pages.empty())
      names.push_back(FormatPages(next->first, pages));
  }
  return fmt::format("{}", fmt::join(names, "; "));
}

std::string FormatPages(const Piece& piece, const Intervals& pages) {
  std::vector<std::string> ranges;
  for (const Interval& range : pages) {
    const uint64_t first = piece.first_page + range.lower();
    const uint64_t last = piece.first_page + range.upper() - 1;
    ranges.push_back(first == last ? std::to_string(first) : fmt::format("{}-{}", first, last));
  }
  return fmt::format("{} {} of {}", boost::icl::length(pages) == 1 ? "page" : "pages",
                     fmt::join(ranges, ", "), piece.path);
}

}  // namespace pgdiode
