#include "primary/scram_login.h"

#include <libpq-fe.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <poll.h>
#include <sys/socket.h>

#include <atomic>
#include <map>
#include <optional>

#include "base/crypto/scram.h"
#include "base/crypto/sha256.h"
#include "base/thread.h"

namespace pgdiode {
namespace {

using Wait = std::function<Result<>(int16_t)>;

// The kinds of the server's message 'R'.
enum Request : uint32_t { kSasl = 10, kSaslContinue = 11, kSaslFinal = 12 };
constexpr size_t kHeaderBytes = 9;  // The type, the length and the kind.
constexpr size_t kLongestRequest = 2000;

std::atomic<uint64_t> derivations = 0;

// Keeps one pair of keys for each role at each address.
ScramKeys KeysFor(PGconn* conn, ByteView salt, int iterations) {
  using Role = std::array<std::string, 4>;
  using Kept = std::map<Role, std::pair<Sha256::Value, ScramKeys>>;
  static auto* const kKept = new Guarded<Kept>;  // A login may outlive main().

  const Role role = {PQhost(conn), PQhostaddr(conn), PQport(conn), PQuser(conn)};
  Sha256 hash;
  hash.Add(AsBytes(fmt::format("{} {} {}", iterations, salt.size(), AsText(salt))));
  hash.Add(AsBytes(PQpass(conn)));
  const Sha256::Value inputs = hash.value();
  const std::optional<ScramKeys> known = kKept->With([&](const Kept& kept) -> std::optional<ScramKeys> {
    const auto found = kept.find(role);
    if (found == kept.end() || found->second.first != inputs) return std::nullopt;
    return found->second.second;
  });
  if (known) return *known;
  ++derivations;
  const ScramKeys keys = ScramKeys::Derive(PQpass(conn), salt, iterations);
  kKept->With([&](Kept& kept) { kept.insert_or_assign(role, std::pair(inputs, keys)); });
  return keys;
}

// libpq's connection to the server, of which libpq has yet to read anything.
class Wire {
 public:
  Wire(PGconn* conn, const Wait& wait)
      : socket_(PQsocket(conn)),
        tls_(PQsslInUse(conn) ? static_cast<SSL*>(PQsslStruct(conn, "OpenSSL")) : nullptr),
        wait_(wait) {}

  SSL* tls() const { return tls_; }

  // What has arrived, which stays unread. It is empty only if the connection has ended.
  Result<Bytes> Peek() const {
    Bytes bytes(kLongestRequest);
    bytes.resize(TRY(Transfer(POLLIN, [&] {
      return tls_ ? SSL_peek(tls_, bytes.data(), kLongestRequest)
                  : recv(socket_, bytes.data(), bytes.size(), MSG_PEEK);
    })));
    return bytes;
  }

  Result<Bytes> Read(size_t size) const {
    Bytes bytes(size);
    TRY(TransferAll(POLLIN, bytes, [&](MutableBytes rest) {
      return tls_ ? SSL_read(tls_, rest.data(), static_cast<int>(rest.size()))
                  : recv(socket_, rest.data(), rest.size(), 0);
    }));
    return bytes;
  }

  Result<> Answer(ByteView content) const {
    Bytes message;
    ByteWriter out(message);
    out.U8('p');
    out.U32(content.size() + 4);
    out.Raw(content);
    return TransferAll(POLLOUT, message, [&](MutableBytes rest) {
      return tls_ ? SSL_write(tls_, rest.data(), static_cast<int>(rest.size()))
                  : send(socket_, rest.data(), rest.size(), MSG_NOSIGNAL);
    });
  }

  // Nothing if the server gives an error instead, which is left unread.
  Result<std::optional<std::string>> Expect(Request kind) const {
    if (const Bytes next = TRY(Peek()); !next.empty() && next[0] == 'E') return std::nullopt;
    const Bytes header = TRY(Read(kHeaderBytes));
    ByteReader in(header);
    const uint8_t type = in.U8();
    const size_t size = size_t{in.U32()} + 1;
    if (type != 'R' || in.U32() != kind || size < kHeaderBytes || size > kLongestRequest)
      return Fail("the server has broken off the SCRAM exchange");
    const Bytes content = TRY(Read(size - kHeaderBytes));
    return std::string(AsText(content));
  }

 private:
  // Returns 0 if the connection has ended.
  Result<size_t> Transfer(int16_t events, const std::function<ssize_t()>& call) const {
    while (true) {
      if (tls_) ERR_clear_error();
      const ssize_t done = call();
      if (done > 0) return done;
      if (tls_) {
        const int error = SSL_get_error(tls_, static_cast<int>(done));
        // The call has consumed the server's alert, so libpq could not name it.
        if (const char* alert = error == SSL_ERROR_SSL ? ERR_reason_error_string(ERR_peek_error()) : nullptr)
          return Fail(fmt::format("SSL error: {}", alert));
        if (error != SSL_ERROR_WANT_READ && error != SSL_ERROR_WANT_WRITE) return 0;
        events = error == SSL_ERROR_WANT_READ ? POLLIN : POLLOUT;
      } else if (done == 0 || (errno != EAGAIN && errno != EINTR)) {
        return 0;
      }
      TRY(wait_(events));
    }
  }

