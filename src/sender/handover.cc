#include "sender/handover.h"

#include <boost/algorithm/hex.hpp>

namespace pgdiode {
namespace {

constexpr std::string_view kMark = "# pgdiode handover 1: ";

}  // namespace

std::string Handover::Comment() const {
  Bytes bytes;
  ByteWriter out(bytes);
  out.U64(log.system_id);
  log.furthest.Write(out);
  out.U64(log.furthest_run);
  out.U64(log.proof_from);
  out.U64(copy);
  out.Time(copy_time);
  out.U64(copy_start);
  out.U64(copy_bytes);
  log.furthest.anchor.Write(out);
  return std::string(kMark) + boost::algorithm::hex(std::string(AsText(bytes))) + "\n";
}

std::optional<Handover> Handover::In(std::string_view history) {
  const size_t mark = history.rfind(kMark);
  if (mark == std::string_view::npos || !history.ends_with('\n')) return std::nullopt;
  Bytes bytes;
  try {
    boost::algorithm::unhex(history.begin() + mark + kMark.size(), history.end() - 1,
                            std::back_inserter(bytes));
  } catch (const boost::algorithm::hex_decode_error&) {
    return std::nullopt;
  }
  ByteReader in(bytes);
  Handover handover{
      {in.U64(), 0, LogPoint::Read(in), in.U64(), in.U64()}, in.U64(), in.Time(), in.U64(), in.U64()};
  handover.log.sent = handover.log.furthest.lsn;
  handover.log.furthest.anchor = Anchor::Read(in);
  return in.ok() ? std::optional(handover) : std::nullopt;
}

void Handover::ApplyTo(Ledger& ledger) const {
  ledger.log = log;
  ledger.copy_owed = false;
  ledger.last_copy = copy;
  ledger.last_copy_clock = ledger.clock;
  ledger.last_copy_time = copy_time;
  ledger.copies = {.whole_start = copy_start, .whole_bytes = copy_bytes};
}

}  // namespace pgdiode
