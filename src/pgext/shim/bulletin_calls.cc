// The standby's side of process/bulletin.h. It needs no header of PostgreSQL's: it uses none of its
// structures, and only names and numbers that are the same in versions 14 to 18.
#include "bulletin_calls.h"

#include <fcntl.h>

#include <algorithm>

#include "bulletin_page.h"
#include "inherited.h"

// They are weak, so that the library loads into any program.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
[[gnu::weak]] extern void (*emit_log_hook)(void* error);
[[gnu::weak]] extern bool IsUnderPostmaster;
[[gnu::weak]] extern void* MyProcPort;
[[gnu::weak]] extern uint32_t MyDatabaseId;
[[gnu::weak]] int geterrcode();
[[gnu::weak]] int64_t GetCurrentTimestamp();  // In microseconds, as the next.
[[gnu::weak]] int64_t GetCurrentStatementStartTimestamp();
[[gnu::weak]] void DefineCustomStringVariable(const char* name, const char* summary, const char* details,
                                              char** value, const char* initial, int context, int flags,
                                              void* on_check, void* on_assign, const char* (*on_show)());
// The start of config_generic, from utils/guc_tables.h.
struct Setting {
  const char* name;
  int context;
};
[[gnu::weak]] Setting** get_guc_variables(int* count);  // From version 16 on, it sets the count.
[[gnu::weak]] int GetNumConfigOptions();                // Up to version 15.
}
// NOLINTEND(readability-identifier-naming)

namespace pgdiode {
namespace {

constexpr int kAnybodyMaySet = 6;  // PGC_USERSET, as for any custom setting. It changes nothing.
constexpr int kUnlisted = 4;       // GUC_NO_SHOW_ALL

BulletinPage* page = nullptr;
void (*next_log_hook)(void*) = nullptr;
BulletinPage::Notice shown;
int64_t state_shown_in = 0;  // That statement's start.

void TakeNotice() {
  const int64_t age = std::max<int64_t>(0, GetCurrentTimestamp() - GetCurrentStatementStartTimestamp());
  const int64_t began = UptimeNs() - 1000 * age;
  page->state.Read([&](const BulletinPage::State& state) { shown = state.For(began, UptimeNs()); });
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

void NoteLogged(void* error) {
  // What a session or its worker logs must not pass for the server's own word.
  if (MyProcPort != nullptr || MyDatabaseId != 0) dup2(STDOUT_FILENO, STDERR_FILENO);
  if (!IsUnderPostmaster && geterrcode() == kInvalidValue) ++page->failed_loads;
  if (next_log_hook != nullptr) next_log_hook(error);
}

// The plant's can change at any failover. Only the titles of running processes would need a restart.
void LetClusterNameBeReloaded() {
  constexpr int kReloadable = 2;  // PGC_SIGHUP
  int count = &GetNumConfigOptions != nullptr ? GetNumConfigOptions() : 0;
  Setting** const settings = get_guc_variables(&count);
  for (int index = 0; index < count; ++index) {
    if (std::string_view(settings[index]->name) == "cluster_name") settings[index]->context = kReloadable;
  }
}

// The postmaster reads pg_hba.conf after it has loaded extensions, and before it starts any session. A hook
// of PostgreSQL's would depend on every extension calling the one before it.
void DefineSettings() {
  static char* state = nullptr;
  static char* reason = nullptr;
  DefineCustomStringVariable("pgdiode.state", "The state of this mirror.", nullptr, &state, "",
                             kAnybodyMaySet, kUnlisted, nullptr, nullptr, ShowState);
  DefineCustomStringVariable("pgdiode.reason", "Why it is in that state.", nullptr, &reason, "",
                             kAnybodyMaySet, kUnlisted, nullptr, nullptr, ShowReason);
  LetClusterNameBeReloaded();
  next_log_hook = emit_log_hook;
  emit_log_hook = NoteLogged;
  page->heeded = true;
}

[[gnu::constructor]] void MapBulletin() {
  if (&IsUnderPostmaster != nullptr) page = MapInherited<BulletinPage>();
}

// Checking the settings takes a descriptor, and a postmaster that finds none exits. It had better skip them.
bool CanCheckSettings() {
  if (IsUnderPostmaster) return true;
  const int file = open("/", O_PATH | O_CLOEXEC);
  if (file < 0) ++page->failed_loads;
  return file >= 0 && close(file) == 0;
}

// A stream in memory takes no descriptor.
FILE* Copy(const BulletinPage::File& file) {
  const size_t size = std::min<size_t>(file.size, file.text.size());
  FILE* stream = fmemopen(nullptr, size + 1, "w+");
  if (stream == nullptr ||
      (fwrite(file.text.data(), 1, size, stream) == size && fseek(stream, 0, SEEK_SET) == 0))
    return stream;
  fclose(stream);
  return nullptr;
}

}  // namespace

bool OpenPosted(const char* path, const char* mode, void** stream) {
  if (page == nullptr || mode[0] != 'r') return false;
  const std::string_view whole = path;
  for (size_t index = 0; index < BulletinPage::kFiles.size(); ++index) {
    const std::string_view name = BulletinPage::kFiles[index];
    if (!whole.ends_with(name) || (whole != name && whole[whole.size() - name.size() - 1] != '/')) continue;
    if (name == "pg_hba.conf" && !page->heeded) DefineSettings();
    *stream = nullptr;
    if (name == "postgresql.conf" && !CanCheckSettings()) return true;
    FILE* copy = nullptr;
    page->files[index].Read([&](const BulletinPage::File& file) {
      if (copy != nullptr) fclose(copy);
      copy = Copy(file);
    });
    *stream = copy;
    return true;
  }
  return false;
}

int64_t EarlierCommit() { return page != nullptr ? page->earlier_commit.load() : 0; }

uint64_t LastCatalogCommit() { return page != nullptr ? page->catalog_commit.load() : 0; }

bool DatabaseIsClosed() {
  bool closed = false;
  if (page != nullptr)
    page->closed.Read(
        [&](const BulletinPage::Databases& databases) { closed = databases.Has(MyDatabaseId); });
  return closed;
}

bool MirrorIsSilent() {
  int64_t expiry = INT64_MAX;
  if (page != nullptr) page->state.Read([&](const BulletinPage::State& state) { expiry = state.expiry; });
  return UptimeNs() >= expiry;
}

}  // namespace pgdiode
