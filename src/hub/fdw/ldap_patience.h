// libldap's time limits do not cover a TLS handshake: it spins for as long as the server says nothing. So
// both the supervisor and the server's logins put a layer under its TLS, in which every read has a deadline.
#pragma once

#include <ldap.h>
#include <poll.h>

#include <cerrno>

namespace pgdiode {

inline constexpr int kLdapPatienceSeconds = 5;

inline ber_slen_t ReadLdapInTime(Sockbuf_IO_Desc* layer, void* buffer, ber_len_t size) {
  pollfd socket{.fd = -1, .events = POLLIN};
  ber_sockbuf_ctrl(layer->sbiod_sb, LBER_SB_OPT_GET_FD, &socket.fd);
  // In short steps, so that a signal neither ends the wait nor begins it again.
  for (int step = 0; step < 10 * kLdapPatienceSeconds; ++step) {
    if (poll(&socket, 1, 100) > 0) return LBER_SBIOD_READ_NEXT(layer, buffer, size);
  }
  errno = ETIMEDOUT;
  return -1;
}

// The value for LDAP_OPT_CONNECT_CB that adds the layer to each connection.
inline const ldap_conncb* LdapReadDeadline() {
  static Sockbuf_IO io{
      .sbi_ctrl = [](Sockbuf_IO_Desc* layer, int option,
                     void* value) { return LBER_SBIOD_CTRL_NEXT(layer, option, value); },
      .sbi_read = ReadLdapInTime,
      .sbi_write = [](Sockbuf_IO_Desc* layer, void* buffer,
                      ber_len_t size) { return LBER_SBIOD_WRITE_NEXT(layer, buffer, size); }};
  static const ldap_conncb callbacks{.lc_add =
                                         [](LDAP*, Sockbuf* socket, LDAPURLDesc*, sockaddr*, ldap_conncb*) {
                                           // libldap uses a Sockbuf again for the next server.
                                           if (ber_sockbuf_ctrl(socket, LBER_SB_OPT_HAS_IO, &io) != 0)
                                             return 0;
                                           return ber_sockbuf_add_io(socket, &io,
                                                                     LBER_SBIOD_LEVEL_PROVIDER + 1, nullptr);
                                         },
                                     .lc_del = [](LDAP*, Sockbuf*, ldap_conncb*) {}};
  return &callbacks;
}

}  // namespace pgdiode
