// Marks in a query's analysed tree what its text says of numbers' types, and the parser has dropped.
//
// A mark is a RelabelType to the type that its value has already. Views keep it, and the planner removes it.
#pragma once

#include <array>

#include "hub/fdw/query_tree.h"

extern "C" {
#include <parser/parse_node.h>
}

namespace pgdiode::hub {

// The base type, or that of the items if it is an array.
inline Oid ItemType(Oid type) {
  const Oid item = get_base_element_type(type);
  return getBaseType(OidIsValid(item) ? item : type);
}
inline Oid ItemType(const Node* value) { return ItemType(exprType(value)); }

// Whether a plant may have a narrower type where the hub has this one, which can change an answer.
inline bool MayBeWidened(Oid type) {
  return type == INT8OID || type == NUMERICOID || type == FLOAT4OID || type == FLOAT8OID;
}

bool HasWidenedColumn(Oid table);

// Items in short lists by a key, since a query may have very many. Several keys share each list.
class Buckets {
 public:
  const List* Near(uintptr_t key) const { return lists_[key % lists_.size()]; }
  void Add(uintptr_t key, void* item) {
    List*& list = lists_[key % lists_.size()];
    list = lappend(list, item);
  }

 private:
  std::array<List*, 1021> lists_{};  // A prime spreads aligned addresses.
};

// It does nothing while the hub has no widened column.
void MarkWrittenTypes(const ParseState& parser, Query& statement);

// The mark of a value that has its type on every plant: it is cast, or is a literal such as 1e3.
bool MarksOwnType(Node* node);
// The mark of a parameter that may have taken its type from its place.
bool MarksUntyped(Node* node);

}  // namespace pgdiode::hub
