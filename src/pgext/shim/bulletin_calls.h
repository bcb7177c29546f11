// What the library's other calls take from process/bulletin.h.
#pragma once

#include <cstdint>

namespace pgdiode {

inline constexpr int kInvalidValue = 2 | 2 << 6 | 2 << 18 | 3 << 24;  // SQLSTATE 22023

// See BulletinPage::earlier_commit.
[[gnu::visibility("hidden")]] int64_t EarlierCommit();
// See BulletinPage::catalog_commit.
[[gnu::visibility("hidden")]] uint64_t LastCatalogCommit();
// Whether this session's database is among BulletinPage::closed.
[[gnu::visibility("hidden")]] bool DatabaseIsClosed();

// Whether `path` is a file of the bulletin. If so, `stream` is set as by fopen().
[[gnu::visibility("hidden")]] bool OpenPosted(const char* path, const char* mode, void** stream);
// Whether the mirror has let its state expire.
[[gnu::visibility("hidden")]] bool MirrorIsSilent();

}  // namespace pgdiode
