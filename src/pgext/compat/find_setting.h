// Include this after PostgreSQL's headers.
#pragma once

#include <span>
#include <string_view>

extern "C" {
#include <utils/guc_tables.h>
}

namespace pgdiode {

// One of PostgreSQL's own settings, by its name as pg_settings spells it. Null if there is none.
inline config_generic* FindSetting(const char* name) {
#if PG_VERSION_NUM >= 160000
  return find_option(name, false, true, ERROR);
#else
  for (config_generic* setting : std::span(get_guc_variables(), GetNumConfigOptions())) {
    if (std::string_view(setting->name) == name) return setting;
  }
  return nullptr;
#endif
}

}  // namespace pgdiode
