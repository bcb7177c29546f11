#include "mirror/disputes.h"

#include <fmt/ranges.h>

namespace pgdiode {
namespace {

constexpr Duration kAgainInDoubt = 2s;  // A sibling may have come back.
constexpr Duration kAgainOfPlant = 1min;
constexpr size_t kMaxNamed = 5;

}  // namespace

void Disputes::Open(const Piece& piece) {
  if (disputes_.size() < kMaxPieces) disputes_.try_emplace(piece);
}

std::optional<Disputes::Hearing> Disputes::Due(Instant now) const {
  const auto first =
      std::ranges::min_element(disputes_, {}, [](const auto& entry) { return entry.second.due; });
  if (first == disputes_.end() || first->second.due > now) return std::nullopt;
  return Hearing{first->first, first->second.verdict.empty()};
}

Verdict Disputes::Hear(const Piece& piece, Evidence ours, Witnesses heard, const Standing& standing,
                       Instant now) {
  Dispute& dispute = disputes_[piece];
  // A vacuum moves a page's LSN past what its witnesses spoke of, and mends nothing.
  for (size_t index = 0; index < std::min(ours.reading.pages.size(), dispute.ours.reading.pages.size());
       ++index) {
    std::optional<PageReading>& page = ours.reading.pages[index];
    const std::optional<PageReading>& before = dispute.ours.reading.pages[index];
    if (page && before && page->all_visible && page->digest == before->digest &&
        Holds(dispute.doubted(), index))
      page->lsn = before->lsn;
  }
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
  Verdict verdict = dispute.verdict = Weigh(ours, dispute.witnesses, standing);
  dispute.ours = std::move(ours);
  dispute.due =
      now + (verdict.in_doubt.empty() && verdict.ours_wrong.empty() ? kAgainOfPlant : kAgainInDoubt);
  // The plant cannot be asked again, and a sibling that it has outvoted may speak again before it yields.
  const auto differs = [&](const auto& said) {
    return !Compare(dispute.ours, said.second).different.empty();
  };
  const bool needs_plant =
      dispute.witnesses.plant && std::ranges::any_of(dispute.witnesses.siblings, differs);
  if ((verdict.empty() && !needs_plant) || disputes_.size() > kMaxPieces) disputes_.erase(piece);
  return verdict;
}

std::string Disputes::InDoubt() const { return Name(&Dispute::doubted); }

std::string Disputes::WrongOnPlant() const {
  return Name([](const Dispute& dispute) { return dispute.verdict.plant_wrong; });
}

WithheldPages Disputes::Doubted() const {
  WithheldPages pages;
  for (const auto& [piece, dispute] : disputes_) {
    for (const Interval& range : dispute.doubted())
      pages[piece.path].add(Interval(piece.first_page + range.lower(), piece.first_page + range.upper()));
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
