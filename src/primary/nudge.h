#pragma once

#include <sys/eventfd.h>

#include <memory>

#include "base/fd.h"
#include "base/result.h"

namespace pgdiode {

// Ends another thread's wait for a socket. It stays given until that thread takes it, so one that comes just
// before the wait ends that too. Thread-safe.
class Nudge {
 public:
  static Result<std::shared_ptr<const Nudge>> Make() {
    Fd fd(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
    if (!fd) return FailErrno("cannot make an event descriptor");
    return std::make_shared<const Nudge>(std::move(fd));
  }
  explicit Nudge(Fd fd) : fd_(std::move(fd)) {}

  void Give() const { eventfd_write(fd_.get(), 1); }
  // Look for its cause afterwards.
  void Take() const {
    eventfd_t count = 0;
    eventfd_read(fd_.get(), &count);
  }
  int fd() const { return fd_.get(); }  // Readable while it is given.

 private:
  const Fd fd_;
};

}  // namespace pgdiode
