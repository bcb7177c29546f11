#include "standby/process/tls.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <spdlog/spdlog.h>

#include <csignal>

namespace pgdiode {
namespace {

using Buffer = Owned<BIO, BIO_free>;
using Key = Owned<EVP_PKEY, EVP_PKEY_free>;

Buffer Reading(const std::string& text) {
  return Buffer(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
}

// What `write` puts into a buffer.
template <typename Write>
std::string Written(Write write) {
  const Buffer buffer(BIO_new(BIO_s_mem()));
  CHECK(buffer && write(buffer.get()));
  char* data = nullptr;
  const auto size = BIO_get_mem_data(buffer.get(), &data);
  return {data, static_cast<size_t>(size)};
}

std::string TakeReason() {
  const char* reason = ERR_reason_error_string(ERR_peek_last_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "unknown error";
}

// By default OpenSSL would ask at the terminal.
int NoPassphrase(char* /*buffer*/, int /*size*/, int /*writing*/, void* /*data*/) { return -1; }

Key ParseKey(const std::string& pem) {
  Key key(PEM_read_bio_PrivateKey(Reading(pem).get(), nullptr, NoPassphrase, nullptr));
  ERR_clear_error();
  return key;
}

Result<Certificates> ParseCertificates(const std::string& pem) {
  Certificates certificates;
  const Buffer buffer = Reading(pem);
  while (X509* next = PEM_read_bio_X509(buffer.get(), nullptr, NoPassphrase, nullptr))
    certificates.emplace_back(next);
  const bool at_end = ERR_GET_REASON(ERR_peek_last_error()) == PEM_R_NO_START_LINE;
  const std::string reason = TakeReason();
  if (!at_end) return Fail(reason);
  return certificates;
}

std::string Identity(const Key& key, const Certificates& chain) {
  return Written([&](BIO* out) {
    bool written = PEM_write_bio_PrivateKey(out, key.get(), nullptr, nullptr, 0, nullptr, nullptr) == 1;
    for (const auto& certificate : chain) written &= PEM_write_bio_X509(out, certificate.get()) == 1;
    return written;
  });
}

std::string SignOwnIdentity(const std::string& common_name) {
  constexpr int64_t kDay = 86'400;
  const Key key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  Certificates chain;
  X509* own = chain.emplace_back(X509_new()).get();
  CHECK(key && own);
  X509_NAME* name = X509_get_subject_name(own);
  // Of the certificates that a client has pinned, it tries only the first with this subject.
  std::array<uint8_t, 8> random{};
  CHECK(RAND_bytes(random.data(), random.size()) == 1);
  const std::string unit = fmt::format("{:02x}", fmt::join(random, ""));
  CHECK(X509_set_version(own, X509_VERSION_3) && ASN1_INTEGER_set(X509_get_serialNumber(own), 1) &&
        X509_NAME_add_entry_by_txt(name, "OU", MBSTRING_UTF8, AsBytes(unit).data(),
                                   static_cast<int>(unit.size()), -1, 0) &&
        X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_UTF8, AsBytes(common_name).data(),
                                   static_cast<int>(common_name.size()), -1, 0) &&
        X509_set_issuer_name(own, name) && X509_gmtime_adj(X509_getm_notBefore(own), -kDay) &&
        X509_gmtime_adj(X509_getm_notAfter(own), 3650 * kDay) && X509_set_pubkey(own, key.get()) &&
        X509_sign(own, key.get(), EVP_sha256()));
  return Identity(key, chain);
}

// A server compares only public halves, so it would start with a rotten secret and then fail every handshake.
bool HalvesMatch(const Key& key) {
  const Owned<EVP_PKEY_CTX, EVP_PKEY_CTX_free> context(
      EVP_PKEY_CTX_new_from_pkey(nullptr, key.get(), nullptr));
  const bool match = context && EVP_PKEY_pairwise_check(context.get()) != 0;  // Negative if it cannot tell.
  ERR_clear_error();
  return match;
}

bool IsSoundOwnIdentity(const std::string& identity) {
  const Key key = ParseKey(identity);
  const Result<Certificates> chain = ParseCertificates(identity);
  const bool sound = key && HalvesMatch(key) && chain && !chain->empty() &&
                     X509_verify(chain->front().get(), key.get()) == 1 && ServerContext(identity);
  ERR_clear_error();
  return sound;
}

}  // namespace

Result<Certificates> LoadCertificates(const Path& path) {
  auto certificates = ParseCertificates(TRY(RealDisk().ReadFile(path)));
  if (certificates) return certificates;
  return Fail(fmt::format("a certificate in {} is damaged: {}", path.string(), certificates.error().message),
              "copy it again, with its BEGIN and END lines");
}

Result<std::string> LoadIdentity(const TlsFiles& files) {
  if (!files.own.empty()) return files.own;
  if (files.key.empty()) {
    static const std::string own = SignOwnIdentity("pgdiode mirror");
    return own;
  }
  const Certificates chain = TRY(LoadCertificates(files.certificate));
  if (chain.empty()) {
    return Fail(files.certificate.string() + " holds no certificate in PEM form",
                "convert it, as with `openssl x509 -inform der`");
  }
  const Key key = ParseKey(TRY(RealDisk().ReadFile(files.key)));
  if (!key) {
    return Fail(files.key.string() + " holds no private key in PEM form without a passphrase",
                "convert it with `openssl pkey`");
  }
  if (!HalvesMatch(key)) return Fail(files.key.string() + " is damaged", "copy it again");
  using std::filesystem::perms;
  std::error_code error;
  if ((std::filesystem::status(files.key, error).permissions() & perms::others_all) != perms::none)
    return Fail(files.key.string() + " is open to every user", "run `chmod o= " + files.key.string() + "`");

  std::string identity = Identity(key, chain);
  if (const auto context = ServerContext(identity); !context) {
    return Fail(fmt::format("cannot use {} with {}: {}", files.certificate.string(), files.key.string(),
                            context.error().message),
                "the first certificate must be that of this key, with RSA of 2048 bits or better");
  }
  return identity;
}

Result<TlsFiles> KeepOwnIdentity(const Path& directory, const std::string& name) {
  TlsFiles files{directory / "tls.crt", directory / "tls.key"};
  Disk& disk = RealDisk();
  // The key's file holds the certificate too, so that the two cannot be lost apart.
  const std::string held = disk.Exists(files.key) ? TRY(disk.ReadFile(files.key)) : "";
  if (!IsSoundOwnIdentity(held)) {
    TRY(disk.ReplaceFile(files.key, SignOwnIdentity(name)));
    spdlog::info("signed a new certificate for readers: {}", files.certificate.string());
  }
  std::error_code ignored;  // A backup may not keep modes.
  permissions(files.key, std::filesystem::perms(0600), ignored);
  const Certificates chain = TRY(LoadCertificates(files.key));
  const std::string certificate =
      Written([&](BIO* out) { return PEM_write_bio_X509(out, chain[0].get()) == 1; });
  if (disk.ReadFile(files.certificate).value_or("") != certificate)
    TRY(disk.ReplaceFile(files.certificate, certificate));
  files.own = TRY(LoadIdentity(files));
  return files;
}

Result<std::string> Fingerprint(const TlsFiles& files) {
  const Certificates chain = TRY(ParseCertificates(TRY(LoadIdentity(files))));
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  CHECK(X509_digest(chain[0].get(), EVP_sha256(), digest.data(), nullptr) == 1);
  return fmt::format("{:02X}", fmt::join(digest, ":"));
}

Result<Owned<SSL_CTX, SSL_CTX_free>> ServerContext(const std::string& identity) {
  CHECK(std::signal(SIGPIPE, SIG_IGN) != SIG_ERR);  // OpenSSL writes with write(2).
  Owned<SSL_CTX, SSL_CTX_free> context(SSL_CTX_new(TLS_server_method()));
  SSL_CTX* tls = context.get();
  const Certificates chain = TRY(ParseCertificates(identity));
  CHECK(tls && !chain.empty() && SSL_CTX_set_min_proto_version(tls, TLS1_2_VERSION) == 1 &&
        SSL_CTX_set_num_tickets(tls, 0) == 1);
  SSL_CTX_set_options(tls, SSL_OP_NO_TICKET | SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_mode(tls, SSL_MODE_ENABLE_PARTIAL_WRITE);
  const Key key = ParseKey(identity);
  bool usable = SSL_CTX_use_certificate(tls, chain.front().get()) == 1 &&
                SSL_CTX_use_PrivateKey(tls, key.get()) == 1 && SSL_CTX_check_private_key(tls) == 1;
  for (size_t i = 1; usable && i < chain.size(); ++i)
    usable = SSL_CTX_add1_chain_cert(tls, chain[i].get()) == 1;
  if (!usable) return Fail(TakeReason());
  return context;
}

std::string Subject(const X509& certificate) {
  return Written([&](BIO* out) {
    return X509_NAME_print_ex(out, X509_get_subject_name(&certificate), 0, XN_FLAG_RFC2253) >= 0;
  });
}

}  // namespace pgdiode
