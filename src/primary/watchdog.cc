#include "primary/watchdog.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>

namespace pgdiode {
namespace {

// The descriptors of the watchdog's process.
constexpr int kFood = 0, kKept = 1;
constexpr Duration kFrozenIfLateBy = 750ms;

// Has the kernel kill this process, though it be stopped or its cgroup frozen.
class Fuse {
 public:
  explicit Fuse(bool wanted) {
    sigevent event{};
    event.sigev_notify = SIGEV_SIGNAL;
    event.sigev_signo = SIGKILL;
    exists_ = wanted && timer_create(CLOCK_MONOTONIC, &event, &timer_) == 0;
  }

  // Zero puts it out.
  void Set(Duration left) const {
    const itimerspec setting{.it_value = {left / 1s, left % 1s / 1ns}};
    if (exists_) timer_settime(timer_, 0, &setting, nullptr);
  }

 private:
  timer_t timer_{};
  bool exists_ = false;
};

// Has the kernel kill this process when the other end closes, which must never write.
bool DieWithPeer(int socket) {
  return fcntl(socket, F_SETOWN, getpid()) == 0 && fcntl(socket, F_SETSIG, SIGKILL) == 0 &&
         fcntl(socket, F_SETFL, O_ASYNC) == 0;
}

// Takes the latest deadline that has come, if any does within `wait`. Exits once the other end is closed.
void Eat(const Watchdog::Orders& orders, Instant& deadline, Duration wait) {
  pollfd waiting{.fd = kFood, .events = POLLIN};
  const auto wait_ms = std::chrono::ceil<std::chrono::milliseconds>(std::clamp<Duration>(wait, 0s, 1h));
  if (poll(&waiting, 1, static_cast<int>(wait_ms.count())) <= 0) return;
  std::array<Instant, 512> food;
  const ssize_t size = read(kFood, food.data(), sizeof food);
  if (size < static_cast<ssize_t>(sizeof(Instant))) {
    orders.on_orphaned();
    _exit(0);
  }
  deadline = food[size / sizeof(Instant) - 1];
}

[[noreturn]] void Run(const Watchdog::Orders& orders) {
  const Fuse fuse(orders.fatal);
  for (Instant deadline = orders.deadline;;) {
    orders.on_life();
    do {
      if (orders.fatal) fuse.Set(std::max<Duration>(deadline - Now(), 0s) + kFrozenIfLateBy);
      Eat(orders, deadline, deadline - Now());
    } while (Now() < deadline);
    orders.on_silence(kKept);
    fuse.Set(0s);
    while (Now() >= deadline) Eat(orders, deadline, Duration::max());
  }
}

}  // namespace

pid_t ForkWithSignalsBlocked() {
  sigset_t all;
  sigset_t ours;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &ours);
  const pid_t pid = fork();
  if (pid != 0) pthread_sigmask(SIG_SETMASK, &ours, nullptr);
  return pid;
}

Result<std::unique_ptr<Watchdog>> Watchdog::Start(const Orders& orders) {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0)
    return FailErrno("cannot make a socket for the watchdog");
  Fd ours(ends[0]);
  const Fd theirs(ends[1]);
  const pid_t pid = ForkWithSignalsBlocked();
  if (pid < 0) return FailErrno("cannot start the watchdog");
  if (pid > 0) {
    auto watchdog = std::make_unique<Watchdog>(pid, std::move(ours));
    if (orders.fatal && !DieWithPeer(watchdog->socket_.get())) return FailErrno("cannot arm the watchdog");
    return watchdog;
  }

  setsid();  // Ctrl-Z is one way to freeze us.
  prctl(PR_SET_NAME, "pgdiode-watch");
  dup2(theirs.get(), kFood);
  closefrom(dup2(orders.keep, kKept) == kKept ? kKept + 1 : kKept);
  Run(orders);
}

Result<std::unique_ptr<Watchdog>> Watchdog::Break(int connection, Instant deadline) {
  return Start({.deadline = deadline,
                .on_silence = [](int kept) { shutdown(kept, SHUT_RDWR); },
                .keep = connection,
                .fatal = true});
}

Watchdog::~Watchdog() {
  fcntl(socket_.get(), F_SETFL, 0);  // Undoes DieWithPeer().
  kill(pid_, SIGKILL);
  while (waitpid(pid_, nullptr, 0) < 0 && errno == EINTR) continue;
}

void Watchdog::Feed(Instant deadline) const {
  send(socket_.get(), &deadline, sizeof deadline, MSG_DONTWAIT | MSG_NOSIGNAL);
}

bool Watchdog::alive() const {
  pollfd closed{.fd = socket_.get(), .events = POLLIN};
  return poll(&closed, 1, 0) <= 0;
}

}  // namespace pgdiode
