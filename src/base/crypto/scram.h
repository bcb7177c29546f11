// SCRAM-SHA-256 (RFC 5802 and 7677), by which PostgreSQL checks a password. It does no I/O.
#pragma once

#include <functional>
#include <string>

#include "base/crypto/secret.h"
#include "base/result.h"

namespace pgdiode {

// All that a login needs of a password. Deriving them is meant to be slow, and a client may keep them for as
// long as the server gives the same salt and count.
struct ScramKeys {
  // The password is taken as it is, so it must be one that SASLprep does not change.
  static ScramKeys Derive(std::string_view password, ByteView salt, int iterations);

  Secret client;
  Secret server;
};

// What PostgreSQL stores for that password.
std::string ScramSecret(std::string_view password, ByteView salt, int iterations);

// The client's side of one exchange. Call each function once, in their order.
class ScramClient {
 public:
  struct Binding {
    bool possible = false;   // The client could bind the exchange to its TLS connection.
    Bytes certificate_hash;  // Unless this is empty, it does (RFC 5929).
  };
  using FindKeys = std::function<ScramKeys(ByteView salt, int iterations)>;

  // `nonce` must be random and new.
  ScramClient(const Binding& binding, ByteView nonce);

  const char* mechanism() const { return certificate_hash_.empty() ? "SCRAM-SHA-256" : "SCRAM-SHA-256-PLUS"; }
  std::string First() const { return header_ + Greeting(); }
  // Answers the server's first message.
  Result<std::string> Prove(std::string_view challenge, const FindKeys& find_keys);
  // Fails unless the server's last message shows that it knows the password's secret.
  Result<> Verify(std::string_view outcome) const;

 private:
  // PostgreSQL takes the user's name from the startup packet.
  std::string Greeting() const { return "n=,r=" + nonce_; }

  const Bytes certificate_hash_;
  const std::string header_;
  const std::string nonce_;
  std::string expected_outcome_;
};

}  // namespace pgdiode
