#include "hub/fdw/join_keys.h"

#include "hub/fdw/statement.h"

namespace pgdiode::hub {

// For all historians together, which is about a million numbers. Beyond it, mirrors send every row.
constexpr size_t kMaxKeyBytes = 16 << 20;

JoinKeys::JoinKeys(PlanState* source, const List* keys, std::span<Historian*> historians,
                   PlantEncodings encodings)
    : keys_(keys),
      historians_(historians),
      encodings_(encodings),
      memory_(NewMemoryContext(CurrentMemoryContext, "pgdiode join keys")) {
  for (int i = 0; i < list_length(keys); ++i) {
    if (list_nth_int(keys, i) == kHistorianKey) historian_key_ = i;
  }
  groups_ = NewArray<Group>(historian_key_ == -1 ? 1 : historians.size());
  for (Group& group : groups_) group.arrays = NewArray<ArrayBuildState*>(list_length(keys));
  MemoryContext caller =
      MemoryContextSwitchTo(source->state->es_query_cxt);  // Plan nodes keep their state there.
  for (TupleTableSlot* row = ExecProcNode(source); !TupIsNull(row); row = ExecProcNode(source)) {
    slot_getallattrs(row);
    Add(*row);
  }
  ExecReScan(source);  // The scan may have to ask again.
  MemoryContextSwitchTo(caller);
}

JoinKeys::Group* JoinKeys::GroupOf(const TupleTableSlot& row) const {
  if (historian_key_ == -1) return groups_.data();
  const int place = PlaceOfHistorian(row.tts_values[historian_key_], historians_);
  return place < 0 ? nullptr : &groups_[place];
}

void JoinKeys::Add(const TupleTableSlot& row) {
  for (int i = 0; i < list_length(keys_); ++i) {
    if (row.tts_isnull[i]) return;  // It equals nothing.
  }
  Group* const group = GroupOf(row);
  if (group == nullptr) return;
  group->matched = true;
  if (unsendable_) return;
  for (int i = 0; i < list_length(keys_); ++i) {
    if (list_nth_int(keys_, i) == kHistorianKey) continue;
    const Oid type = TupleDescAttr(row.tts_tupleDescriptor, i)->atttypid;
    unsendable_ |= !encodings_.CanRepresent(type, row.tts_values[i]);
    group->arrays[i] = accumArrayResult(
        group->arrays[i] != nullptr ? group->arrays[i] : initArrayResult(type, memory_, false),
        row.tts_values[i], false, type, memory_);
  }
  unsendable_ |= MemoryContextMemAllocated(memory_, false) > kMaxKeyBytes;
  if (unsendable_) MemoryContextReset(memory_);
}

bool JoinKeys::SetParameters(size_t historian, const Parameters& parameters) const {
  Group& group = groups_[historian_key_ == -1 ? 0 : historian];
  for (int i = 0; i < list_length(keys_) && !unsendable_; ++i) {
    ArrayBuildState* const array = group.arrays[i];
    if (array == nullptr) continue;
    parameters.Set(list_nth_int(keys_, i), get_array_type(array->element_type),
                   makeArrayResult(array, CurrentMemoryContext), false);
    group.arrays[i] = nullptr;
  }
  return group.matched;
}

}  // namespace pgdiode::hub
