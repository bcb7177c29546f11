#include "hub/fdw/settings.h"

#include "hub/fdw/server.h"

extern "C" {
#include <utils/guc.h>
}

namespace pgdiode::hub {

void DefineSettings() {
  const auto define_switch = [](const char* name, const char* description, bool* value) {
    DefineCustomBoolVariable(name, description, nullptr, value, false, PGC_USERSET, 0, nullptr, nullptr,
                             nullptr);
  };
  const auto define_limit = [](const char* name, const char* description, int* value, int unit) {
    DefineCustomIntVariable(name, description, nullptr, value, *value, 1, PG_INT32_MAX, PGC_SUSET, unit,
                            nullptr, nullptr, nullptr);
  };
  define_switch("pgdiode.allow_stale", "Lets a historian that is not live answer, with a warning.",
                &settings.allow_stale);
  define_switch("pgdiode.allow_partial", "Leaves out a historian that cannot answer, with a warning.",
                &settings.allow_partial);
  define_switch("pgdiode.use_audit_mirrors", "Asks audit mirrors in place of live ones.",
                &settings.use_audit_mirrors);
  define_limit("pgdiode.max_pull", "The most that a session may hold of the mirrors' rows.",
               &settings.max_pull_kb, GUC_UNIT_KB);
  define_limit("pgdiode.idle_connection_timeout", "How long an unused connection to a mirror stays open.",
               &settings.idle_connection_timeout_ms, GUC_UNIT_MS);
  DefineCustomStringVariable("pgdiode.unhealthy_mirrors",
                             "Mirrors to ask last, as hostaddr:port with spaces between them.", nullptr,
                             &settings.unhealthy_mirrors, "", PGC_SIGHUP, 0, nullptr, nullptr, nullptr);
  MarkGUCPrefixReserved("pgdiode");
}

}  // namespace pgdiode::hub
