#include "standby/feed/replication_session.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <openssl/err.h>
#include <sys/socket.h>

#include <thread>

namespace pgdiode {
namespace {

constexpr size_t kWalBytes = 4 << 20;

// Sends far more than its socket holds, after a call of OpenSSL that left an error behind. X509_cmp() does
// that for an admitted certificate with a malformed extension.
class UntidySession final : public ReplicationSession {
 public:
  explicit UntidySession(Fd socket) : ReplicationSession(std::move(socket), {}, 18, {}) {}

  Result<> Run() {
    const auto context = TRY(ServerContext(TRY(LoadIdentity({}))));
    TRY(Secure(*context, Now() + 60s));
    ERR_raise(ERR_LIB_X509, ERR_R_INTERNAL_ERROR);
    return SendWal(0, Bytes(kWalBytes));
  }

 private:
  WalFeed& feed() override { std::abort(); }
  Result<> Stream(Timeline /*timeline*/, Lsn /*start*/) override { std::abort(); }
};

Bytes Opening(uint32_t code) {
  Bytes message;
  ByteWriter(message).U32(8);
  ByteWriter(message).U32(code);
  return message;
}

TEST(ReplicationSession, WaitsForASlowClientWhateverIsInOpenSslsErrorQueue) {
  std::array<int, 2> ends{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
  fcntl(ends[0], F_SETFL, O_NONBLOCK);
  const std::jthread server([&] { EXPECT_TRUE(UntidySession(Fd(ends[0])).Run()); });

  const Fd socket(ends[1]);
  char answer = 0;
  ASSERT_EQ(write(socket.get(), Opening(80877103).data(), 8), 8);  // Asks for TLS.
  ASSERT_EQ(read(socket.get(), &answer, 1), 1);
  const Owned<SSL_CTX, SSL_CTX_free> context(SSL_CTX_new(TLS_client_method()));
  const Owned<SSL, SSL_free> tls(SSL_new(context.get()));
  SSL_set_fd(tls.get(), socket.get());
  ASSERT_EQ(SSL_connect(tls.get()), 1);
  ASSERT_EQ(SSL_write(tls.get(), Opening(3 << 16).data(), 8), 8);

  size_t received = 0;
  std::array<char, 16> sip{};
  for (int size = 0; (size = SSL_read(tls.get(), sip.data(), sip.size())) > 0;) received += size;
  EXPECT_GT(received, kWalBytes);
}

}  // namespace
}  // namespace pgdiode
