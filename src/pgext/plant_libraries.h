#pragma once

namespace pgdiode {

// The extension is the first of shared_preload_libraries, and the plant's follow in the plant's order. This
// loads those ahead of PostgreSQL's own loop. So they find every hook unused, as Citus demands, and the
// mirror can tell from BulletinPage::loading_library which of them has stopped a start.
void LoadPlantLibraries();

}  // namespace pgdiode
