#include "receiver/express_store.h"

#include "link/wire/express_report.h"

namespace pgdiode {
namespace {

constexpr size_t kMostReports = 4096;
constexpr size_t kReplyBytes = 4 << 20;

}  // namespace

ExpressStore::Report& ExpressStore::Find(const SegmentId& name, Instant now) {
  const auto found = std::find_if(reports_.rbegin(), reports_.rend(),
                                  [&](const Report& report) { return report.range.segment == name; });
  return found != reports_.rend() ? *found : reports_.emplace_back(Report{{name}, now});
}

void ExpressStore::Trim(Instant now) {
  while (!reports_.empty() &&
         (bytes_ > kMostBytes || reports_.size() > kMostReports || now > reports_.front().began + kLife)) {
    const Report& oldest = reports_.front();
    bytes_ -= oldest.whole.size() + oldest.symbols.size() * oldest.range.symbol_size;
    reports_.pop_front();
  }
}

bool ExpressStore::Add(const Packet& symbol, Instant now) {
  Trim(now);
  Report& report = Find(symbol.range.segment, now);
  if (report.cursor != 0) return true;
  if (report.symbols.empty()) report.range = symbol.range;
  if (report.range != symbol.range) return false;
  report.began = now;  // A large report is slow to cross a thin link.
  if (report.symbols.try_emplace(symbol.id, symbol.payload.begin(), symbol.payload.end()).second)
    bytes_ += symbol.range.symbol_size;
  if (report.symbols.size() < report.range.count) return true;
  Bytes whole;
  for (const auto& [id, payload] : std::exchange(report.symbols, {})) ByteWriter(whole).Raw(payload);
  bytes_ -= report.range.bytes();
  return Add(std::move(whole), now);
}

bool ExpressStore::Add(Bytes signed_report, Instant now) {
  const std::optional<ExpressReport> parsed = ExpressReport::Parse(signed_report, verifier_);
  if (!parsed) return false;
  Trim(now);
  Report& report = Find(parsed->name, now);
  if (report.cursor != 0) return true;
  bytes_ += signed_report.size();
  report.whole = std::move(signed_report);
  report.cursor = ++cursor_;
  return true;
}

ExpressReply ExpressStore::Answer(const ExpressRequest& request) const {
  ExpressReply reply{.cursor =
                         request.after <= cursor_ ? std::max(request.after, first_cursor_) : first_cursor_};
  std::map<uint64_t, const Bytes*> later;
  for (const Report& report : reports_) {
    if (report.cursor > reply.cursor) later[report.cursor] = &report.whole;
  }
  size_t bytes = 0;
  for (const auto& [cursor, whole] : later) {
    if ((bytes += whole->size()) > kReplyBytes && !reply.reports.empty()) break;
    reply.reports.push_back(*whole);
    reply.cursor = cursor;
  }
  return reply;
}

}  // namespace pgdiode
