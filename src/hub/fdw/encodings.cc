#include "hub/fdw/encodings.h"

#include "hub/fdw/options.h"

extern "C" {
#include <catalog/namespace.h>
#include <foreign/foreign.h>
#include <mb/pg_wchar.h>
}

namespace pgdiode::hub {
namespace {

bool CanConvert(char* text, int encoding) {
  if (encoding == GetDatabaseEncoding() || encoding == PG_SQL_ASCII) return true;
  const Oid conversion = FindDefaultConversionProc(GetDatabaseEncoding(), encoding);
  if (!OidIsValid(conversion)) return false;
  const size_t length = strlen(text);
  const auto converted = NewArray<unsigned char>(length * MAX_CONVERSION_GROWTH + 1);
  const int taken = pg_do_encoding_conversion_buf(conversion, GetDatabaseEncoding(), encoding,
                                                  As<unsigned char>(text), static_cast<int>(length),
                                                  converted.data(), static_cast<int>(converted.size()), true);
  return static_cast<size_t>(taken) == length;
}

}  // namespace

PlantEncodings::PlantEncodings(Oid table)
    : names_(ListOption(GetForeignTable(table)->options, "encodings")) {}

void PlantEncodings::Add(Oid table) {
  for (char* name : Each<char>(PlantEncodings(table).names_)) {
    if (!IsOneOf(name, names_)) names_ = lappend(list_copy(names_), name);
  }
}

bool PlantEncodings::AreHubs() const {
  return list_length(names_) == 1 && IsOneOf(GetDatabaseEncodingName(), names_);
}

bool PlantEncodings::HaveHubsBytes() const {
  for (const char* name : Each<char>(names_)) {
    if (!IsOneOf(name, {GetDatabaseEncodingName(), "SQL_ASCII"})) return false;
  }
  return true;
}

bool PlantEncodings::HaveHubsOrder() const {
  for (const char* name : Each<char>(names_)) {
    if (!IsOneOf(name, {"UTF8", "LATIN1", "SQL_ASCII"})) return HaveHubsBytes();
  }
  return true;
}

bool PlantEncodings::CountCharacters() const {
  return AreHubs() ||
         (names_ != NIL && !IsOneOf("SQL_ASCII", names_) && GetDatabaseEncoding() != PG_SQL_ASCII);
}

bool PlantEncodings::CanRepresent(Oid type, Datum value) const {
  if (AreHubs()) return true;
  // An output function may leave more behind than its result.
  MemoryContext caller = MemoryContextSwitchTo(NewMemoryContext(CurrentMemoryContext, "pgdiode conversion"));
  Oid output = InvalidOid;
  bool is_varlena = false;
  getTypeOutputInfo(type, &output, &is_varlena);
  char* const text = OidOutputFunctionCall(output, value);
  bool can = names_ != NIL;
  for (const char* name : Each<char>(names_)) can &= CanConvert(text, pg_char_to_encoding(name));
  MemoryContextDelete(MemoryContextSwitchTo(caller));
  return can;
}

}  // namespace pgdiode::hub
