// Puts replay first at the disk. While replay is behind and waits for the disk, all readers together get a
// small share of it. So they do while the mirror reads the catalogs from the disk.
// A reader whose pages are in memory is never slowed.
//
// A reader pays after its read, by sleeping. It may hold a buffer or a lock meanwhile, so it goes on as soon
// as replay waits for a buffer or a lock, and as soon as it is asked to cancel.
#pragma once

namespace pgdiode {

// Call in the postmaster.
void ShareDiskPriority();

// Call in any process, after a read that may have used the disk.
void AfterSlowRead();

// Call in the startup process when it cancels readers. Others then leave them the disk, to end sooner.
void NoteReplayCancelsReaders();

}  // namespace pgdiode
