// What the hub asks of one historian, and how that ended.
#pragma once

#include "hub/fdw/enums.h"
#include "hub/fdw/freshness.h"
#include "hub/fdw/historians.h"
#include "hub/fdw/scan_log.h"
#include "hub/fdw/session_settings.h"
#include "hub/fdw/types.h"

namespace pgdiode::hub {

// A plant's column, or one field of a composite column, as the hub has declared it.
struct ExpectedColumn {
  const char* name;
  Oid type;
  int32 typmod;
  const char* field = nullptr;
};

struct Answer;

// What one statement of the hub's has read of one historian.
struct Reading {
  void EndTransaction() {
    if (Connection* open = std::exchange(connection, nullptr)) {
      open->SendRollback();
      historian->connections.GiveBack(*open);
    }
  }

  Historian* historian = nullptr;
  Answer* first = nullptr;           // To the first scan that asked.
  Connection* connection = nullptr;  // Its open transaction has that answer's snapshot.
  List* checked_tables = NIL;        // An OID for each scan that has looked for redefinitions.
  bool owes_check = false;           // The last scan has not looked.
  ScanLog scans;
  RecentDigests passed;  // Of the objections of which a scan has found none.
};

// Any of the statements may be null. They run in one transaction, so the table cannot change between them.
struct Question {
  // The historian's answer to an earlier scan of the same statement, or null.
  const Answer* EarlierAnswer() const { return reading == nullptr || begins_anew ? nullptr : reading->first; }

  Historian* historian = nullptr;
  // Asks this one about itself, however far it is behind, and no sibling.
  const MirrorAddress* only_mirror = nullptr;
  const char* table = "";  // For messages.
  // Names all the statement's tables. It is only parsed, which waits for their locks, just before a snapshot
  // that is kept. So that snapshot comes after a change that is under way, as it would on the plant.
  const char* locks_sql = nullptr;
  MirrorSettings settings;
  // Returns the name of anything that the plant has and the hub does not expect, and what is new about it.
  const char* absence_sql = nullptr;
  const char* lacks = nullptr;  // What the hub believes this plant to lack, in words.
  bool lacks_table = false;     // That is a whole table, and not some of its columns.
  bool warns_of_lack = false;   // It is a column, and the configuration does not say that it may.
  // A table or column that the query needs, though the plant had none when last surveyed. In words.
  const char* missing = nullptr;
  const char* name_in_may_lack = nullptr;  // Of that.
  bool is_known_missing = false;           // The family's members show it, so the plant need not be asked.
  // Is only described. Its columns must fit `columns`, a list of ExpectedColumn.
  const char* columns_sql = nullptr;
  List* columns = NIL;
  const List* encodings = NIL;  // With `columns_sql`, the plant's must be one of these.
  bool reads_catalog = false;   // The search path is then pg_catalog, and not the plant's.
  bool is_survey = false;       // It is the hub's own, by which it follows the plants' tables.
  const char* rows_sql = nullptr;
  // Finds the members of the statement's families. Until FleetTable::WithMembers() has been given those,
  // `rows_sql` has empty slots for `uses`, a list of TableUse, and the question has no checks of its tables.
  const char* members_sql = nullptr;
  List* uses = NIL;
  // Unless it is 0, `rows_sql` becomes a cursor that gives only so many rows. Later questions have
  // FetchSql().
  int64 first_rows = 0;
  Parameters parameters;
  bool has_infinite_interval = false;  // Among the parameters.
  // Returns one row, with the labels for each of `enums`, a list of ExpectedEnum.
  const char* labels_sql = nullptr;
  List* enums = NIL;
  Reading* reading = nullptr;
  bool keeps_snapshot = false;      // The transaction is left open in `reading`, for later scans.
  bool outlasts_error = false;      // It is left open even if the statements fail, as by a division by zero.
  bool checks_definitions = false;  // See redefinitions.h.
  bool begins_anew = false;         // Its transaction replaces one that `reading` has lost.
  bool stores_rows = true;
  // The reader has written it. So they need a route, and its connection is not used for another statement.
  bool is_readers = false;
};

// Takes that many further rows from the cursor of a question with `first_rows`, or all if it is 0.
inline const char* FetchSql(int64 rows) {
  return rows == 0 ? "FETCH ALL scan" : psprintf("FETCH " INT64_FORMAT " scan", rows);
}

// From the best to the worst.
enum class Outcome {
  kAnswered,
  kAnsweredStale,
  kNotLive,
  kBehind,      // Every mirror is behind what the session has seen.
  kIncomplete,  // Its history cannot answer for those times, tables or columns.
  kRefused,
  kInterrupted,
  kUnreachable,
  kNoHistory,
  kChanged,  // The table is not as the hub has declared it.
  kLacking,  // The plant lacks a table, or has lost a column, and the configuration does not allow that.
  kError,    // The statement itself failed, as by a division by zero.
};

struct Answer {
  bool HasRows() const { return outcome <= Outcome::kAnsweredStale; }
  // Whether the mirror is overloaded, or the query has reached its limit on time or room.
  bool IsOverLimit() const {
    return sqlstate == ERRCODE_QUERY_CANCELED ||
           ERRCODE_TO_CATEGORY(sqlstate) == ERRCODE_INSUFFICIENT_RESOURCES;
  }
  // With its strings in the current memory context.
  Answer Copy() const {
    Answer copy = *this;
    CopyStrings({&copy.reason, &copy.mirror, &copy.state, &copy.lacks, &copy.name_in_may_lack});
    return copy;
  }

  const Historian* historian = nullptr;
  Outcome outcome = Outcome::kUnreachable;
  int sqlstate = 0;  // Of the mirror's error, if it sent one.
  const char* reason = "";
  const char* mirror = nullptr;
  const char* state = nullptr;  // The mirror's pgdiode.state, if it got as far as saying that.
  NullableDatum data_from{0, true};
  uint64 position = 0;
  const Freshness* freshness = nullptr;  // With kNotLive. It lasts as long as the inquiry.
  int64 rows = 0;
  uint64 digest = 0;  // Of the rows, if the question keeps its snapshot.
  int attempts = 0;
  const char* lacks = nullptr;  // These two are as in the question.
  bool warns_of_lack = false;
  const char* name_in_may_lack = nullptr;  // With kLacking.
  bool lost_member = false;    // With kInterrupted: a family's member has gone since the snapshot.
  bool required = false;       // The statement has used the historian's rows, so it cannot leave it out.
  bool other_history = false;  // With kBehind: the mirror may be on the other side of a fork.
  const Answer* but_for_error = nullptr;  // Set if the transaction has outlasted this error.
};

}  // namespace pgdiode::hub
