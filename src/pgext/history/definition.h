// What a column's values mean, beyond their bytes and their text. A definition is ASCII, in lines:
//
//   type OID            its base type
//   label OID TEXT      each label of an enum within that type
//   fields OID N ...    the attnums of each composite type within it
//   names TEXT ...      and their names
//   formula HASH        the expression of a generated column
//
// It is empty in the lines that 0.6.0 listed.
#pragma once

#include "pgext/history/nodes.h"

namespace pgdiode::kept {

const char* DefinitionOf(Oid table, AttrNumber column);

enum class Redefinition {
  kNone,         // Each older value means the same, as after a new label or a renamed field.
  kOtherType,    // Only the rows can tell.
  kOtherMeaning  // Even rows that agree would not prove that all older ones do.
};
// OIDs and attnums are compared only if no gap or fork lies between the two.
Redefinition CompareDefinitions(const char* before, const char* today, bool unbroken);

// What the catalog gives for the rows from before the column: the constant default that it was added with,
// until its table is rewritten, and otherwise null.
NullableDatum MissingValueOf(Oid table, AttrNumber column);

// Whether that is the type, or lies within it.
bool HasTypeWithin(Oid type, Oid wanted);

}  // namespace pgdiode::kept
