// What differs between major versions in the checks of a login.
#pragma once

#include "pgext/compat/processes.h"

extern "C" {
#include <libpq/crypt.h>
#include <libpq/libpq.h>
#include <libpq/pqformat.h>
#include <libpq/scram.h>
}

namespace pgdiode {

#if PG_VERSION_NUM >= 150000
using LogDetail = const char*;
#else
using LogDetail = char*;
#endif

// Runs PostgreSQL's SCRAM exchange with the client. Returns whether the client knows the secret's password.
inline bool ExchangeScram(Port& port, char* secret) {
  LogDetail detail = nullptr;
#if PG_VERSION_NUM >= 190000
  bool abandoned = false;
  return CheckSASLAuth(&pg_be_scram_mech, &port, secret, &detail, &abandoned) == STATUS_OK;
#elif PG_VERSION_NUM >= 150000
  return CheckSASLAuth(&pg_be_scram_mech, &port, secret, &detail) == STATUS_OK;
#else
  constexpr int kLongestMessage = 1024;
  StringInfo mechanisms = makeStringInfo();
  pg_be_scram_get_mechanisms(&port, mechanisms);
  const auto send = [](AuthRequest request, const char* data, int length) {
    StringInfoData message;
    pq_beginmessage(&message, 'R');
    pq_sendint32(&message, request);
    pq_sendbytes(&message, data, length);
    pq_endmessage(&message);
    pq_flush();
  };
  send(AUTH_REQ_SASL, mechanisms->data, mechanisms->len + 1);
  for (void* exchange = nullptr;;) {
    StringInfo reply = makeStringInfo();
    pq_startmsgread();
    if (pq_getbyte() != 'p' || pq_getmessage(reply, kLongestMessage) != 0) return false;
    if (exchange == nullptr) {
      exchange = pg_be_scram_init(&port, pq_getmsgrawstring(reply), secret);
      pq_getmsgint(reply, 4);  // The length of the rest.
    }
    char* output = nullptr;
    int length = 0;
    const int state = pg_be_scram_exchange(exchange, reply->data + reply->cursor, reply->len - reply->cursor,
                                           &output, &length, &detail);
    if (state == SASL_EXCHANGE_FAILURE) return false;
    send(state == SASL_EXCHANGE_SUCCESS ? AUTH_REQ_SASL_FIN : AUTH_REQ_SASL_CONT, output, length);
    if (state == SASL_EXCHANGE_SUCCESS) return true;
  }
#endif
}

inline void ReportParameter(const char* name, const char* value) {
  StringInfoData message;
  pq_beginmessage(&message, 'S');
  pq_send_ascii_string(&message, name);
  pq_send_ascii_string(&message, value);
  pq_endmessage(&message);
}

// As after a login with the user's password. A policy can read it as SYSTEM_USER.
inline void NoteAuthenticated(Port& port) {
#if PG_VERSION_NUM >= 160000
  MyClientConnectionInfo = {.authn_id = port.user_name, .auth_method = uaSCRAM};
#else
  port.authn_id = port.user_name;
#endif
}

}  // namespace pgdiode
