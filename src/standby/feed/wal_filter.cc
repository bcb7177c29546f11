#include "standby/feed/wal_filter.h"

#include <algorithm>
#include <utility>

namespace pgdiode {
namespace {

constexpr size_t kLeastKeptBytes = 256 << 10;

}  // namespace

WalFilter::WalFilter(const WalLayout& layout, int major_version, Lsn scan_from, Lsn send_from,
                     RebuildFinder* rebuilds)
    : layout_(layout),
      major_version_(major_version),
      rebuilds_(rebuilds),
      definitions_(major_version),
      scanner_(layout, scan_from),
      held_from_(scan_from),
      released_(send_from) {
  scanner_.Gather(kMaxHeldBytes);
}

Result<std::vector<WalFilter::Piece>> WalFilter::Feed(ByteView next, const Observer& observe) {
  held_.erase(held_.begin(), held_.begin() + static_cast<ptrdiff_t>(spent_));
  held_from_ += std::exchange(spent_, 0);
  if (!held_.empty()) ByteWriter(held_).Raw(next);
  // What catching up took would otherwise stay for as long as the stream.
  if (held_.capacity() > std::max(kLeastKeptBytes, 8 * held_.size())) held_.shrink_to_fit();
  at_hand_ = held_.empty() ? next : held_;
  Result<> inspected;
  TRY(scanner_.Feed(next, [&](const WalRecord& record) {
    if (observe) observe(record, scanner_.bytes());
    definitions_.Note(record);
    const bool matters = MayMatter(record.rmid) && inspected && record.end > released_;
    if (matters)
      inspected = Inspect(record);
    else if (rebuilds_ && rebuilds_->Heeds(record.rmid, record.info) && record.end > released_)
      MarkRebuild(record);
    record_end_ = record.end;
    if (matters && inspected) MarkLandmark(record);
  }));
  TRY(inspected);

  // Replay has no use for half a record, and we may have to change its first bytes once we see its last.
  Lsn done = std::max(held_from_, scanner_.record_end());
  if (position() - done > kMaxHeldBytes) done = position() - position() % layout_.page_bytes;
  Release(done);
  if (held_.empty()) {
    ByteWriter(held_).Raw(next.subspan(done - held_from_));
    held_from_ = done;
  } else {
    spent_ = done - held_from_;
  }
  return std::exchange(pieces_, {});
}

void WalFilter::MarkLandmark(const WalRecord& record) {
  const std::optional<Landmark::Kind> kind = LandmarkKind(record.rmid, record.info);
  if (!kind) return;
  landmark_ = {*kind, record.start, record.end};
  if (kind != Landmark::Kind::kFileCopy) landmark_->began = WhereItBegan(scanner_.bytes());
  Release(record.end);
}

void WalFilter::MarkRebuild(const WalRecord& record) {
  std::optional<Rebuild> rebuild = rebuilds_->Note(record, scanner_.bytes(), record_end_);
  if (!rebuild) return;
  Release(record_end_);
  rebuild_ = std::move(rebuild);
}

Result<> WalFilter::Inspect(const WalRecord& record) {
  if (CreatesTablespace(record.rmid, record.info)) return MoveTablespace(record);
  const bool parameters = ChangesParameters(record.rmid, record.info);
  bool moves = false;
  if (record.rmid == pg::kRmDbaseId) {
    moves = std::exchange(moving_, CopiesFiles(record.rmid, record.info) && MovesDatabase(scanner_.bytes()));
    moves |= moving_;
  } else if (BeginsRun(record.rmid, record.info)) {
    moves = std::exchange(moving_, false);  // See pgext/outlived_sessions.cc.
  }
  if (const bool locks = TakesLocks(record.rmid, record.info); locks || parameters || moves) {
    Release(record_end_);
    lock_ = {record_end_, locks ? ParseLocks(scanner_.bytes()) : LockedRelations()};
  }
  if (rebuilds_) MarkRebuild(record);
  const uint32_t locks = LockEntries(record.rmid, record.info, record.total_length);
  if (locks > 0 && commit_) Release(record_end_);  // A commit must not wait for what follows it.
  locks_ += locks;
  if (!parameters && !MayChangeCatalogs(record.rmid, record.info)) return {};
  const ByteView whole = scanner_.bytes();
  if (parameters) {
    if (dead_end_ || !LowersWalLevel(whole)) return {};
    Release(record_end_);
    dead_end_ = record_end_ != 0 ? record_end_ : record.start;
  } else if (auto change = ParseCommit(whole, major_version_)) {
    Release(record_end_);
    const DefinitionChanges::Verdict verdict = definitions_.Judge(record, whole);
    change->like_vacuum = verdict.like_vacuum;
    // A group decides which policies apply. A new reader comes with its memberships, and need not wait.
    const bool regroups = !change->memberships.empty() && change->roles.empty();
    commit_ = {.after = record_end_,
               .end = record.end,
               .change = std::move(*change),
               .definitions = verdict.definitions || regroups};
  }
  return {};
}

Result<> WalFilter::MoveTablespace(const WalRecord& record) {
  Bytes whole(scanner_.bytes().begin(), scanner_.bytes().end());
  if (record.start < held_from_ || !MakeTablespaceInPlace(whole))
    return Fail(fmt::format("the tablespace record at {} is malformed", FormatLsn(record.start)));
  if (held_.empty()) ByteWriter(held_).Raw(at_hand_);
  at_hand_ = held_;
  ByteReader changed(whole);
  ForEachPart(layout_, record, [&](Lsn at, size_t size) {
    CHECK(at + size <= held_from_ + held_.size());
    std::ranges::copy(changed.Raw(size), &held_[at - held_from_]);
  });
  return {};
}

void WalFilter::Release(Lsn end) {
  if (end <= released_ || dead_end_) return;
  pieces_.push_back({.start = released_,
                     .bytes = at_hand_.subspan(released_ - held_from_, end - released_),
                     .record_end = record_end_,
                     .commit = std::exchange(commit_, {}),
                     .lock = std::exchange(lock_, {}),
                     .rebuild = std::exchange(rebuild_, {}),
                     .landmark = std::exchange(landmark_, {}),
                     .locks = std::exchange(locks_, 0)});
  released_ = end;
}

}  // namespace pgdiode
