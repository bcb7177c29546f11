#pragma once

#include <sys/uio.h>

namespace pgdiode {

// preadv(). It tells the extension of a read that may have used the disk.
ssize_t ReadPages(int fd, const iovec* parts, int count, off_t offset);

}  // namespace pgdiode
