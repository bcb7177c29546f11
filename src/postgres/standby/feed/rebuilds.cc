#include "postgres/standby/feed/rebuilds.h"

#include <algorithm>
#include <bit>
#include <vector>

#include "postgres/wal/native.h"

namespace pgdiode {
namespace {

constexpr size_t kMostRemembered = 10'000;  // Far more than one stream reads ahead of what it has sent.

// Sessions read the other catalogs with a new snapshot each time.
bool HoldsUsersRows(uint32_t relation) {
  constexpr uint32_t kLargeObjects = 2613;
  constexpr uint32_t kTheirIndex = 2683;
  return relation >= kFirstUserOid || relation == kLargeObjects || relation == kTheirIndex;
}

}  // namespace

// What a commit has sessions forget. From storage/sinval.h and utils/syscache.h.
class RebuildFinder::Invalidations {
 public:
  Invalidations(ByteView messages, int major_version) : indexes_cache_(major_version >= 18 ? 34 : 32) {
    for (size_t at = 0; at < messages.size(); at += kInvalidationBytes) {
      const auto key = LoadNative<uint32_t>(messages, at + 8);
      if (messages[at] == kRelationMessage) relations_.push_back(key);
      if (messages[at] < kFirstNonCache) ++rows_[{key, messages[at]}];
    }
    // Version 14 lists the last command's first.
    for (size_t at = 0; at + 1 < relations_.size(); ++at) {
      if (major_version < 15 || !next_.contains(relations_[at])) next_[relations_[at]] = relations_[at + 1];
    }
  }

  const std::vector<uint32_t>& relations() const { return relations_; }
  bool ChangesIndex(uint32_t oid) const { return rows_.contains({HashOid(oid), indexes_cache_}); }
  bool ChangesRowOf(uint32_t oid) const {
    const auto row = rows_.lower_bound({HashOid(oid), 0});
    return row != rows_.end() && row->first.first == HashOid(oid);
  }
  // A system column's row is written only as its table comes and goes. The table that a rewrite fills does
  // both.
  bool CreatesTableToStay(uint32_t oid) const {
    constexpr uint8_t kColumnsCache = 7;
    const auto row = rows_.find({HashOid(oid) ^ std::rotl(HashOid(UINT32_MAX), 8), kColumnsCache});
    return row != rows_.end() && row->second == 1;
  }
  // The command that creates an index names it, and then its table.
  uint32_t TableOfNewIndex(uint32_t oid) const { return next_.contains(oid) ? next_.at(oid) : 0; }

 private:
  const uint8_t indexes_cache_;
  std::vector<uint32_t> relations_;
  std::map<uint32_t, uint32_t> next_;
  std::map<std::pair<uint32_t, uint8_t>, int> rows_;  // Counted by their key's hash, and their cache.
};

std::optional<Rebuild> RebuildFinder::Note(const WalRecord& record, ByteView bytes, Lsn after) {
  if (record.end <= seen_)
    return found_.contains(record.end) ? std::optional(found_.at(record.end)) : std::nullopt;
  seen_ = record.end;
  if (TakesLocks(record.rmid, record.info)) {
    for (const PlantLock& lock : ListLocks(bytes)) {
      Deeds& deeds = open_[lock.xid];
      deeds.locks.insert(lock.relation);
      if (open_.contains(0)) deeds.files.insert(open_.at(0).files.extract(lock.relation));
    }
  } else if (const auto file = CreatedFile(record.rmid, record.info, bytes)) {
    auto& files = open_[record.xid].files;
    if (record.xid == 0 && files.size() > kMostRemembered) files.erase(files.begin());
    files[file->number] = {file->database, record.end};
  } else if (const auto number = WrittenSequence(record.rmid, bytes); number && open_.contains(record.xid)) {
    auto& files = open_.at(record.xid).files;
    if (files.contains(*number)) files.at(*number).sequence = true;
  }
  const RecordHeader header{.info = record.info, .rmid = record.rmid};
  if (!header.EndsTransaction()) return std::nullopt;

  const std::optional<TransactionEnd> end = ParseTransactionEnd(record.info, bytes, major_version_);
  const Deeds deeds =
      Conclude(end && end->prepared != 0 ? end->prepared : record.xid, end.value_or(TransactionEnd{}));
  if (!header.Commits()) return std::nullopt;
  std::optional<Rebuild> rebuild;
  if (end && !end->invalidations.empty()) rebuild = Judge(deeds, *end, after, record.end);
  // It was too long to read, so any file of any subtransaction may be its own.
  if (!end && (!deeds.files.empty() ||
               std::ranges::any_of(open_, [](const auto& open) { return !open.second.files.empty(); })))
    rebuild = {.after = after, .end = record.end, .safe_from = after, .database = kAnyDatabase};
  if (rebuild) found_[record.end] = *rebuild;
  if (found_.size() > kMostRemembered) found_.erase(found_.begin());
  return rebuild;
}

RebuildFinder::Deeds RebuildFinder::Conclude(uint32_t xid, const TransactionEnd& end) {
  Deeds all;
  const auto take = [&](uint32_t part) {
    if (auto open = open_.extract(part)) {
      all.locks.merge(open.mapped().locks);
      all.files.merge(open.mapped().files);
    }
  };
  take(xid);
  for (size_t at = 0; at < end.subtransactions.size(); at += 4)
    take(LoadNative<uint32_t>(end.subtransactions, at));
  for (size_t at = 0; at < end.dropped_files.size(); at += 12)
    all.files.erase(LoadNative<uint32_t>(end.dropped_files, at + 8));
  return all;
}

std::optional<Rebuild> RebuildFinder::Judge(const Deeds& deeds, const TransactionEnd& end, Lsn after,
                                            Lsn at) {
  const Invalidations invalid(end.invalidations, major_version_);
  Rebuild rebuild{after, at, LastRebuiltFile(deeds, end, invalid), end.database};
  const auto stale_before = [&](Lsn position) {
    rebuild.safe_from = std::max(rebuild.safe_from, position);
    rebuild.plans = true;
  };
  for (const uint32_t relation : invalid.relations()) {
    if (deeds.locks.contains(relation)) {
      marked_.erase(relation);
    } else if (invalid.ChangesIndex(relation)) {
      stale_before(after);
    } else if (deeds.locks.empty()) {
      if (!invalid.ChangesRowOf(relation)) marked_[relation] = at;
    } else if (deeds.files.empty() && marked_.contains(relation)) {
      stale_before(marked_.extract(relation).mapped());
    }
  }
  while (marked_.size() > kMostRemembered) marked_.erase(marked_.begin());
  return rebuild.safe_from != 0 ? std::optional(rebuild) : std::nullopt;
}

// Whoever deleted a row that such a file lacks had committed before it was created, since writers are locked
// out.
Lsn RebuildFinder::LastRebuiltFile(const Deeds& deeds, const TransactionEnd& end,
                                   const Invalidations& invalid) {
  const bool of_catalogs = !std::ranges::all_of(deeds.locks, HoldsUsersRows) &&
                           std::ranges::none_of(deeds.locks, [&](uint32_t relation) {
                             return HoldsUsersRows(relation) && !deeds.files.contains(relation);
                           });
  Lsn last = 0;
  for (const auto& [number, file] : deeds.files) {
    const bool harmless = invalid.ChangesIndex(number) ? deeds.files.contains(invalid.TableOfNewIndex(number))
                                                       : of_catalogs || invalid.CreatesTableToStay(number);
    if (!harmless && !file.sequence && file.database == end.database) last = std::max(last, file.created);
  }
  return last;
}

}  // namespace pgdiode
