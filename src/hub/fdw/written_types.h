// What a query's text says of types, and its analysed tree no longer shows.
#pragma once

#include <array>

#include "hub/fdw/query_tree.h"

namespace pgdiode::hub {

// The base type of a value, or of its items if it is an array.
inline Oid ItemType(const Node* value) {
  const Oid item = get_base_element_type(exprType(value));
  return getBaseType(OidIsValid(item) ? item : exprType(value));
}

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

// A view or an inlined function has no text here, so its casts and quotes are not known.
class WrittenTypes {
 public:
  explicit WrittenTypes(const char* text)
      : text_(text != nullptr ? text : ""), length_(static_cast<int>(strlen(text_))) {}

  // Whether `value` is cast to the type that it has already. The parser drops such a cast.
  bool IsCast(Node* value, const QueryScope& scope);
  // Whether a constant, which is a float, a numeric or an array of those, may have taken its type from its
  // place.
  bool MayBeUntyped(Const* constant, const QueryScope& scope);

 private:
  // Where the value is in the text, or -1.
  int PlaceOf(Node* value, const QueryScope& scope) const;
  void FindCasts(Node* raw);

  const char* text_;
  int length_;
  bool parsed_ = false;
  Buckets casts_;  // TypeCasts, by the place of what they cast.
};

}  // namespace pgdiode::hub
