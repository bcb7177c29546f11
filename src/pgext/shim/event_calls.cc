// PostgreSQL has no hook before a session reads a command, before a process sleeps, or before recovery
// begins. So the extension hears of those through these calls.
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>

#include "pgext/shared/shim.h"

constinit pgdiode::ServerCalls pgdiode::server_calls;

// The C library's headers have declared the real names in their own way.
extern "C" {

ssize_t Receive(int socket, void* data, size_t size, int flags) asm("recv");
int AwaitEvents(int set, void* events, int most, int milliseconds) asm("epoll_wait");
int SendSignal(pid_t process, int signal) asm("kill");

ssize_t Receive(int socket, void* data, size_t size, int flags) {
  if (!pgdiode::server_calls.before_recv(socket)) return errno = EAGAIN, -1;
  const ssize_t bytes = syscall(SYS_recvfrom, socket, data, size, flags, nullptr, nullptr);
  pgdiode::server_calls.after_recv(socket, bytes);
  return bytes;
}

int AwaitEvents(int set, void* events, int most, int milliseconds) {
  if (pgdiode::server_calls.before_wait()) return 0;
  return static_cast<int>(syscall(SYS_epoll_pwait, set, events, most, milliseconds, nullptr, 0L));
}

int SendSignal(pid_t process, int signal) {
  pgdiode::server_calls.before_kill(process, signal);
  return static_cast<int>(syscall(SYS_kill, process, signal));
}
}
