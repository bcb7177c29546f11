#include "pgext/history/libraries.h"

#include <dlfcn.h>
#include <zlib.h>

#include "pgext/history/nodes.h"

namespace pgdiode::kept {
namespace {

template <typename Function>
Function* Loaded(Function*& function, const char* library, const char* name) {
  if (function != nullptr) return function;
  if (void* const handle = dlopen(library, RTLD_NOW))
    function = reinterpret_cast<Function*>(dlsym(handle, name));
  if (function == nullptr)
    Refuse(psprintf("history cannot be read without %s", library), "Install it where PostgreSQL runs.");
  return function;
}

constexpr const char* kZstd = "libzstd.so.1";

}  // namespace

ZSTD_DCtx* Decompressor() {
  static decltype(ZSTD_createDCtx)* create = nullptr;
  static ZSTD_DCtx* context = nullptr;
  if (context == nullptr) context = Loaded(create, kZstd, "ZSTD_createDCtx")();
  if (context == nullptr) ereport(ERROR, errcode(ERRCODE_OUT_OF_MEMORY), errmsg_internal("out of memory"));
  return context;
}

// The linker's --wrap sends the decoder's calls here.
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming,cert-dcl37-c,cert-dcl51-cpp)
extern "C" uint64 __wrap_crc32_z(uint64 crc, const Bytef* bytes, size_t size) {
  static decltype(crc32_z)* function = nullptr;
  return Loaded(function, "libz.so.1", "crc32_z")(crc, bytes, size);
}

extern "C" uint64 __wrap_ZSTD_getFrameContentSize(const void* packed, size_t size) {
  static decltype(ZSTD_getFrameContentSize)* function = nullptr;
  return Loaded(function, kZstd, "ZSTD_getFrameContentSize")(packed, size);
}

extern "C" size_t __wrap_ZSTD_decompressDCtx(ZSTD_DCtx* context, void* to, size_t room, const void* packed,
                                             size_t size) {
  static decltype(ZSTD_decompressDCtx)* function = nullptr;
  return Loaded(function, kZstd, "ZSTD_decompressDCtx")(context, to, room, packed, size);
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming,cert-dcl37-c,cert-dcl51-cpp)

}  // namespace pgdiode::kept
