// Which relations a commit may have given other rights or another definition.
#pragma once

#include <map>
#include <set>

#include "pgformat/commit_record.h"

namespace pgdiode {

inline constexpr uint32_t kAnyRelation = 0;  // As in PostgreSQL's own messages.

// By database, or kAnyDatabase. A database whose other objects alone have changed has an empty set.
using ChangedRelations = std::map<uint32_t, std::set<uint32_t>>;

// Very many become kAnyRelation.
void AddRelations(std::set<uint32_t>& relations, const std::set<uint32_t>& more);

struct CommitScope {
  uint32_t xid = 0;  // 0 for a COMMIT PREPARED that could not be read.
  uint32_t database = kAnyDatabase;
  std::set<uint32_t> relations = {kAnyRelation};
};

// As ChangedDatabase(). `major` is PostgreSQL's version, or 0 while that is unknown.
std::optional<CommitScope> ScopeOfCommit(const WalLayout& layout, int major, const WalRecord& record,
                                         Lsn from, ByteView wal);

}  // namespace pgdiode
