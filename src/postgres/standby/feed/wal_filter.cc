#include "postgres/standby/feed/wal_filter.h"

#include <algorithm>
#include <utility>

namespace pgdiode {
namespace {

constexpr size_t kLeastKeptBytes = 256 << 10;

Bytes Joined(const std::vector<MutableBytes>& parts) {
  Bytes whole;
  for (const MutableBytes part : parts) whole.insert(whole.end(), part.begin(), part.end());
  return whole;
}

}  // namespace

WalFilter::WalFilter(const WalLayout& layout, int major_version, Lsn scan_from, Lsn send_from)
    : layout_(layout),
      major_version_(major_version),
      scanner_(layout, scan_from),
      held_from_(scan_from),
      released_(send_from) {}

Result<std::vector<WalFilter::Piece>> WalFilter::Feed(ByteView next) {
  held_.insert(held_.end(), next.begin(), next.end());
  // What catching up took would otherwise stay for as long as the stream.
  if (held_.capacity() > std::max(kLeastKeptBytes, 8 * held_.size())) held_.shrink_to_fit();
  lock_seen_ = false;
  Result<> inspected;
  TRY(scanner_.Feed(next, [&](const WalRecord& record) {
    if (inspected && record.end > released_) inspected = Inspect(record);
    record_end_ = record.end;
    if (inspected && record.end > released_) MarkLandmark(record);
  }));
  TRY(inspected);

  // Replay has no use for half a record, and we may have to change its first bytes once we see its last.
  Lsn done = std::max(held_from_, scanner_.record_end());
  if (position() - done > kMaxHeldBytes) done = position() - position() % layout_.page_bytes;
  Release(done);
  held_.erase(held_.begin(), held_.begin() + static_cast<ptrdiff_t>(done - held_from_));
  held_from_ = done;
  return std::exchange(pieces_, {});
}

void WalFilter::MarkLandmark(const WalRecord& record) {
  const std::optional<Landmark::Kind> kind = LandmarkKind(record.rmid, record.info);
  if (!kind) return;
  landmark_ = {*kind, record.start, record.end};
  if (kind != Landmark::Kind::kFileCopy) landmark_->began = WhereItBegan(Joined(Parts(record)));
  Release(record.end);
}

Result<> WalFilter::Inspect(const WalRecord& record) {
  const bool tablespace = CreatesTablespace(record.rmid, record.info);
  const bool parameters = ChangesParameters(record.rmid, record.info);
  if ((parameters || TakesLocks(record.rmid, record.info)) && !std::exchange(lock_seen_, true)) {
    Release(record_end_);
    lock_after_ = record_end_;
  }
  const uint32_t locks = LockEntries(record.rmid, record.info, record.total_length);
  if (locks > 0 && commit_) Release(record_end_);  // A commit must not wait for what follows it.
  locks_ += locks;
  if (!tablespace && !parameters && !MayChangeCatalogs(record.rmid, record.info)) return {};
  const std::vector<MutableBytes> parts = Parts(record);
  Bytes whole = Joined(parts);

  if (tablespace) {
    if (!MakeTablespaceInPlace(whole)) {
      return Fail(fmt::format("the tablespace record at {} is malformed", FormatLsn(record.start)));
    }
    ByteReader changed(whole);
    for (const MutableBytes part : parts)
      std::copy_n(changed.Raw(part.size()).begin(), part.size(), part.begin());
  } else if (parameters) {
    if (dead_end_ || !LowersWalLevel(whole)) return {};
    Release(record_end_);
    dead_end_ = record_end_ != 0 ? record_end_ : record.start;
  } else if (auto change = ParseCommit(whole, major_version_)) {
    Release(record_end_);
    commit_ = {.after = record_end_, .end = record.end, .change = std::move(*change)};
  }
  return {};
}

// The record's bytes between page headers. None if its start is no longer held.
std::vector<MutableBytes> WalFilter::Parts(const WalRecord& record) {
  std::vector<MutableBytes> parts;
  if (record.start < held_from_) return parts;
  ForEachPart(layout_, record, [&](Lsn at, size_t size) {
    CHECK(at + size <= held_from_ + held_.size());
    parts.push_back(MutableBytes(held_).subspan(at - held_from_, size));
  });
  return parts;
}

void WalFilter::Release(Lsn end) {
  if (end <= released_ || dead_end_) return;
  const ByteView bytes = ByteView(held_).subspan(released_ - held_from_, end - released_);
  pieces_.push_back({.start = released_,
                     .bytes = {bytes.begin(), bytes.end()},
                     .record_end = record_end_,
                     .commit = std::exchange(commit_, {}),
                     .lock_after = std::exchange(lock_after_, {}),
                     .landmark = std::exchange(landmark_, {}),
                     .locks = std::exchange(locks_, 0)});
  released_ = end;
}

}  // namespace pgdiode
