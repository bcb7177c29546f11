// The options of the wrapper's servers, user mappings, tables and columns.
#pragma once

#include "hub/fdw/server.h"

namespace pgdiode::hub {

struct MirrorAddress {
  const char* conninfo;
  const char* label;  // host:port
};

// The C strings of a text array, which must have no null.
List* TextList(Datum array);
List* TextListOf(const char* literal);

// Each takes a list of DefElem. An option that is not there is null or empty.
const char* TextOption(const List* options, const char* name);
List* ListOption(const List* options, const char* name);     // Of C strings, from an array's literal.
List* MirrorsOption(const List* options, const char* name);  // Of MirrorAddress.

// Raises an error unless `options` suit an object of the catalog with that OID.
void ValidateOptions(const List* options, Oid catalog);

}  // namespace pgdiode::hub
