#include "past/history/schedule.h"

namespace pgdiode::history {
namespace {

constexpr int kMarginDays = 2;  // From a closing until the plant may remove that day's first row.

Micros StartOfDay(Micros time, Micros day) { return std::max<Micros>(time, 0) / day * day; }

Tally Sum(const Census& census, int64_t first_part, int64_t end_part) {
  Tally all;
  for (auto part = census.lower_bound(first_part); part != census.lower_bound(end_part); ++part)
    all = {all.rows + part->second.rows, all.sum + part->second.sum};
  return all;
}

}  // namespace

Micros StartOfPart(int64_t part, Micros day) { return (part * day + kParts - 1) / kParts; }

Micros DueAt(const List& list) { return list.step() ? list.step()->drafted_until + list.day() : 0; }

std::optional<Visit> NextVisit(const List& list, const std::vector<VaultSpan>& spans, Micros now) {
  if (spans.empty()) return std::nullopt;
  if (!list.step()) {
    // The plant may have dropped days since a first step that was interrupted.
    const Moment begun = list.first_packing() ? list.first_packing()->first : Moment();
    for (const VaultSpan& span : spans) {
      if (span.period == begun.period && ToMicros(span.from) <= begun.time && begun.time <= ToMicros(span.to))
        return Visit{span.period, begun.time};
    }
    const Micros time = std::min(ToMicros(spans.back().to), now);
    return time >= ToMicros(spans.back().from) ? std::optional(Visit{spans.back().period, time})
                                               : std::nullopt;
  }
  const Moment& last = list.step()->moment;
  // A vault that was lost and begun again numbers its periods from the start.
  const bool same_vault = spans.back().period > last.period ||
                          (spans.back().period == last.period && spans.back().to_lsn >= last.lsn);
  const Micros due = DueAt(list);
  for (const VaultSpan& span : spans) {
    const auto progress = std::pair(span.period, span.to_lsn) <=> std::pair(last.period, last.lsn);
    const bool has_ended = std::is_eq(progress) && &span != &spans.back() && last.time >= ToMicros(span.to);
    if (same_vault && (std::is_lt(progress) || has_ended)) continue;
    // A plant's clock can leap, and nothing is closed until this machine's agrees.
    if (const Micros time = std::max(due, ToMicros(span.from)); time <= std::min(ToMicros(span.to), now))
      return Visit{span.period, time};
    if (&span != &spans.back() && (!same_vault || std::is_gt(progress)))
      return Visit{span.period, std::min(ToMicros(span.to), now), span.to_lsn};
  }
  return std::nullopt;
}

StepPlan::StepPlan(const Series& series, const List& list, const Moment& moment, bool breaks_off,
                   const std::optional<Days>& changed)
    : series_(series), list_(list), before_(list.step().value_or(Step())), step_(before_) {
  const Micros day = series.day;
  step_.moment = moment;
  if (!breaks_off) {
    step_.drafted_until = std::max(before_.drafted_until, StartOfDay(moment.time, day));
    const Micros closing = series.small()
                               ? step_.drafted_until
                               : StartOfDay(moment.time - series.plant_keeps, day) + (kMarginDays + 1) * day;
    step_.closed_until = std::max(before_.closed_until, closing);
  }
  std::set<std::pair<Micros, Micros>> wanted{{before_.closed_until, step_.closed_until}};
  if (!changed) wanted.emplace(0, StartOfDay(kYear2100, day) + day);
  for (const int64_t number : changed.value_or(Days())) wanted.emplace(number * day, (number + 1) * day);
  for (const auto& [from, slice] : list.slices()) {
    if (IsOwed(slice)) wanted.emplace(StartOfDay(from, day), StartOfDay(from, day) + day);
  }
  for (auto [from, to] : wanted) {
    if ((from = std::max(from, list.expired_until())) >= to) continue;
    if (ranges_.empty() || ranges_.back().second < from) ranges_.emplace_back(from, to);
    ranges_.back().second = std::max(ranges_.back().second, to);
  }
}

// It must be read even if the plant has not changed it.
bool StepPlan::IsOwed(const Slice& slice) const {
  return slice.seen.empty() || std::ranges::any_of(slice.files, [&](const RowFile& file) {
           // The plant's own rows need no decision on a rewrite.
           return file.role == RowFile::Role::kDamaged ||
                  (file.role == RowFile::Role::kRows && !slice.dropped &&
                   file.rewrites < list_.rewrites().size());
         });
}

std::vector<Reading> StepPlan::Readings(const Census& census, bool table_is_absent) const {
  const Micros day = series_.day;
  std::set<int64_t> days;
  for (const auto& part : census) days.insert(part.first / kParts);
  for (const auto& [from, to] : ranges_) {
    for (auto slice = list_.slices().lower_bound(from); slice != list_.slices().lower_bound(to); ++slice)
      days.insert(slice->first / day);
  }
  for (Micros from = before_.closed_until; list_.step() && from < step_.closed_until; from += day)
    days.insert(from / day);

  std::vector<Reading> readings;
  for (const int64_t number : days) {
    const auto listed = list_.slices().lower_bound(number * day);
    // A day that has yet to end will be like the last that has.
    const auto is_busy = [&](int64_t one) {
      return Sum(census, one * kParts, (one + 1) * kParts).rows > kBusyRows;
    };
    const bool in_parts = listed != list_.slices().lower_bound((number + 1) * day)
                              ? listed->second.to - listed->second.from < day
                              : is_busy(number) || is_busy(std::min(number, step_.drafted_until / day - 1));
    const int width = in_parts ? 1 : kParts;
    for (int64_t part = number * kParts; part < (number + 1) * kParts; part += width) {
      if (const auto reading = ReadingOf(StartOfPart(part, day), StartOfPart(part + width, day),
                                         Sum(census, part, part + width), table_is_absent))
        readings.push_back(*reading);
    }
  }
  return readings;
}

std::optional<Reading> StepPlan::ReadingOf(Micros from, Micros to, const Tally& tally,
                                           bool table_is_absent) const {
  const auto listed = list_.slices().find(from);
  const Slice* slice = listed == list_.slices().end() ? nullptr : &listed->second;
  const bool changed = slice ? slice->seen != tally.Text() || IsOwed(*slice) : tally.rows > 0;
  Reading reading{from, to, Reading::Purpose::kDraft, tally};
  if ((slice && slice->closed) || to <= before_.closed_until) {
    reading.purpose = Reading::Purpose::kRevise;
  }
  // A table that is absent may be back by the next step.
  if (reading.purpose == Reading::Purpose::kRevise || to > step_.closed_until)
    return changed && !table_is_absent ? std::optional(reading) : std::nullopt;
  reading.purpose = Reading::Purpose::kClose;
  reading.unseen =
      list_.step() && to > before_.drafted_until && from < step_.moment.time - series_.plant_keeps;
  return slice || changed || reading.unseen || table_is_absent ? std::optional(reading) : std::nullopt;
}

}  // namespace pgdiode::history
