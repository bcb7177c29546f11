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

Verdict Disputes::Hear(const Piece& piece, const Evidence& ours, Witnesses heard, const Standing& standing,
                       Instant now) {
  Dispute& dispute = disputes_[piece];
  if (heard.plant) dispute.witnesses.plant = std::move(heard.plant);
  // A retraction holds no pages.
  for (auto& [index, evidence] : heard.siblings) dispute.witnesses.siblings[index] = std::move(evidence);
  Verdict verdict = dispute.verdict = Weigh(ours, dispute.witnesses, standing);
  dispute.due =
      now + (verdict.in_doubt.empty() && verdict.ours_wrong.empty() ? kAgainOfPlant : kAgainInDoubt);
  if (verdict.empty() || disputes_.size() > kMaxPieces) disputes_.erase(piece);
  return verdict;
}

std::string Disputes::InDoubt() const {
  return Name([](const Verdict& verdict) { return verdict.in_doubt + verdict.ours_wrong; });
}

std::string Disputes::WrongOnPlant() const { return Name(&Verdict::plant_wrong); }

std::string Disputes::Name(const std::function<Intervals(const Verdict&)>& pages_of) const {
  std::vector<std::string> names;
  for (auto next = disputes_.begin(); next != disputes_.end() && names.size() < kMaxNamed; ++next) {
    if (const Intervals pages = pages_of(next->second.verdict); !pages.empty())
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
