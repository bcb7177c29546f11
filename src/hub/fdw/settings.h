// The wrapper's settings, which docs/internals/hub.md describes.
#pragma once

#include <array>

namespace pgdiode::hub {

// All that a reader may SET. `pgdiode site check` refuses a person's setting that is not listed here.
inline constexpr std::array kReadersSwitches = {"pgdiode.allow_stale",       "pgdiode.allow_partial",
                                                "pgdiode.use_audit_mirrors", "pgdiode.allow_mixed_joins",
                                                "pgdiode.pushdown",          "pgdiode.history"};

struct Settings {
  bool allow_stale = false;
  bool allow_partial = false;
  bool use_audit_mirrors = false;
  bool allow_mixed_joins = false;
  bool pushdown = true;
  bool history = false;
  int max_pull_kb = 1 << 20;
  int idle_connection_timeout_ms = 60'000;
  char* unhealthy_mirrors = nullptr;
  bool locale_chosen = false;
  char* followed_settings = nullptr;
  char* chosen_settings = nullptr;
  char* unchosen_settings = nullptr;
};

inline Settings settings;

void DefineSettings();

}  // namespace pgdiode::hub
