// Replaces a function in PostgreSQL's table of built-in ones.
#pragma once

#include <cstdint>
#include <string_view>

namespace pgdiode {

// From fmgr.h, which is the same in versions 14 to 18.
struct SqlCall {
  void *function, *context, *result_info;
  uint32_t collation;
  bool is_null;
  int16_t argument_count;
  const void* first_argument;
};
using SqlFunction = uintptr_t (*)(SqlCall*);

// Call after each SET. It undoes what was done to an overflowed snapshot for its export.
[[gnu::visibility("hidden")]] void RestoreImportedSnapshot();

// For a pointer in one of PostgreSQL's constant tables.
[[gnu::visibility("hidden")]] void MakeWritable(void* place);

// Call as the library loads. It does nothing in a program that is not PostgreSQL's server.
[[gnu::visibility("hidden")]] void ReplaceBuiltin(std::string_view name, SqlFunction ours,
                                                  SqlFunction* stock);

}  // namespace pgdiode
