// PostgreSQL's temporary files have no checksums. So the length of each, and a CRC of each of its blocks, are
// kept in memory, and a read that contradicts them fails with EIO.
#pragma once

#include <sys/uio.h>

#include <span>

namespace pgdiode {

bool IsTemporary(const char* path);
int OpenTemporary(const char* path, int flags, unsigned mode);
// Call before the file is removed.
void ForgetTemporary(const char* path);

bool IsTemporary(int fd);
ssize_t ReadTemporary(int fd, std::span<const iovec> parts, off_t offset);
ssize_t WriteTemporary(int fd, std::span<const iovec> parts, off_t offset);
off_t EndOfTemporary(int fd);
void NoteTemporaryClosed(int fd);

}  // namespace pgdiode
