// The server's side of shared/snapshot_overlay.h. In any server but one of the past, these do nothing.
#pragma once

#include <sys/uio.h>

namespace pgdiode {

// Call with what open() has returned.
void NoteOpenedInSnapshot(int fd, int flags);
void NoteClosedInSnapshot(int fd);
bool IsSnapshotFile(int fd);

// preadv() and read(), for a descriptor that passes IsSnapshotFile(). They fail with EIO if the vault is
// damaged.
ssize_t ReadThroughSnapshot(int fd, const iovec* parts, int count, off_t offset);
ssize_t ReadOnThroughSnapshot(int fd, const iovec& part);

// Call after a write, with what it has returned.
void NoteWrittenOverSnapshot(int fd, off_t offset, ssize_t size);
// Call before a file is truncated or removed.
void CutSnapshotFile(int fd, off_t length);
void CutSnapshotFile(const char* path, off_t length);

}  // namespace pgdiode
