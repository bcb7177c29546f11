// What the encodings of the plants that have a foreign table let their mirrors do with text.
#pragma once

#include "hub/fdw/server.h"

namespace pgdiode::hub {

class PlantEncodings {
 public:
  explicit PlantEncodings(Oid table);

  const List* names() const { return names_; }  // As C strings.
  // Whether all are the hub's, so that bytes sort alike.
  bool AreHubs() const;
  // False if one is SQL_ASCII, in which each byte is a character.
  bool CountCharacters() const { return !IsOneOf("SQL_ASCII", names_); }
  // Whether each has all the characters in `value`, which is not null.
  bool CanRepresent(Oid type, Datum value) const;

 private:
  const List* names_;
};

}  // namespace pgdiode::hub
