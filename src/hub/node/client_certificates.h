#pragma once

#include <map>

#include "standby/process/tls.h"

namespace pgdiode {

// Judges the certificates of a hub's open sessions, which the server leaves as fdw/session_certificates.h
// says.
class ClientCertificates {
 public:
  // Both are PEM texts, and may be empty.
  void Trust(const std::string& authorities, const std::string& revocation_lists);

  // By process ID, why a session's certificate no longer counts. A revocation list that is missing or out of
  // date says nothing against anybody, so it stops only new logins.
  std::map<std::string, std::string> RefusedSessions(const Path& pgdata);
  // Of revocation lists by which an authority admits nobody.
  std::vector<std::string> Warnings() const;

 private:
  // OpenSSL's X509_V_OK or error.
  int Verify(const Certificates& chain) const;

  std::string trusted_;
  Owned<X509_STORE, X509_STORE_free> store_{X509_STORE_new()};
  // The chains that `store_` has accepted, by their text. Each verification hashes whole lists.
  std::map<std::string, Certificates> accepted_;
};

}  // namespace pgdiode
