#include "hub/fdw/result_types.h"

#include "hub/fdw/types.h"

#undef ENABLE_GSS  // As in pgext/compat/server.h.

extern "C" {
#include <access/xact.h>
#include <libpq/libpq.h>
#include <port/pg_bswap.h>
}

namespace pgdiode::hub {
namespace {

const PQcommMethods* socket_methods = nullptr;

// A RowDescription has a count, and then for each column a name, and 18 bytes with the type's OID at the
// seventh.
int PutMessageWithoutOpaque(char type, const char* bytes, size_t length) {
  if (type != 'T' || !IsTransactionState()) return socket_methods->putmessage(type, bytes, length);
  char* const message = As<char>(memcpy(palloc(length), bytes, length));
  for (size_t at = 2; at < length; at += 18) {
    at += strlen(message + at) + 1;
    Oid column = InvalidOid;
    memcpy(&column, message + at + 6, sizeof column);
    if (pg_ntoh32(column) < FirstNormalObjectId || pg_ntoh32(column) != OpaqueType()) continue;
    column = pg_hton32(TEXTOID);
    memcpy(message + at + 6, &column, sizeof column);
  }
  const int outcome = socket_methods->putmessage(type, message, length);
  pfree(message);
  return outcome;
}

}  // namespace

void InstallResultTypes() {
  static PQcommMethods methods;
  socket_methods = PqCommMethods;
  methods = *PqCommMethods;
  methods.putmessage = PutMessageWithoutOpaque;
  PqCommMethods = &methods;
}

}  // namespace pgdiode::hub
