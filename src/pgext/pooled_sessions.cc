#include "pgext/pooled_sessions.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <new>
#include <string_view>

#include "pgext/compat/find_setting.h"
#include "pgext/shared/shim.h"

extern "C" {
#include <common/hashfn.h>
#include <libpq/pqformat.h>
}

namespace pgdiode {
namespace {

// Within this time, examples/pgbouncer-refresh.py has ended the clients that were told an old value.
constexpr int64_t kPoolRemembersNs = 10'000'000'000;
// That program must get in with the old values, and see the new ones after a RESET.
constexpr std::string_view kRefreshersSet = "SET application_name='pgbouncer-refresh';";
constexpr const char* kLabel = "pgdiode-pool-";

// The values that pooled sessions have begun with. Each session writes its own before it reads, which mends
// what a race has left.
struct PoolDefaults {
  struct Entry {
    std::atomic<uint64> setting;  // With the database and the role.
    std::atomic<uint64> value;
    std::atomic<int64_t> remembered_until;  // INT64_MAX until another has been seen.
  };
  std::array<Entry, 1024> entries;
  std::atomic<size_t> added;
};
PoolDefaults* pool_defaults = nullptr;

struct LoginSetting {
  const char* name;
  const config_generic* state;
  uint64 value;  // What the client may have logged in with.
};

struct {
  TimestampTz marked_in = 0;  // As each of these: the start of a message from the client.
  TimestampTz next_message = 0;
  uint32 defaults = 0;  // A digest of the values that the session began with.
  std::array<LoginSetting, 5> settings{
      {{"TimeZone"}, {"DateStyle"}, {"IntervalStyle"}, {"standard_conforming_strings"}, {"client_encoding"}}};
} pooled;

uint64 HashOfText(const char* text, uint64 seed = 0) {
  return hash_bytes_extended(reinterpret_cast<const unsigned char*>(text), static_cast<int>(strlen(text)),
                             seed);
}

uint64 PresentValue(const char* name) { return HashOfText(GetConfigOption(name, false, false)); }

// Notes the setting's default. Returns whether its present value is one that has just ceased to be that.
bool NoteDefaultOfPool(const char* name) {
  const uint64 setting = HashOfText(name, uint64{MyDatabaseId} << 32 | GetSessionUserId());
  const uint64 by_default = HashOfText(GetConfigOptionResetString(name));
  const int64_t now = UptimeNs();
  bool known = false;
  bool outdated = false;
  for (PoolDefaults::Entry& entry : pool_defaults->entries) {
    if (entry.setting != setting) continue;
    if (entry.value == by_default) {
      known = true;
      entry.remembered_until = INT64_MAX;
    } else {
      entry.remembered_until = std::min(entry.remembered_until.load(), now + kPoolRemembersNs);
      outdated |= entry.value == PresentValue(name) && now < entry.remembered_until;
    }
  }
  if (!known) {
    PoolDefaults::Entry& entry =
        pool_defaults->entries[pool_defaults->added++ % pool_defaults->entries.size()];
    entry.setting = 0;
    entry.value = by_default;
    entry.remembered_until = INT64_MAX;
    entry.setting = setting;
  }
  return outdated;
}

void EndPooledSession(const char* name, const char* cause) {
  ereport(FATAL, errcode(ERRCODE_ADMIN_SHUTDOWN),
          errmsg_internal("terminating connection because its %s might not be as on the plant", name),
          errdetail_internal(
              "%s, and PgBouncer does not say whether the client logged in with the old value.", cause),
          errhint("Connect again."));
}

// Letter for letter, PgBouncer writes SET TimeZone='UTC';
bool IsWrittenAsByPooler(const PlannedStmt& statement, std::string_view text, const char* name) {
  const size_t end = static_cast<size_t>(statement.stmt_location) + statement.stmt_len;
  return statement.stmt_location >= 0 && end < text.size() && text[end] == ';' && text.starts_with("SET ") &&
         text.ends_with("';") && text.substr(statement.stmt_location).starts_with(psprintf("SET %s='", name));
}

// PgBouncer gives a login with no application_name the one that the pool's first server reported. If each
// server reports another, it must always SET that. So the next message is its own, and never the client's.
void ReportLabel() {
  StringInfoData message;
  pq_beginmessage(&message, 'S');
  pq_sendstring(&message, "application_name");
  pq_sendstring(&message, psprintf("%s%x-%x-%x", kLabel, pooled.defaults, MyProcPid,
                                   static_cast<uint32>(MyStartTimestamp)));
  pq_endmessage(&message);
}

// Whether the label that PgBouncer passes on is from a server with other defaults, which it remembers too.
bool HasOutdatedLabel(std::string_view sets) {
  return sets.find(psprintf("='%s", kLabel)) != std::string_view::npos &&
         sets.find(psprintf("='%s%x-", kLabel, pooled.defaults)) == std::string_view::npos;
}

}  // namespace

void ShareDefaultsOfPools() {
  void* const memory =
      mmap(nullptr, sizeof(PoolDefaults), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) ereport(FATAL, errmsg_internal("could not map shared memory: %m"));
  pool_defaults = new (memory) PoolDefaults;
}

void NotePoolersSet(const PlannedStmt& statement, const char* text) {
  const char* const name = reinterpret_cast<const VariableSetStmt*>(statement.utilityStmt)->name;
  if (name == nullptr) return;
  if (pooled.marked_in == 0 && std::string_view(name) == "pgdiode.pooled") {
    for (LoginSetting& setting : pooled.settings) {
      setting = {setting.name, FindSetting(setting.name), PresentValue(setting.name)};
      NoteDefaultOfPool(setting.name);
      pooled.defaults = hash_combine(pooled.defaults, static_cast<uint32>(setting.value));
    }
    if (MyProcPort != nullptr && *application_name == '\0') ReportLabel();
    pooled.marked_in = GetCurrentStatementStartTimestamp();
  }
  if (GetCurrentStatementStartTimestamp() != pooled.next_message) return;
  const std::string_view all = text;
  if (all.find(kRefreshersSet) != std::string_view::npos) return;
  if (std::string_view(application_name).starts_with(kLabel))
    SetConfigOption("application_name", nullptr, PGC_USERSET, PGC_S_SESSION);
  for (LoginSetting& setting : pooled.settings) {
    if (pg_strcasecmp(name, setting.name) != 0 || !IsWrittenAsByPooler(statement, all, setting.name))
      continue;
    if (NoteDefaultOfPool(setting.name) || HasOutdatedLabel(all))
      EndPooledSession(setting.name, "The plant has just changed it");
    setting.value = PresentValue(setting.name);
    // On a pool's first server, these may be the client's own SETs, which a RESET should undo.
    if (all.find("SET application_name='") != std::string_view::npos)
      SetConfigOption(setting.name, GetConfigOption(setting.name, false, false), PGC_USERSET, PGC_S_CLIENT);
  }
}

void EndIfLoginSettingIsLost() {
  if (pooled.marked_in == 0) return;
  if (pooled.next_message == 0 && GetCurrentStatementStartTimestamp() != pooled.marked_in)
    pooled.next_message = GetCurrentStatementStartTimestamp();
  for (const LoginSetting& setting : pooled.settings) {
    if (setting.state->source < PGC_S_CLIENT && PresentValue(setting.name) != setting.value)
      EndPooledSession(setting.name, "A RESET or the plant has changed it");
  }
}

}  // namespace pgdiode
