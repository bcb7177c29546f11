// The standby's side of readers/turns.h: a reader's next transaction can be made to wait.
#include <sys/socket.h>

#include <cerrno>

#include "board.h"
#include "storage_calls.h"

// PostgreSQL's own, which are the same in versions 14 to 18.
extern "C" {
[[gnu::weak]] extern int processing_mode asm("Mode");
[[gnu::weak]] bool IsTransactionOrTransactionBlock();
}

namespace pgdiode {
namespace {

constexpr int kNormalProcessing = 2;  // Its login is over.

// The mirror's own sessions come by a Unix-domain socket.
bool IsReaderBetweenTransactions(int socket) {
  int domain = AF_UNIX;
  socklen_t size = sizeof domain;
  return &processing_mode != nullptr && &IsTransactionOrTransactionBlock != nullptr &&
         processing_mode == kNormalProcessing && !IsTransactionOrTransactionBlock() &&
         getsockopt(socket, SOL_SOCKET, SO_DOMAIN, &domain, &size) == 0 && domain != AF_UNIX;
}

bool MustWait(int socket) {
  const StandbyBoard* board = BoardOfMirror();
  if (board == nullptr) return false;
  const uint32_t let_in = board->newcomers_let_in;
  const int64_t until = board->newcomers_wait_until;
  timespec now{};
  if (until == 0 || clock_gettime(CLOCK_MONOTONIC, &now) != 0 ||
      now.tv_sec * 1'000'000'000 + now.tv_nsec >= until || !IsReaderBetweenTransactions(socket))
    return false;
  AwaitChange(board->newcomers_let_in, let_in, 100);
  return true;
}

}  // namespace
}  // namespace pgdiode

// The C library's headers have declared the real name in their own way.
extern "C" ssize_t Receive(int socket, void* data, size_t size, int flags) asm("recv");

// A session that finds nothing to read attends to its signals, and tries again.
extern "C" ssize_t Receive(int socket, void* data, size_t size, int flags) {
  if (!pgdiode::MustWait(socket)) return syscall(SYS_recvfrom, socket, data, size, flags, nullptr, nullptr);
  errno = EAGAIN;
  return -1;
}
