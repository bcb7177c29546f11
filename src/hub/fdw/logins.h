#pragma once

namespace pgdiode::hub {

// Gives PostgreSQL's LDAP logins the deadline of ldap_patience.h, and has each login by certificate leave the
// file of session_certificates.h.
void InstallLogins();

}  // namespace pgdiode::hub
