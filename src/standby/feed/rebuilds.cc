#include "standby/feed/rebuilds.h"

#include <algorithm>
#include <bit>
#include <vector>

#include "pgformat/native.h"

namespace pgdiode {
namespace {

constexpr size_t kMostRemembered = 10'000;  // Far more than one stream reads ahead of what it has sent.

bool Precedes(uint32_t xid, uint32_t other) { return static_cast<int32_t>(xid - other) < 0; }

// Sessions read the other catalogs with a new snapshot each time, unless a query names one.
bool HoldsUsersRows(uint32_t relation) {
  constexpr uint32_t kLargeObjects = 2613;
  constexpr uint32_t kTheirIndex = 2683;
  return relation >= kFirstUserOid || relation == kLargeObjects || relation == kTheirIndex;
}

}  // namespace

// What a commit has sessions forget. From storage/sinval.h and utils/syscache.h.
class RebuildFinder::Invalidations {
 public:
  Invalidations(NativeArray<pg::SharedInvalidationMessage> messages, const pg::Format& format)
      : indexes_cache_(format.syscache.indexrelid) {
    for (const pg::SharedInvalidationMessage message : messages) {
      if (message.id == pg::kSharedInvalRelcacheId) relations_.push_back(message.key);
      if (message.id >= 0) ++rows_[{message.key, message.id}];
    }
    for (size_t at = 0; at + 1 < relations_.size(); ++at) {
      if (!format.invalidations_in_command_order || !next_.contains(relations_[at]))
        next_[relations_[at]] = relations_[at + 1];
    }
  }

  const std::vector<uint32_t>& relations() const { return relations_; }
  // Each of them once. They include the table of each index. Empty if that does not tell who
  // is affected: large objects are read with no lock that lasts, and 0 stands for all relations.
  std::vector<uint32_t> Affected() const {
    std::set<uint32_t> affected;
    for (const uint32_t relation : relations_) {
      if (relation == 0 || (relation < kFirstUserOid && HoldsUsersRows(relation))) return {};
      affected.insert(relation);
    }
    return {affected.begin(), affected.end()};
  }
  bool ChangesIndex(uint32_t oid) const { return rows_.contains({HashOid(oid), indexes_cache_}); }
  bool ChangesRowOf(uint32_t oid) const {
    const auto row = rows_.lower_bound({HashOid(oid), 0});
    return row != rows_.end() && row->first.first == HashOid(oid);
  }
  // A system column's row is written only as its table comes and goes. The table that a rewrite fills does
  // both.
  bool CreatesOrDropsTable(uint32_t oid) const {
    const auto row = rows_.find({HashOid(oid) ^ std::rotl(HashOid(UINT32_MAX), 8), pg::kAttnum});
    return row != rows_.end() && row->second == 1;
  }
  // The command that creates an index names it, and then its table.
  uint32_t TableOfNewIndex(uint32_t oid) const { return next_.contains(oid) ? next_.at(oid) : 0; }

