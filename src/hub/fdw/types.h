// Which types cross between a mirror and the hub, and how.
//
// Values cross in PostgreSQL's binary form. It depends on no setting.
#pragma once

#include "hub/fdw/server.h"

namespace pgdiode::hub {

// Whether `type` has the same OID, name and binary form in every supported version of PostgreSQL.
bool IsPortable(Oid type);

// The type that a base type's values cross as: itself if it is portable, and otherwise text.
Oid HubType(Oid plant_type);

// pgdiode.opaque, which stands for any type that the hub lacks.
Oid OpaqueType();

// The hub's composite type that `type` is, or is an array of, or else InvalidOid. Its values cross as they
// are, since the plants' types have the same fields.
Oid CompositeIn(Oid type);
TupleDesc FieldsOf(Oid composite);

// Whether a cast to `hub_type` keeps every value of a plant's base type exactly.
bool CanHold(Oid hub_type, Oid plant_type);

// Before PostgreSQL 17, its binary form would read as 178 million years.
bool HoldsInfiniteInterval(Oid type, Datum value);

// With its schema, and with no implied length.
const char* TypeSql(Oid type);

// The parameters of a statement, as libpq takes them. All are null at first.
struct Parameters {
  static Parameters OfCount(int count);
  Parameters Copy() const;
  void Set(int index, Oid type, Datum value, bool is_null) const;

  std::span<Oid> types;
  std::span<const char*> values;
  std::span<int> lengths;
  std::span<int> formats;
};

// Reads values of one type from their binary form.
class Decoder {
 public:
  void Prepare(Oid type);
  Oid type() const { return type_; }
  // A composite type has another OID on each plant.
  bool Accepts(Oid sent_type) const { return composite_ || sent_type == sent_type_; }
  // A zero byte must follow the value, as it does in libpq's results.
  Datum Decode(char* bytes, int length);

 private:
  Oid type_ = InvalidOid;
  Oid sent_type_ = InvalidOid;
  bool composite_ = false;
  Oid io_parameter_ = InvalidOid;
  FmgrInfo receive_{};
};

}  // namespace pgdiode::hub
