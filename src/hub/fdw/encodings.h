// What the encodings of the plants that have a foreign table let their mirrors do with text.
#pragma once

#include "hub/fdw/server.h"

namespace pgdiode::hub {

// With no table, it lets them do nothing.
class PlantEncodings {
 public:
  PlantEncodings() = default;
  explicit PlantEncodings(Oid table);

  // Includes those of the plants that have another table.
  void Add(Oid table);

  const List* names() const { return names_; }  // As C strings.
  // Whether all are the hub's, so that bytes sort alike.
  bool AreHubs() const;
  // Whether text crosses from each without being converted.
  bool HaveHubsBytes() const;
  // Whether each puts characters in the order that the hub's does, by their bytes.
  bool HaveHubsOrder() const;
  // Whether each counts characters as the hub does. In SQL_ASCII, each byte is one.
  bool CountCharacters() const;
  // Whether each has all the characters in `value`, which is not null.
  bool CanRepresent(Oid type, Datum value) const;

 private:
  List* names_ = NIL;
};

}  // namespace pgdiode::hub
