#include "hub/fdw/types.h"

extern "C" {
#include <catalog/namespace.h>
#include <mb/pg_wchar.h>
#include <utils/expandedrecord.h>
#include <utils/timestamp.h>
#include <utils/typcache.h>
}

namespace pgdiode::hub {
namespace {

int PlaceIn(std::initializer_list<Oid> types, Oid type) {
  int place = 0;
  for (const Oid each : types) {
    if (each == type) return place;
    ++place;
  }
  return -1;
}

// Send and receive functions convert text for the hub's client, but mirrors use the database's encoding.
template <typename Call>
Datum InDatabaseEncoding(Call call) {
  const int client_encoding = pg_get_client_encoding();
  if (client_encoding == GetDatabaseEncoding()) return call();
  Datum result = 0;
  SetClientEncoding(GetDatabaseEncoding());
  Finally([&] { result = call(); }, [&] { SetClientEncoding(client_encoding); });
  return result;
}

}  // namespace

bool HoldsInfiniteInterval(Oid type, Datum value) {
  if (type == INTERVALOID) {
    const Interval& span = *DatumGetIntervalP(value);
    return (span.month == PG_INT32_MAX && span.day == PG_INT32_MAX && span.time == PG_INT64_MAX) ||
           (span.month == PG_INT32_MIN && span.day == PG_INT32_MIN && span.time == PG_INT64_MIN);
  }
  bool is_null = false;
  if (type_is_rowtype(type)) {
    TupleDesc fields = FieldsOf(type);
    // DatumGetHeapTupleHeader() is a function that older minor releases lack.
    auto* const row = DatumGetExpandedRecord(value);
    for (int i = 0; i < fields->natts; ++i) {
      const FormData_pg_attribute& field = *TupleDescAttr(fields, i);
      const Datum part = expanded_record_fetch_field(row, field.attnum, &is_null);
      if (!is_null && HoldsInfiniteInterval(field.atttypid, part)) return true;
    }
  } else if (type == INTERVALARRAYOID || OidIsValid(CompositeIn(type))) {
    ArrayIterator elements = array_create_iterator(DatumGetArrayTypeP(value), 0, nullptr);
    while (array_iterate(elements, &value, &is_null)) {
      if (!is_null && HoldsInfiniteInterval(get_element_type(type), value)) return true;
    }
  }
  return false;
}

bool IsPortable(Oid type) {
  // A plant's own OID may be that of another type here.
  if (type >= FirstGenbkiObjectId) return false;
  const Oid element = get_element_type(type);
  if (OidIsValid(element) && get_array_type(element) == type) type = element;
  return PlaceIn({BOOLOID,           INT2OID,
                  INT4OID,           INT8OID,
                  FLOAT4OID,         FLOAT8OID,
                  NUMERICOID,        OIDOID,
                  TEXTOID,           NAMEOID,
                  VARCHAROID,        BPCHAROID,
                  BYTEAOID,          DATEOID,
                  TIMEOID,           TIMETZOID,
                  TIMESTAMPOID,      TIMESTAMPTZOID,
                  INTERVALOID,       UUIDOID,
                  JSONOID,           JSONBOID,
                  INETOID,           CIDROID,
                  MACADDROID,        BITOID,
                  VARBITOID,         POINTOID,
                  PG_LSNOID,         INT4RANGEOID,
                  INT8RANGEOID,      NUMRANGEOID,
                  DATERANGEOID,      TSRANGEOID,
                  TSTZRANGEOID,      LINEOID,
                  LSEGOID,           BOXOID,
                  PATHOID,           POLYGONOID,
                  CIRCLEOID,         MACADDR8OID,
                  INT4MULTIRANGEOID, INT8MULTIRANGEOID,
                  NUMMULTIRANGEOID,  DATEMULTIRANGEOID,
                  TSMULTIRANGEOID,   TSTZMULTIRANGEOID},
                 type) >= 0;
}

Oid HubType(Oid plant_type) { return IsPortable(plant_type) ? plant_type : TEXTOID; }

Oid OpaqueType() {
  return GetSysCacheOid2(TYPENAMENSP, Anum_pg_type_oid, CStringGetDatum("opaque"),
                         ObjectIdGetDatum(get_namespace_oid("pgdiode", false)));
}

Oid CompositeIn(Oid type) {
  const Oid element = type_is_array(type) ? get_element_type(type) : type;
  return type_is_rowtype(element) ? element : InvalidOid;
}

TupleDesc FieldsOf(Oid composite) { return lookup_rowtype_tupdesc_copy(composite, -1); }

bool CanHold(Oid hub_type, Oid plant_type) {
  if (hub_type == XMLOID) return plant_type == XMLOID;
  if (!IsPortable(hub_type)) return !type_is_enum(hub_type) || plant_type >= FirstNormalObjectId;
  using Widening = std::initializer_list<Oid>;
  for (const Widening& types :
       {Widening{INT2OID, INT4OID, INT8OID, NUMERICOID}, Widening{INT2OID, FLOAT4OID, FLOAT8OID},
        Widening{INT4OID, FLOAT8OID}, Widening{NAMEOID, VARCHAROID, TEXTOID}}) {
    if (PlaceIn(types, plant_type) >= 0 && PlaceIn(types, plant_type) < PlaceIn(types, hub_type)) return true;
  }
  return plant_type == hub_type;
}

const char* TypeSql(Oid type) {
  HeapTuple row = SearchSysCache1(TYPEOID, ObjectIdGetDatum(type));
  if (!HeapTupleIsValid(row)) elog(ERROR, "cache lookup failed for type %u", type);
  const char* const sql = psprintf("pg_catalog.%s", NameStr(As<FormData_pg_type>(GETSTRUCT(row))->typname));
  ReleaseSysCache(row);
  return sql;
}

Parameters Parameters::OfCount(int count) {
  const Parameters parameters{NewArray<Oid>(count), NewArray<const char*>(count), NewArray<int>(count),
                              NewArray<int>(count)};
  for (int& format : parameters.formats) format = 1;
  return parameters;
}

Parameters Parameters::Copy() const {
  const Parameters copy = OfCount(static_cast<int>(types.size()));
  for (size_t i = 0; i < types.size(); ++i) {
    copy.types[i] = types[i];
    copy.values[i] = values[i];
    copy.lengths[i] = lengths[i];
  }
  return copy;
}

void Parameters::Set(int index, Oid type, Datum value, bool is_null) const {
  types[index] = getBaseType(type);
  values[index] = nullptr;
  if (is_null) return;
  Oid send = InvalidOid;
  bool is_varlena = false;
  getTypeBinaryOutputInfo(type, &send, &is_varlena);
  const Datum sent = InDatabaseEncoding([&] { return OidFunctionCall1(send, value); });
  const bytea* const bytes = DatumGetByteaP(sent);
  values[index] = VARDATA(bytes);
  lengths[index] = static_cast<int>(VARSIZE(bytes) - VARHDRSZ);
}

void Decoder::Prepare(Oid type) {
  type_ = type = getBaseType(type);
  composite_ = OidIsValid(CompositeIn(type));
  sent_type_ = HubType(type);  // The binary form of an enum is that of its label.
  Oid receive = InvalidOid;
  // XML is stored as its text, which the plant has checked.
  getTypeBinaryInputInfo(type == XMLOID ? TEXTOID : type, &receive, &io_parameter_);
  fmgr_info(receive, &receive_);
}

Datum Decoder::Decode(char* bytes, int length) {
  StringInfoData buffer{};
  buffer.data = bytes;
  buffer.len = length;
  buffer.maxlen = length + 1;
  const Datum value =
      InDatabaseEncoding([&] { return ReceiveFunctionCall(&receive_, &buffer, io_parameter_, -1); });
  if (buffer.cursor != length) {
    ereport(ERROR, errcode(ERRCODE_INVALID_BINARY_REPRESENTATION),
            errmsg("a mirror sent a malformed value of type %s", format_type_be(type_)));
  }
  if (PG_VERSION_NUM < 170000 && (composite_ || type_ == INTERVALOID || type_ == INTERVALARRAYOID) &&
      HoldsInfiniteInterval(type_, value)) {
    ereport(ERROR, errcode(ERRCODE_DATETIME_VALUE_OUT_OF_RANGE),
            errmsg("an infinite interval needs a hub on PostgreSQL 17 or later"));
  }
  return value;
}

}  // namespace pgdiode::hub
