#include "hub/fdw/type_readers.h"

#include <utility>

#include "hub/fdw/query_tree.h"

extern "C" {
#include <access/xact.h>
#include <catalog/objectaccess.h>
#include <tcop/pquery.h>
}

namespace pgdiode::hub {
namespace {

object_access_hook_type hook_after_type_readers = nullptr;

// The start of the last statement that has set up such a call.
TimestampTz listed_labels_at = 0;
TimestampTz wrote_xml_at = 0;

void NoteTypeReader(ObjectAccessType access, Oid catalog, Oid object, int part, void* argument) {
  if (access == OAT_FUNCTION_EXECUTE) {
    const FunctionUse use{object};
    if (use.IsNamed({"enum_range", "enum_first", "enum_last"}))
      listed_labels_at = GetCurrentStatementStartTimestamp();
    if (use.IsNamed({"*_to_xml", "*_to_xml_and_xmlschema"}))
      wrote_xml_at = GetCurrentStatementStartTimestamp();
  }
  if (hook_after_type_readers != nullptr) hook_after_type_readers(access, catalog, object, part, argument);
}

// A cursor or a bound statement is set up by one message and run by a later one.
bool IsRunningStatement(TimestampTz start) {
  return start == GetCurrentStatementStartTimestamp() ||
         (ActivePortal != nullptr && start == ActivePortal->creation_time);
}

}  // namespace

void InstallTypeReaders() { hook_after_type_readers = std::exchange(object_access_hook, NoteTypeReader); }

bool StatementListsLabels() { return IsRunningStatement(listed_labels_at); }

bool StatementWritesRowsAsXml() { return IsRunningStatement(wrote_xml_at); }

}  // namespace pgdiode::hub
