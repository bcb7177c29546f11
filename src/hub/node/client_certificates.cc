#include "hub/node/client_certificates.h"

#include <openssl/err.h>
#include <openssl/pem.h>

#include <algorithm>
#include <array>
#include <set>

#include "base/text/quote.h"
#include "hub/fdw/session_certificates.h"

namespace pgdiode {
namespace {

int ExcuseUnusableLists(int passed, X509_STORE_CTX* context) {
  const int error = X509_STORE_CTX_get_error(context);
  return static_cast<int>(passed != 0 || error == X509_V_ERR_UNABLE_TO_GET_CRL ||
                          error == X509_V_ERR_CRL_HAS_EXPIRED || error == X509_V_ERR_CRL_NOT_YET_VALID);
}

bool IsPast(const ASN1_TIME* time) { return time != nullptr && X509_cmp_current_time(time) < 0; }

std::string NameText(const X509_NAME* name) {
  std::array<char, 1024> text{};
  X509_NAME_oneline(name, text.data(), text.size());
  return text.data();
}

}  // namespace

void ClientCertificates::Trust(const std::string& authorities, const std::string& revocation_lists) {
  std::string text = authorities + '\n' + revocation_lists;
  if (text == trusted_) return;
  trusted_ = std::move(text);
  accepted_.clear();
  store_.reset(X509_STORE_new());
  CHECK(store_);
  for (const std::string* file : {&authorities, &revocation_lists}) {
    const Owned<BIO, BIO_free> buffer(BIO_new_mem_buf(file->data(), static_cast<int>(file->size())));
    STACK_OF(X509_INFO)* const blocks = PEM_X509_INFO_read_bio(
        buffer.get(), nullptr, [](char*, int, int, void*) { return 0; }, nullptr);
    for (int i = 0; i < sk_X509_INFO_num(blocks); ++i) {
      const X509_INFO* const block = sk_X509_INFO_value(blocks, i);
      if (block->x509 != nullptr) X509_STORE_add_cert(store_.get(), block->x509);
      if (block->crl != nullptr) X509_STORE_add_crl(store_.get(), block->crl);
    }
    sk_X509_INFO_pop_free(blocks, X509_INFO_free);
  }
  ERR_clear_error();
  X509_STORE_set_flags(store_.get(), X509_V_FLAG_CRL_CHECK | X509_V_FLAG_CRL_CHECK_ALL);
  X509_STORE_set_verify_cb(store_.get(), ExcuseUnusableLists);
}

int ClientCertificates::Verify(const Certificates& chain) const {
  const Owned<X509_STORE_CTX, X509_STORE_CTX_free> context(X509_STORE_CTX_new());
  STACK_OF(X509)* const shown = sk_X509_new_null();
  for (const auto& certificate : chain) sk_X509_push(shown, certificate.get());
  CHECK(context && X509_STORE_CTX_init(context.get(), store_.get(), chain.front().get(), shown) == 1);
  const int verdict =
      X509_verify_cert(context.get()) == 1 ? X509_V_OK : X509_STORE_CTX_get_error(context.get());
  sk_X509_free(shown);
  ERR_clear_error();
  return verdict;
}

std::map<std::string, std::string> ClientCertificates::RefusedSessions(const Path& pgdata) {
  const auto has_expired = [](const auto& certificate) {
    return IsPast(X509_get0_notAfter(certificate.get()));
  };
  std::map<std::string, std::string> refused;
  auto accepted_before = std::exchange(accepted_, {});
  const Path directory = pgdata / kSessionCertificates;
  for (const std::string& pid : RealDisk().List(directory).value_or(std::vector<std::string>())) {
    if (pid.find_first_not_of("0123456789") != std::string::npos) continue;
    const Result<std::string> text = RealDisk().ReadFile(directory / pid);
    if (!text || accepted_.contains(*text)) continue;
    if (auto known = accepted_before.extract(*text);
        known && std::ranges::none_of(known.mapped(), has_expired)) {
      accepted_.insert(std::move(known));
      continue;
    }
    Result<Certificates> chain = LoadCertificates(directory / pid);
    if (!chain || chain->empty()) continue;  // The session has just ended.
    if (const int verdict = Verify(*chain); verdict == X509_V_OK) {
      accepted_[*text] = std::move(*chain);
    } else {
      refused[pid] = X509_verify_cert_error_string(verdict);
    }
  }
  return refused;
}

std::vector<std::string> ClientCertificates::Warnings() const {
  std::map<std::string, bool> has_current_list;  // By authority, of those that have any.
  std::map<std::string, std::set<std::string>> signers;
  const STACK_OF(X509_OBJECT)* const objects = X509_STORE_get0_objects(store_.get());
  for (int i = 0; i < sk_X509_OBJECT_num(objects); ++i) {
    const X509_OBJECT* const object = sk_X509_OBJECT_value(objects, i);
    if (const X509_CRL* list = X509_OBJECT_get0_X509_CRL(object))
      has_current_list[NameText(X509_CRL_get_issuer(list))] |= !IsPast(X509_CRL_get0_nextUpdate(list));
    if (const X509* authority = X509_OBJECT_get0_X509(object))
      signers[NameText(X509_get_subject_name(authority))].insert(NameText(X509_get_issuer_name(authority)));
  }
  std::vector<std::string> warnings;
  const auto warn = [&](const std::string& authority, const std::string& fault) {
    warnings.push_back(fmt::format("no certificate from {} can log in: client_certificates.crl {}",
                                   Quoted(authority), fault));
  };
  const auto has_list = [&](const std::string& authority) { return has_current_list.contains(authority); };
  for (const auto& [authority, current] : has_current_list) {
    if (!current) warn(authority, "has only an expired revocation list of that authority");
    if (const auto& above = signers[authority]; !above.empty() && std::ranges::none_of(above, has_list))
      warn(authority, "also needs the revocation list of " + Quoted(*above.begin()));
  }
  return warnings;
}

}  // namespace pgdiode
