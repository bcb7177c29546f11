#include "standby/process/certificate_fault.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/x509v3.h>

namespace pgdiode {
namespace {

struct Fault {
  std::string what;
  bool stops_all = false;  // Otherwise it stops only the clients that verify it.
};

// With a client that has OpenSSL's defaults, as libpq has.
bool ShakesHands(SSL_CTX& context) {
  const Owned<SSL_CTX, SSL_CTX_free> defaults(SSL_CTX_new(TLS_client_method()));
  CHECK(defaults);
  const Owned<SSL, SSL_free> client(SSL_new(defaults.get()));
  const Owned<SSL, SSL_free> server(SSL_new(&context));
  BIO* clients_end = nullptr;
  BIO* servers_end = nullptr;
  CHECK(client && server && BIO_new_bio_pair(&clients_end, 0, &servers_end, 0) == 1);
  SSL_set_bio(client.get(), clients_end, clients_end);
  SSL_set_bio(server.get(), servers_end, servers_end);
  constexpr int kMostTurns = 20;
  for (int turn = 0; turn < kMostTurns; ++turn) {
    const bool connected = SSL_connect(client.get()) == 1;
    if (SSL_accept(server.get()) == 1 && connected) return true;
  }
  return false;
}

std::optional<Fault> Examine(const std::string& identity) {
  if (identity.find("\n-----BEGIN CERTIFICATE-----\n") == std::string::npos) return {{"is missing", true}};
  const auto context = ServerContext(identity);
  if (!context) return {{"is damaged", true}};
  if (!ShakesHands(**context)) return {{"has a kind of key that clients do not take", true}};
  X509* certificate = SSL_CTX_get0_certificate(context->get());
  // SCRAM binds a login to the certificate by the digest of its signature.
  int digest = NID_undef;
  if (X509_get_signature_info(certificate, &digest, nullptr, nullptr, nullptr) != 1 || digest == NID_undef)
    return {{"is signed in a way that libpq cannot log in with, such as Ed25519", true}};
  if (X509_cmp_current_time(X509_get0_notAfter(certificate)) < 0) return {{"has expired"}};
  if (X509_cmp_current_time(X509_get0_notBefore(certificate)) > 0) return {{"is not valid yet"}};
  if (X509_check_purpose(certificate, X509_PURPOSE_SSL_SERVER, 0) != 1) return {{"is not for a server"}};
  return std::nullopt;
}

}  // namespace

Result<> CheckRenewal(const TlsFiles& files, const std::string& identity, const std::string& held) {
  if (!files.own.empty() || files.key.empty()) return {};
  const std::optional<Fault> fault = Examine(identity);
  const std::optional<Fault> old = fault ? Examine(held) : std::nullopt;
  ERR_clear_error();
  if (!fault || (held != identity && old && (old->stops_all || !fault->stops_all))) return {};
  return Fail(fmt::format("{} {}", files.certificate.string(), fault->what),
              "install a valid certificate for a server, with RSA, P-256 or P-384");
}

}  // namespace pgdiode
