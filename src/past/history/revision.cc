#include "past/history/revision.h"

namespace pgdiode::history {
namespace {

using Role = RowFile::Role;

void Add(Slice& slice, RowFile file, Role role) {
  file.role = role;
  if (file.rows > 0 && std::ranges::count(slice.files, file) == 0) slice.files.push_back(std::move(file));
}

// Empty for an ordinary correction.
Result<std::string> WhyDisputed(const Slice& before, const RowFile& draft, const RowFiles::Rest& vanished,
                                const Circumstances& circumstances) {
  const uint64_t rows = vanished.file.rows;
  if (rows == 0) return "";
  const std::string fact = fmt::format("{} of its {} rows have vanished from the plant", rows, draft.rows);
  if (circumstances.moment.period != before.moment.period) return fact + ", across a gap or a fork";
  if (rows == draft.rows || rows > HistoryIndex::MostCorrected(draft.rows) ||
      (vanished.comes_first && !TRY(circumstances.has_older_rows())))
    return fact + ", as by an early retention";
  return "";
}

Result<Slice> AddLateRows(Slice slice, const RowFile& read, const RowFiles& files,
                          const std::stop_token& stop) {
  RowFile late = read;
  const auto discard = [&](const RowFile& file) {
    const bool listed = std::ranges::count(slice.files, file.sha256, &RowFile::sha256) > 0;
    return listed || file.rows == 0 ? Result<>() : files.Remove(file.sha256);
  };
  for (const RowFile& file : slice.files) {
    if (file.role == Role::kReplaced || late.rows == 0) continue;
    // After a change of a key's type, only their number can show that rows have come.
    const bool comparable = TRY(files.AreComparable(late, file));
    if (!comparable && late.rows > slice.VisibleRows()) continue;
    const RowFile rest = comparable ? TRY(files.Subtract(late, file, stop)).file : RowFile();
    if (rest.sha256 != late.sha256) TRY(discard(late));
    late = rest;
  }
  Add(slice, late, Role::kLate);
  return slice;
}

}  // namespace

Result<Slice> Revise(const Slice& before, const Reading& reading, const RowFile& read,
                     const Circumstances& circumstances, const RowFiles& files, const std::stop_token& stop) {
  Slice slice = before;
  slice.seen = reading.tally.Text();
  slice.closed = reading.purpose != Reading::Purpose::kDraft;
  if (reading.purpose == Reading::Purpose::kLateRows) {
    if (slice.files.empty()) slice.moment = circumstances.moment;
    return AddLateRows(std::move(slice), read, files, stop);
  }
  slice.moment = circumstances.moment;
  slice.files.clear();
  Add(slice, read, Role::kRows);
  for (const RowFile& file : before.files) {
    if (!file.visible()) {
      Add(slice, file, file.role);
      continue;
    }
    // After a change of a key's type, only their number can show that rows have vanished.
    if (file.role == Role::kRows && read.rows >= file.rows && !TRY(files.AreComparable(file, read))) {
      Add(slice, file, Role::kReplaced);
      continue;
    }
    // What has come back must not count twice.
    const RowFiles::Rest rest = TRY(files.Subtract(file, read, stop));
    const std::string dispute =
        file.role == Role::kRows ? TRY(WhyDisputed(before, file, rest, circumstances)) : "";
    if (!dispute.empty()) slice.dispute = dispute;
    Add(slice, rest.file,
        file.role != Role::kRows ? file.role
        : dispute.empty()        ? Role::kReplaced
                                 : Role::kVanished);
    // After a fork, the rows that are left may have had other values.
    if ((file.role != Role::kRows || !dispute.empty()) && rest.file.sha256 != file.sha256)
      Add(slice, file, Role::kReplaced);
  }
  if (slice.dispute.empty() && reading.unseen)
    slice.dispute = "the vault has no moment at which the plant certainly had all its rows";
  if (slice.dispute.empty() && slice.closed && circumstances.table_is_absent)
    slice.dispute = "the plant had no such table when it was closed";
  return slice;
}

Slice Settle(Slice slice, bool keep) {
  slice.dispute.clear();
  for (RowFile& file : slice.files) {
    if (file.role == Role::kVanished || file.role == Role::kLate)
      file.role = keep ? Role::kAdded : Role::kLeftOut;
  }
  return slice;
}

}  // namespace pgdiode::history
