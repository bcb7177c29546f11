// The certificates of a mirror, and of those who archive from it.
#pragma once

#include <openssl/ssl.h>

#include <string>
#include <vector>

#include "base/disk.h"
#include "base/owned.h"

namespace pgdiode {

// PEM files. Both are empty for a mirror that signs its own certificate.
struct TlsFiles {
  Path certificate;  // Followed by any intermediate ones.
  Path key;
  std::string
      own;  // What they held, if we signed it ourselves. Nobody renews those, so they are not read again.
};

// The key and its certificates as one PEM text, checked to be of use to a server. A self-signed identity
// lasts as long as this process.
Result<std::string> LoadIdentity(const TlsFiles& files);

// The self-signed identity that `directory` keeps for the mirror `name`. It is made if it is missing or
// damaged.
Result<TlsFiles> KeepOwnIdentity(const Path& directory, const std::string& name);
// The SHA-256 of the certificate, as `openssl x509 -fingerprint -sha256` prints it.
Result<std::string> Fingerprint(const TlsFiles& files);

// TLS 1.2 or later, with an identity that LoadIdentity() gave.
Result<Owned<SSL_CTX, SSL_CTX_free>> ServerContext(const std::string& identity);

using Certificates = std::vector<Owned<X509, X509_free>>;
// All that are in a PEM file. Fails if one is damaged.
Result<Certificates> LoadCertificates(const Path& path);

// Its subject, such as "CN=vault", with unprintable characters escaped.
std::string Subject(const X509& certificate);

}  // namespace pgdiode
