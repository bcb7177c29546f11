#include "past/history/outline.h"

namespace pgdiode::history {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Outline, began, first_cut, rows)

Outline Outline::Of(const List& list) {
  const Step first = list.first_step().value_or(Step());
  Outline outline{first.moment.time, first.closed_until};
  for (const auto& [from, slice] : list.slices()) {
    if (slice.closed) outline.rows[from - from % list.day() + list.day()] += slice.Rows(RowFile::Role::kRows);
  }
  return outline;
}

Micros Outline::LacksUntil(const Outline& other) const {
  Micros until = 0;
  if (other.began >= began) return until;
  for (const auto& [end, count] : other.rows) {
    const auto own = rows.find(end);
    if (end <= first_cut && count > (own == rows.end() ? 0 : own->second)) until = end;
  }
  return until;
}

Bytes EncodeOutlines(const Outlines& outlines) { return nlohmann::json::to_cbor(outlines); }

Result<Outlines> ParseOutlines(ByteView bytes) {
  try {
    return nlohmann::json::from_cbor(bytes).get<Outlines>();
  } catch (const nlohmann::json::exception&) {
    return Fail("a sibling's outline of its history is malformed");
  }
}

}  // namespace pgdiode::history
