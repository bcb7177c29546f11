// Has each mirror confirm that the hub has parsed a statement by the plant's present definitions.
//
// The survey takes a digest of each of the plants' definitions, and pgdiode.assumed has those that the hub
// has followed. A statement fails on a mirror that has another under any name that the statement uses.
//
// So a plant's candidates for a call are among the hub's. PostgreSQL's choice among some candidates is also
// its choice among fewer that include it. The plant therefore finds the same definition if it has that very
// one, and if the arguments have the same domains there. The mirror proves both.
#pragma once

#include "hub/fdw/server.h"

namespace pgdiode::hub {

// What a query has taken from the hub's catalog, where a plant may have something else.
class Assumptions {
 public:
  void AddFrom(Query* query);

  // Expressions for a mirror, with commas between them. One gives an objection if the plant hides a catalog,
  // or has a definition that the hub has not followed. `tables` has each TableUse of the statement.
  // It calls the functions `called`, which are stubs.
  const char* ObjectionsSql(const List* tables, const List* called) const;

  const List* stubs() const { return stubs_; }  // Each Stub that the query calls.

 private:
  void AddSearch(Node* node);
  const char* OtherDomainsSql(const List* tables) const;

  List* stubs_ = NIL;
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
