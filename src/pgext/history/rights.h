// A view, a policy or a function can hide a row because of a value in it, or in another row. The plant can
// change such a value, and a closed day never follows. So history is closed where a server of the past would
// be, until history.open names the object.
#pragma once

#include "pgext/history/nodes.h"

namespace pgdiode::kept {

// What a part of a query lies within.
struct Surroundings {
  // For the subquery of this entry, which may be a view's.
  Surroundings Within(const RangeTblEntry& entry) const;

  // Call for each node of an expression. Returns whether it calls a function that decides on rows.
  bool NoteCalls(Node* node) const;
  // For a kept table that is to get its history.
  void RefuseIfClosed(const RangeTblEntry& entry) const;

  bool in_policy = false;  // Tables have only today's rows there.
  bool in_opened_view = false;
  Oid closed_view = InvalidOid;
};

// Whether a policy or a closed view has called it, so that its calls must come to NoteFunction().
bool DecidesOnRows(Oid function);
// For fmgr_hook, which sees each function that is SECURITY DEFINER.
void NoteFunction(FmgrHookEventType event, Oid function);
bool IsInNotedFunction();

}  // namespace pgdiode::kept
