#include "hub/fdw/scan_log.h"

#include "hub/fdw/fleet_table.h"

extern "C" {
#include <common/hashfn.h>
}

namespace pgdiode::hub {
namespace {

// For all historians of a statement. A plain scan takes about 1 kB.
constexpr size_t kMostLoggedBytes = size_t{32} << 20;

struct LoggedScan {
  Question question;
  uint64 digest;
};

Question DeepCopy(const Question& question) {
  Question copy = question;
  CopyStrings({&copy.table, &copy.locks_sql, &copy.settings.sql, &copy.settings.objections_sql,
               &copy.absence_sql, &copy.lacks, &copy.missing, &copy.name_in_may_lack, &copy.columns_sql,
               &copy.rows_sql, &copy.labels_sql, &copy.members_sql});
  copy.uses = NIL;
  for (const TableUse* use : Each<TableUse>(question.uses)) {
    auto* const own = New<TableUse>(*use);
    CopyStrings({&own->call_sql});
    own->columns = list_copy(use->columns);
    own->key = list_copy(use->key);
    own->needed = list_copy(use->needed);
    copy.uses = lappend(copy.uses, own);
  }
  copy.enums = NIL;
  for (const ExpectedEnum* each : Each<ExpectedEnum>(question.enums))
    copy.enums = lappend(copy.enums, New<ExpectedEnum>(*each));
  copy.columns = NIL;
  for (const ExpectedColumn* column : Each<ExpectedColumn>(question.columns)) {
    auto* const own = New<ExpectedColumn>(*column);
    CopyStrings({&own->name, &own->field});
    copy.columns = lappend(copy.columns, own);
  }
  List* encodings = NIL;
  for (const char* name : Each<char>(question.encodings)) encodings = lappend(encodings, pstrdup(name));
  copy.encodings = encodings;
  copy.parameters = question.parameters.Copy();
  for (size_t i = 0; i < copy.parameters.values.size(); ++i) {
    const int length = copy.parameters.lengths[i];
    if (const char*& value = copy.parameters.values[i])
      value = As<char>(memcpy(palloc(length), value, length));
  }
  return copy;
}

}  // namespace

uint64 DigestOfRows(const PGresult* rows) {
  uint64 sum = 0;
  for (int row = 0; row < PQntuples(rows); ++row) {
    uint64 digest = 1;
    for (int i = 0; i < PQnfields(rows); ++i) {
      digest = hash_bytes_extended(As<unsigned char>(PQgetvalue(rows, row, i)), PQgetlength(rows, row, i),
                                   digest + PQgetisnull(rows, row, i));
    }
    sum += digest;
  }
  return sum;
}

void ScanLog::Add(const Question& question, uint64 digest) {
  if (MemoryContextMemAllocated(CurrentMemoryContext, false) > kMostLoggedBytes) GiveUp();
  if (!complete_) return;
  scans_ = lappend(scans_, New<LoggedScan>(LoggedScan{DeepCopy(question), digest}));
  ++confirmed_;
}

bool ScanLog::Rewind() {
  if (!complete_ || scans_ == NIL) return false;
  for (LoggedScan* scan : Each<LoggedScan>(scans_)) {
    scan->question.begins_anew = scan == linitial(scans_);
    scan->question.checks_definitions = scan == llast(scans_);
    scan->question.outlasts_error = false;
    scan->question.stores_rows = false;
  }
  confirmed_ = 0;
  return true;
}

const Question* ScanLog::Unconfirmed() const {
  return confirmed_ < list_length(scans_) ? &As<LoggedScan>(list_nth(scans_, confirmed_))->question : nullptr;
}

bool ScanLog::Confirm(uint64 digest) {
  if (As<LoggedScan>(list_nth(scans_, confirmed_))->digest != digest) return false;
  ++confirmed_;
  return true;
}

}  // namespace pgdiode::hub
