#include "base/crypto/scram.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <sodium/utils.h>

#include <boost/algorithm/string/split.hpp>
#include <charconv>

#include "base/crypto/sha256.h"

namespace pgdiode {
namespace {

Secret Hmac(const Secret& key, std::string_view message) {
  Sha256::Value mac{};
  CHECK(HMAC(EVP_sha256(), key.bytes().data(), Secret::kSize, AsBytes(message).data(), message.size(),
             mac.data(), nullptr) != nullptr);
  const Secret result(mac);
  OPENSSL_cleanse(mac.data(), mac.size());
  return result;
}

Secret StoredKey(const ScramKeys& keys) {
  Sha256 hash;
  hash.Add(keys.client.bytes());
  return Secret(hash.value());
}

std::string Base64(ByteView bytes) {
  Bytes text(2 * bytes.size() + 4);
  text.resize(EVP_EncodeBlock(text.data(), bytes.data(), static_cast<int>(bytes.size())));
  return std::string(AsText(text));
}

// Empty if it is malformed.
Bytes FromBase64(std::string_view text) {
  Bytes bytes(text.size() + 1);
  size_t size = 0;
  if (sodium_base642bin(bytes.data(), bytes.size(), text.data(), text.size(), nullptr, &size, nullptr,
                        sodium_base64_VARIANT_ORIGINAL) != 0)
    return {};
  bytes.resize(size);
  return bytes;
}

const char* HeaderFor(const ScramClient::Binding& binding) {
  if (!binding.certificate_hash.empty()) return "p=tls-server-end-point,,";
  // A server that did offer the binding thus finds out that somebody has removed the offer.
  return binding.possible ? "y,," : "n,,";
}

}  // namespace

ScramKeys ScramKeys::Derive(std::string_view password, ByteView salt, int iterations) {
  Sha256::Value bytes{};
  CHECK(PKCS5_PBKDF2_HMAC(password.data(), static_cast<int>(password.size()), salt.data(),
                          static_cast<int>(salt.size()), iterations, EVP_sha256(), bytes.size(),
                          bytes.data()) == 1);
  const Secret salted(bytes);
  OPENSSL_cleanse(bytes.data(), bytes.size());
  return {Hmac(salted, "Client Key"), Hmac(salted, "Server Key")};
}

std::string ScramSecret(std::string_view password, ByteView salt, int iterations) {
  const ScramKeys keys = ScramKeys::Derive(password, salt, iterations);
  return fmt::format("SCRAM-SHA-256${}:{}${}:{}", iterations, Base64(salt), Base64(StoredKey(keys).bytes()),
                     Base64(keys.server.bytes()));
}

ScramClient::ScramClient(const Binding& binding, ByteView nonce)
    : certificate_hash_(binding.certificate_hash), header_(HeaderFor(binding)), nonce_(Base64(nonce)) {}

Result<std::string> ScramClient::Prove(std::string_view challenge, const FindKeys& find_keys) {
  const auto malformed = [] { return Fail("the server's SCRAM challenge is malformed"); };
  std::vector<std::string> fields;
  boost::split(fields, challenge, [](char c) { return c == ','; });
  if (fields.size() < 3 || !fields[0].starts_with("r=" + nonce_) || !fields[1].starts_with("s=") ||
      !fields[2].starts_with("i="))
    return malformed();
  const Bytes salt = FromBase64(std::string_view(fields[1]).substr(2));
  const std::string_view count = std::string_view(fields[2]).substr(2);
  int iterations = 0;
  if (std::from_chars(count.begin(), count.end(), iterations).ptr != count.end() || iterations < 1 ||
      salt.empty())
    return malformed();

  const std::string answer =
      fmt::format("c={},{}", Base64(AsBytes(header_ + std::string(AsText(certificate_hash_)))), fields[0]);
  const std::string transcript = fmt::format("{},{},{}", Greeting(), challenge, answer);
  const ScramKeys keys = find_keys(salt, iterations);
  const Secret signature = Hmac(StoredKey(keys), transcript);
  Sha256::Value proof{};
  std::ranges::transform(keys.client.bytes(), signature.bytes(), proof.begin(), std::bit_xor<>());
  expected_outcome_ = "v=" + Base64(Hmac(keys.server, transcript).bytes());
  return answer + ",p=" + Base64(proof);
}

Result<> ScramClient::Verify(std::string_view outcome) const {
  if (!outcome.empty() && outcome.size() == expected_outcome_.size() &&
      CRYPTO_memcmp(outcome.data(), expected_outcome_.data(), outcome.size()) == 0)
    return {};
  return Fail("the server has not proven that it knows the password");
}

}  // namespace pgdiode