 private:
  const int8_t indexes_cache_;
  std::vector<uint32_t> relations_;
  std::map<uint32_t, uint32_t> next_;
  std::map<std::pair<uint32_t, int8_t>, int> rows_;  // Counted by their key's hash, and their cache.
};

std::optional<Rebuild> RebuildFinder::Note(const WalRecord& record, ByteView bytes, Lsn after) {
  if (record.end <= seen_)
    return found_.contains(record.end) ? std::optional(found_.at(record.end)) : std::nullopt;
  seen_ = record.end;
  std::optional<Rebuild> rebuild = Find(record, bytes, after);
  if (rebuild) found_[record.end] = *rebuild;
  if (found_.size() > kMostRemembered) found_.erase(found_.begin());
  return rebuild;
}

std::optional<Rebuild> RebuildFinder::Find(const WalRecord& record, ByteView bytes, Lsn after) {
  whole_.Note(record, bytes);
  if (omissions_.Heeds(record.rmid, record.info)) {
    const auto omission = omissions_.Note(record, bytes);
    if (!omission) return std::nullopt;
    return Rebuild{.after = after,
                   .end = record.end,
                   .safe_from = std::min(omission->deleted.position, after),
                   .database = omission->index[1],
                   .must_see = omission->deleted.commit,
                   .latest = latest_,
                   .relations = {omission->index[2]},
                   .tablespace = omission->index[0]};
  }
  if (TakesLocks(record.rmid, record.info)) {
    for (const pg::XlStandbyLock lock : ListLocks(bytes)) {
      Deeds& deeds = open_[lock.xid];
      deeds.first_lock = std::min(deeds.first_lock, record.end);
      deeds.locks.insert(lock.relation);
      // A checkpoint lists a lock under the top transaction, though a subtransaction may yet give it up.
      if (record.xid != 0) deeds.locked_at.emplace(lock.relation, record.end);
      if (open_.contains(0)) deeds.files.insert(open_.at(0).files.extract(lock.relation));
    }
  } else if (const auto file = CreatedFile(record.rmid, record.info, bytes)) {
    auto& files = open_[record.xid].files;
    if (record.xid == 0 && files.size() > kMostRemembered) files.erase(files.begin());
    files[file->number] = {file->tablespace, file->database, {record.end, latest_}};
  } else if (record.rmid == pg::kRmSeqId || WritesWholePages(record.rmid, record.info)) {
    NotePages(record, bytes);
  } else if (record.rmid == pg::kRmStandbyId && KindOf(record.info) == pg::kXlogRunningXacts) {
    NoteRunning(bytes);
  }
  const bool ends = RecordHeader{.info = record.info, .rmid = record.rmid}.EndsTransaction();
  return ends ? FindAtEnd(record, bytes, after) : std::nullopt;
}

void RebuildFinder::NoteRunning(ByteView bytes) {
  const auto running = Leading<pg::XlRunningXacts>(MainData(bytes));
  if (!running) return;
  if (!seen_from_) seen_from_ = running->next_xid;
  all_seen_ |= !Precedes(running->oldest_running_xid, *seen_from_);
}

void RebuildFinder::NotePages(const WalRecord& record, ByteView bytes) {
  if (!open_.contains(record.xid)) return;
  DecodedRecord named;
  if (!named.Decode(bytes, format_.bkpimage)) return;
  const BlockReference* const page = named.Find(0);
  auto& files = open_.at(record.xid).files;
  if (page == nullptr || page->fork() != 0 || !files.contains(page->relation[2])) return;
  File& file = files.at(page->relation[2]);
  (record.rmid == pg::kRmSeqId ? file.sequence : file.copied) = true;
}

std::optional<Rebuild> RebuildFinder::FindAtEnd(const WalRecord& record, ByteView bytes, Lsn after) {
  const std::optional<TransactionEnd> end = ParseTransactionEnd(record.info, MainData(bytes), format_);
  const Moment at{record.end, end && end->prepared != 0 ? end->prepared : record.xid};
  const bool commits = RecordHeader{.info = record.info, .rmid = record.rmid}.Commits();
  Deeds deeds =
      Conclude(at.commit, end.value_or(TransactionEnd{}), commits ? std::optional(at) : std::nullopt);
  if (!commits) return std::nullopt;
  deeds.partial = !all_seen_ && (!seen_from_ || Precedes(at.commit, *seen_from_));
  if (deeds.partial) omissions_.NoteUnseenCommitted(at);
  const uint32_t before = std::exchange(latest_, at.commit);
  if (end) return end->invalidations.empty() ? std::nullopt : Judge(deeds, *end, {after, before}, at);
  // It was too long to read, so any file of any subtransaction may be its own.
  omissions_.NoteAnyCommitted(at);
  whole_.Forget();
  if (!deeds.partial && deeds.files.empty() &&
      std::ranges::all_of(open_, [](const auto& open) { return open.second.files.empty(); }))
    return std::nullopt;
  return Rebuild{.after = after,
                 .end = record.end,
                 .safe_from = after,
                 .database = kAnyDatabase,
                 .must_see = at.commit,
                 .latest = at.commit};
}

RebuildFinder::Deeds RebuildFinder::Conclude(uint32_t xid, const TransactionEnd& end,
                                             std::optional<Moment> committed) {
  Deeds all;
  const auto take = [&](uint32_t part) {
    omissions_.NoteEnd(part, committed);
    if (auto open = open_.extract(part)) {
      all.first_lock = std::min(all.first_lock, open.mapped().first_lock);
      all.locks.merge(open.mapped().locks);
      all.locked_at.merge(open.mapped().locked_at);
      all.files.merge(open.mapped().files);
    }
  };
  take(xid);
  for (const uint32_t child : end.subtransactions) take(child);
  // A subtransaction that needs no new lock creates its file before it has an ID. It may be anybody's who had
  // a lock.
  if (committed && !all.locks.empty() && open_.contains(0)) {
    for (const auto& file : open_.at(0).files) {
      if (file.second.created.position > all.first_lock) all.files.insert(file);
    }
  }
  for (const pg::RelFileLocator dropped : end.dropped_files) {
    whole_.NoteDropped(dropped.number);
    const auto file = all.files.find(dropped.number);
    if (file != all.files.end()) file->second.dropped = true;
  }
  return all;
}

std::optional<Rebuild> RebuildFinder::Judge(const Deeds& deeds, const TransactionEnd& end, Moment after,
                                            Moment at) {
  const Invalidations invalid(end.invalidations, format_);
  Moment safe_from;
  std::map<uint32_t, uint32_t> rebuilt;
  for (const auto& [number, created] : RebuiltFiles(deeds, end, invalid)) {
    safe_from = std::max(safe_from, created);
    rebuilt[number] = deeds.files.at(number).tablespace;
  }
  for (const auto& [number, file] : deeds.files) {
    if (!file.dropped && file.database == end.database && invalid.CreatesOrDropsTable(number))
      whole_.NoteCreated(end.database, number);
  }
  bool plans = false;
  const auto stale_before = [&](Moment moment) {
    safe_from = std::max(safe_from, moment);
    plans = true;
  };
  for (const uint32_t relation : invalid.relations()) {
    const std::pair table{end.database, relation};
    if (deeds.locks.contains(relation)) {
      marked_.erase(table);
    } else if (invalid.ChangesIndex(relation)) {
      stale_before(after);
    } else if (deeds.locks.empty()) {
      if (!invalid.ChangesRowOf(relation)) marked_[table] = at;
    } else if (deeds.files.empty() && marked_.contains(table)) {
      stale_before(marked_.extract(table).mapped());
    } else if (deeds.files.empty() && forgotten_mark_.position != 0) {
      stale_before(forgotten_mark_);
    }
  }
  if (marked_.size() > kMostRemembered) ForgetOlderMarks();
  const bool only_copies = !end.dropped_files.empty() && !deeds.partial && HasOnlyCopies(deeds, invalid);
  const bool rows_go =
      !end.dropped_files.empty() && !only_copies && (deeds.partial || safe_from.position != 0);
  if (safe_from.position == 0 && !rows_go) return std::nullopt;
  // Anybody may need a locked catalog, so replay must not wait with one.
  if (!plans && LocksOnlyCatalogs(deeds)) safe_from.position = 0;
  const bool shared =
      std::ranges::any_of(deeds.files, [](const auto& file) { return file.second.database == 0; });
  const bool only_new_indexes =
      !plans && !rows_go && !deeds.partial && std::ranges::all_of(rebuilt, [&](const auto& file) {
        return invalid.ChangesIndex(file.first) && deeds.locks.contains(file.first);
      });
  return Rebuild{
      .after = after.position,
      .end = at.position,
      .safe_from = safe_from.position,
      .database = shared ? kAnyDatabase : end.database,
      .plans = plans,
      .must_see = rows_go ? at.commit : safe_from.commit,
      .latest = rows_go ? at.commit : after.commit,
      .author = at.commit,
      .relations = invalid.Affected(),
      .locked_out = plans || rows_go ? std::map<uint32_t, FileUnderLock>() : WhenLockedOut(deeds, end),
      .only_copies = only_copies,
      .files = rebuilt,
      .only_new_indexes = only_new_indexes && !rebuilt.empty()};
}

// At least half of them go, so that this is seldom needed.
void RebuildFinder::ForgetOlderMarks() {
  std::vector<Moment> moments;
  for (const auto& [table, moment] : marked_) moments.push_back(moment);
  const auto latest_to_go = moments.end() - 1 - kMostRemembered / 2;
  std::nth_element(moments.begin(), latest_to_go, moments.end());
  forgotten_mark_ = *latest_to_go;
  std::erase_if(marked_, [&](const auto& mark) { return mark.second.position <= forgotten_mark_.position; });
}

// A lock on a table keeps its writers out. So does the ShareLock, which is not logged, that index_create()
// and reindex_index() hold on an index's table before they make the index's file. Either lasts until the
// commit. A lock on an index alone does not stop a DELETE, and a catalog's writers unlock it before they
// commit.
std::map<uint32_t, FileUnderLock> RebuildFinder::WhenLockedOut(const Deeds& deeds,
                                                               const TransactionEnd& end) {
  std::map<Moment, uint32_t> creations;
  std::multiset<uint32_t> tablespaces;
  for (const auto& [number, file] : deeds.files) {
    creations.emplace(file.created, number);
    tablespaces.insert(file.tablespace);
  }
  // ALTER INDEX ... SET TABLESPACE makes an index's file with no lock on its table.
  for (const pg::RelFileLocator dropped : end.dropped_files) {
    if (!tablespaces.extract(dropped.tablespace)) return {};
  }
  std::map<uint32_t, FileUnderLock> files;
  for (const auto& [relation, locked_at] : deeds.locked_at) {
    // A new relation's file is made just before its lock is taken.
    const auto own = deeds.files.find(relation);
    const auto next =
        creations.lower_bound(own != deeds.files.end() ? own->second.created : Moment{locked_at});
    if (next != creations.end() && relation >= kFirstUserOid) files[relation] = {next->first, next->second};
  }
  return files;
}

bool RebuildFinder::LocksOnlyCatalogs(const Deeds& deeds) {
  return !std::ranges::all_of(deeds.locks, HoldsUsersRows) &&
         std::ranges::none_of(deeds.locks, [&](uint32_t relation) {
           return HoldsUsersRows(relation) && !deeds.files.contains(relation);
         });
}

// Whoever deleted a row that such a file lacks had committed before it was created, since writers are locked
// out.
std::map<uint32_t, Moment> RebuildFinder::RebuiltFiles(const Deeds& deeds, const TransactionEnd& end,
                                                       const Invalidations& invalid) const {
  std::map<uint32_t, Moment> rebuilt;
  for (const auto& [number, file] : deeds.files) {
    const uint32_t table = invalid.TableOfNewIndex(number);
    const bool harmless = invalid.ChangesIndex(number)
                              ? deeds.files.contains(table) || whole_.Contains(end.database, table)
                              : invalid.CreatesOrDropsTable(number);
    if (!harmless && !file.sequence && !file.dropped && (file.database == end.database || file.database == 0))
      rebuilt[number] = file.created;
  }
  return rebuilt;
}

// As after VACUUM FULL or REINDEX. A table that is new and has an index is a copy's TOAST table, which is
// read with no snapshot. A file that is dropped counts, since it may be what was copied.
bool RebuildFinder::HasOnlyCopies(const Deeds& deeds, const Invalidations& invalid) {
  std::set<uint32_t> indexed;
  for (const auto& [number, file] : deeds.files) {
    if (invalid.ChangesIndex(number)) indexed.insert({number, invalid.TableOfNewIndex(number)});
  }
  return std::ranges::all_of(deeds.files, [&](const auto& file) {
    return file.second.copied || file.second.sequence || indexed.contains(file.first);
  });
}

}  // namespace pgdiode
