#include "hub/fdw/logins.h"

#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <unistd.h>

#include "hub/fdw/ldap_patience.h"
#include "hub/fdw/server.h"
#include "hub/fdw/session_certificates.h"

#undef ENABLE_GSS  // As in pgext/compat/server.h.

extern "C" {
#include <libpq/auth.h>
#include <storage/fd.h>
#include <storage/ipc.h>
#include <utils/guc.h>
}

// These come from the libraries that the server was built with, if any.
#pragma weak ldap_set_option
#pragma weak ber_sockbuf_add_io
#pragma weak ber_sockbuf_ctrl

namespace pgdiode::hub {
namespace {

ClientAuthentication_hook_type login_hook_after_chain = nullptr;
bool has_ldap_directory = false;

// libldap reads its settings at the first call, so this must wait until the hub has written them. The
// postmaster's children inherit the outcome.
void LimitLdapReads(bool wanted, void* /*extra*/) {
  static bool limited = false;
  if (wanted && !limited && ldap_set_option != nullptr)
    limited = ldap_set_option(nullptr, LDAP_OPT_CONNECT_CB, LdapReadDeadline()) == LDAP_OPT_SUCCESS;
}

const char* ChainFile() { return psprintf("%s/%d", kSessionCertificates, MyProcPid); }

bool WriteChain([[maybe_unused]] const Port* client) {
  bool written = false;
#ifdef USE_OPENSSL
  MakePGDirectory(kSessionCertificates);
  const STACK_OF(X509)* const chain = SSL_get0_verified_chain(client->ssl);
  const char* const partial = psprintf("%s.new", ChainFile());
  BIO* const file = BIO_new_file(partial, "w");
  written = chain != nullptr && file != nullptr;
  for (int i = 0; written && i < sk_X509_num(chain); ++i)
    written = PEM_write_bio_X509(file, sk_X509_value(chain, i)) == 1;
  written = written && BIO_flush(file) == 1 && rename(partial, ChainFile()) == 0;
  BIO_free(file);
#endif
  return written;
}

void LeaveChainAtLogin(Port* client, int status) {
  unlink(ChainFile());  // A process of this ID may have crashed.
  if (status == STATUS_OK && client->hba->auth_method == uaCert) {
    on_proc_exit([](int, Datum) { unlink(ChainFile()); }, 0);
    if (!WriteChain(client))
      ereport(FATAL, errcode_for_file_access(), errmsg("could not record the session's certificate: %m"));
  }
  if (login_hook_after_chain != nullptr) login_hook_after_chain(client, status);
}

}  // namespace

void InstallLogins() {
  DefineCustomBoolVariable("pgdiode.has_directory", "Whether the hub has an LDAP directory.", nullptr,
                           &has_ldap_directory, false, PGC_SIGHUP, GUC_NO_SHOW_ALL, nullptr, LimitLdapReads,
                           nullptr);
  login_hook_after_chain = ClientAuthentication_hook;
  ClientAuthentication_hook = LeaveChainAtLogin;
}

}  // namespace pgdiode::hub
