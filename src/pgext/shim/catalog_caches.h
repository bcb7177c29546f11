// PostgreSQL's cache of the catalogs, pg_internal.init, has no checksum, and nothing tells an old one from a
// new one. So the shim ends each with a seal, and checks that whenever a login reads the file.
#pragma once

#include <string_view>

namespace pgdiode {

// Whether fopen() must leave that path to OpenCatalogCache().
bool IsCatalogCache(std::string_view path);
// As fopen(). A cache that fails its check is taken to be missing, and the login then makes another.
void* OpenCatalogCache(const char* path, const char* mode);
// Call before any file is removed.
void NoteCacheRemoval(std::string_view path);

}  // namespace pgdiode
