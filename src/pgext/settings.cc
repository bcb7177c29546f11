#include "pgext/settings.h"

#include "pgext/compat/find_setting.h"
#include "pgext/file_events.h"
#include "pgext/history/tables.h"
#include "pgext/hub_sessions.h"
#include "pgext/overloads.h"
#include "pgext/self_test.h"
#include "pgext/shared/hub_login.h"
#include "pgext/shared/shim.h"
#include "pgext/zone_offsets.h"

extern "C" {
#include <storage/sinval.h>
#include <utils/inval.h>
}

namespace pgdiode {
namespace {

BulletinPage::Notice shown;
TimestampTz state_shown_in = 0;  // That statement's start.

void TakeNotice() {
  const int64_t age = std::max<int64_t>(0, GetCurrentTimestamp() - GetCurrentStatementStartTimestamp());
  const int64_t began = UptimeNs() - 1000 * age;
  BulletinOfMirror()->state.Read(
      [&](const BulletinPage::State& state) { shown = state.For(began, UptimeNs()); });
}

const char* ShowState() {
  TakeNotice();
  state_shown_in = GetCurrentStatementStartTimestamp();
  return shown.state.data();
}

// A statement that has asked for the state gets the reason for that one.
const char* ShowReason() {
  if (state_shown_in != GetCurrentStatementStartTimestamp()) TakeNotice();
  return shown.reason.data();
}

const char* ShowRuns() {
  static ServedHistory::Text text;
  BulletinOfMirror()->history.Read([](const ServedHistory::Text& posted) { text = posted; });
  return text.data();
}

// Hubs read pgdiode.runs under this name, which is the one that mirrors and hubs of 0.5.1 have for it.
const char* ShowHistory() { return ServesHubsScans() ? ShowRuns() : kept::IsHistoryOn() ? "on" : "off"; }

// Each change of a catalog reaches a session as such a message.
const char* ShowChanges() {
  AcceptInvalidationMessages();
  return psprintf(UINT64_FORMAT " " INT64_FORMAT, SharedInvalidMessageCounter, PgReloadTime);
}

char* zone_of_offsets = nullptr;

// Empty for a name that is no zone's, or whose zone this mirror refuses.
const char* ShowZoneOffsets() {
  const pg_tz* const zone = *zone_of_offsets == '\0' ? nullptr : FindZoneUnlessMissing(zone_of_offsets);
  return zone == nullptr ? "" : ZoneOffsets(zone);
}

// The plant's can change at any failover. Only the titles of running processes would need a restart.
void LetClusterNameBeReloaded() {
  config_generic* const found = FindSetting("cluster_name");
  RequireLayout(found != nullptr && found->context == PGC_POSTMASTER, "settings");
  found->context = PGC_SIGHUP;
}

char* plant_settings = nullptr;
TimestampTz plant_settings_changed_in = 0;  // That transaction's start.

void NotePlantSettings(const char* digest, void* /*extra*/) {
  if (plant_settings != nullptr && strcmp(digest, plant_settings) != 0 && IsTransactionOrTransactionBlock())
    plant_settings_changed_in = GetCurrentTransactionStartTimestamp();
}

const char* ShowPlantSettings() {
  return plant_settings_changed_in == GetCurrentTransactionStartTimestamp() ? "changed" : "unchanged";
}

}  // namespace

// Anybody may set them, as any custom setting. It changes nothing.
void DefineSettings() {
  static char* state = nullptr;
  static char* reason = nullptr;
  static char* history = nullptr;
  static char* changes = nullptr;
  if (BulletinOfMirror() == nullptr) return;
  kept::DefineHistorySettings(ShowHistory);
  DefineCustomStringVariable("pgdiode.state", "The state of this mirror.", nullptr, &state, "", PGC_USERSET,
                             GUC_NO_SHOW_ALL, nullptr, nullptr, ShowState);
  DefineCustomStringVariable("pgdiode.reason", "Why it is in that state.", nullptr, &reason, "", PGC_USERSET,
                             GUC_NO_SHOW_ALL, nullptr, nullptr, ShowReason);
  DefineCustomStringVariable("pgdiode.runs", "Which of the plant's histories it serves.", nullptr, &history,
                             "", PGC_USERSET, GUC_NO_SHOW_ALL, nullptr, nullptr, ShowRuns);
  DefineCustomStringVariable("pgdiode.changes",
                             "Stays the same while this session's catalogs and settings do.", nullptr,
                             &changes, "", PGC_USERSET, GUC_NO_SHOW_ALL, nullptr, nullptr, ShowChanges);
  DefineCustomStringVariable("pgdiode.zone_offsets", "The rules of the time zone that it is set to.", nullptr,
                             &zone_of_offsets, "", PGC_USERSET, GUC_NO_SHOW_ALL, nullptr, nullptr,
                             ShowZoneOffsets);
  DefineCustomStringVariable("pgdiode.plant_settings", "Whether those have changed during this transaction.",
                             nullptr, &plant_settings, "", PGC_SIGHUP, GUC_NO_SHOW_ALL, nullptr,
                             NotePlantSettings, ShowPlantSettings);
  static bool checks_calls = true;
  DefineCustomBoolVariable(kChecksCallsSetting, "It limits what a person without a route may call.", nullptr,
                           &checks_calls, true, PGC_INTERNAL, GUC_NO_SHOW_ALL, nullptr, nullptr, nullptr);
  DefineOverloads();
  LetClusterNameBeReloaded();
}

}  // namespace pgdiode
