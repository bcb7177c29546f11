// PostgreSQL judges a client's certificate only at the login. A hub's supervisor goes on judging it.
#pragma once

namespace pgdiode {

// A directory in the server's data directory. Each session that logged in by certificate has a file there,
// named by its process ID, with the verified chain in PEM form. The person's own certificate comes first.
inline constexpr const char* kSessionCertificates = "session_certificates";

}  // namespace pgdiode