  Result<> TransferAll(int16_t events, MutableBytes rest,
                       const std::function<ssize_t(MutableBytes)>& call) const {
    while (!rest.empty()) {
      const size_t done = TRY(Transfer(events, [&] { return call(rest); }));
      if (done == 0) return Fail("server closed the connection unexpectedly");
      rest = rest.subspan(done);
    }
    return {};
  }

  const int socket_;
  SSL* const tls_;
  const Wait& wait_;
};

// libpq's options for a login, from the connection string, a service file or the environment.
struct Policy {
  bool may_bind = true;
  bool needs_libpq = false;
};

Policy PolicyOf(PGconn* conn) {
  const std::string_view password = PQpass(conn);
  Policy policy{.needs_libpq = password.empty() ||
                               std::ranges::any_of(password, [](uint8_t c) { return c >= 0x80; }) ||
                               PQgssEncInUse(conn) || (PQsslInUse(conn) && !PQsslStruct(conn, "OpenSSL"))};
  const std::unique_ptr<PQconninfoOption, decltype(&PQconninfoFree)> all(PQconninfo(conn), PQconninfoFree);
  CHECK(all != nullptr);
  for (const PQconninfoOption* option = all.get(); option->keyword; ++option) {
    const std::string_view key = option->keyword;
    const std::string_view value = option->val ? option->val : "";
    if (key == "channel_binding") {
      policy.may_bind = value != "disable";
      policy.needs_libpq |= value == "require";
    }
    if (key == "require_auth" || key == "scram_client_key") policy.needs_libpq |= !value.empty();
  }
  return policy;
}

// By RFC 5929. Empty if the certificate's signature names no hash function.
Bytes CertificateHash(const SSL* tls) {
  X509* certificate = SSL_get0_peer_certificate(tls);
  int function = NID_undef;
  if (!certificate || !X509_get_signature_info(certificate, &function, nullptr, nullptr, nullptr)) return {};
  const EVP_MD* digest =
      EVP_get_digestbynid(function == NID_md5 || function == NID_sha1 ? NID_sha256 : function);
  Bytes hash(EVP_MAX_MD_SIZE);
  unsigned size = 0;
  if (!digest || !X509_digest(certificate, digest, hash.data(), &size)) return {};
  hash.resize(size);
  return hash;
}

// The request of a server that offers SCRAM and nothing else.
Bytes Offer(bool with_binding) {
  using std::string_view_literals::operator""sv;
  const std::string_view names =
      with_binding ? "SCRAM-SHA-256-PLUS\0SCRAM-SHA-256\0\0"sv : "SCRAM-SHA-256\0\0"sv;
  Bytes message;
  ByteWriter out(message);
  out.U8('R');
  out.U32(kHeaderBytes - 1 + names.size());
  out.U32(kSasl);
  out.Raw(AsBytes(names));
  return message;
}

}  // namespace

Result<> LogInByScram(pg_conn* conn, const Wait& wait) {
  const Policy policy = PolicyOf(conn);
  if (policy.needs_libpq) return {};
  const Wire wire(conn, wait);
  const Bytes request = TRY(wire.Peek());
  ScramClient::Binding binding{.possible = wire.tls() && policy.may_bind};
  const bool offers_binding = wire.tls() && request == Offer(true);
  if (!offers_binding && request != Offer(false)) return {};
  if (offers_binding && binding.possible) {
    binding.certificate_hash = CertificateHash(wire.tls());
    if (binding.certificate_hash.empty()) return {};
  }
  TRY(wire.Read(request.size()));

  ScramClient client(binding, Secret::Random().bytes());
  Bytes first;
  ByteWriter out(first);
  out.Raw(AsBytes(client.mechanism()));
  out.U8(0);
  out.Text(client.First());
  TRY(wire.Answer(first));
  const std::optional<std::string> challenge = TRY(wire.Expect(kSaslContinue));
  if (!challenge) return {};
  const std::string proof = TRY(client.Prove(*challenge, std::bind_front(KeysFor, conn)));
  TRY(wire.Answer(AsBytes(proof)));
  const std::optional<std::string> outcome = TRY(wire.Expect(kSaslFinal));
  return outcome ? client.Verify(*outcome) : Result<>();
}

uint64_t ScramDerivations() { return derivations; }

}  // namespace pgdiode
