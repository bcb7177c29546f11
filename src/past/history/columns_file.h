// pandas and others take a directory's columns from its first file, and so would leave a later column out and
// narrow a widened one. A file without rows, whose name comes first, gives them today's.
#pragma once

#include "past/history/row_files.h"

namespace pgdiode::history {

inline constexpr const char* kColumnsFileName = "0000-columns.parquet";

// Writes that file in the series' visible `directory`, or removes it if the first day's will do.
Result<> ShowColumns(const List& list, const RowFiles& files, const Path& directory);

// Whether it is a sound file without rows.
bool IsColumnsFile(const Path& path);

}  // namespace pgdiode::history
