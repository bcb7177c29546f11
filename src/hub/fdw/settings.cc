#include "hub/fdw/settings.h"

#include "hub/fdw/server.h"

extern "C" {
#include <utils/guc.h>
#include <utils/plancache.h>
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
  define_switch("pgdiode.history", "Adds the rows that the mirrors have kept to their tables.",
                &settings.history);
  DefineCustomBoolVariable(
      "pgdiode.allow_mixed_joins", "Lets a join pair the rows of different historians without saying so.",
      nullptr, &settings.allow_mixed_joins, false, PGC_USERSET, 0, nullptr,
      [](bool allowed, void* /*extra*/) {
        if (settings.allow_mixed_joins && !allowed) ResetPlanCache();
      },
      nullptr);
  DefineCustomBoolVariable(
      "pgdiode.pushdown", "Runs joins, groups, windows and limits on the mirrors.", nullptr,
      &settings.pushdown, true, PGC_USERSET, 0, nullptr,
      [](bool on, void* /*extra*/) {
        if (settings.pushdown != on) ResetPlanCache();
      },
      nullptr);
  define_limit("pgdiode.max_pull", "The most that a session may hold of the mirrors' rows.",
               &settings.max_pull_kb, GUC_UNIT_KB);
  define_limit("pgdiode.idle_connection_timeout", "How long an unused connection to a mirror stays open.",
               &settings.idle_connection_timeout_ms, GUC_UNIT_MS);
  DefineCustomStringVariable("pgdiode.unhealthy_mirrors",
                             "Mirrors to ask last, as hostaddr:port with spaces between them.", nullptr,
                             &settings.unhealthy_mirrors, "", PGC_SIGHUP, 0, nullptr, nullptr, nullptr);
  DefineCustomBoolVariable("pgdiode.locale_chosen", "The hub's locale applies where the plants' differ.",
                           nullptr, &settings.locale_chosen, false, PGC_SIGHUP, 0, nullptr, nullptr, nullptr);
  DefineCustomStringVariable("pgdiode.followed_settings",
                             "Settings to read on the plants, with commas between them.", nullptr,
                             &settings.followed_settings, "", PGC_SIGHUP, 0, nullptr, nullptr, nullptr);
  DefineCustomStringVariable("pgdiode.chosen_settings",
                             "Settings that the operator decides, with commas between them.", nullptr,
                             &settings.chosen_settings, "", PGC_SIGHUP, 0, nullptr, nullptr, nullptr);
  const auto check_plans_again = [](const char* value, void* /*extra*/) {
    if (*value != '\0') ResetPlanCache();
  };
  DefineCustomStringVariable(
      "pgdiode.unchosen_settings",
      "Settings that neither the plants nor the operator decide, with commas between them.", nullptr,
      &settings.unchosen_settings, "", PGC_SIGHUP, 0, nullptr, check_plans_again, nullptr);
  MarkGUCPrefixReserved("pgdiode");
}

}  // namespace pgdiode::hub
