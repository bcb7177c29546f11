// Has each mirror confirm that the hub has parsed a statement by the plant's present definitions.
//
// The survey takes a digest of each of the plants' definitions, and pgdiode.assumed has those that the hub
// has followed. A statement fails on a mirror that has another under any name that the statement uses. A
// definition that is gone needs no check, since a call of it fails there.
#pragma once

#include "hub/fdw/server.h"

namespace pgdiode::hub {

// What a query has taken from the hub's catalog, where a plant may have something else.
class Assumptions {
 public:
  void AddFrom(Query* query);

  // Expressions for a mirror, with commas between them. One gives an objection if the plant hides a catalog,
  // or has a definition that the hub has not followed. `tables` has each TableUse of the statement.
  const char* ObjectionsSql(const List* tables) const;

 private:
  void AddSearch(Node* node);

  // Lists of names.
  List* functions_ = NIL;
  List* operators_ = NIL;
  List* types_ = NIL;
  List* searches_ = NIL;  // Text search configurations.
  bool may_use_any_search_ = false;
  bool lists_labels_ = false;  // Of an enum.
};

// What a plant that hides a catalog must do, as a sentence.
const char* CureForHiddenCatalogs();

}  // namespace pgdiode::hub
