#include "pgext/shim/bulletin_calls.h"

#include <fcntl.h>

#include <algorithm>

#include "pgext/shared/shim.h"
#include "pgext/shim/inherited.h"

namespace pgdiode {
namespace {

BulletinPage* page = nullptr;
pid_t postmaster = 0;

[[gnu::constructor]] void MapBulletin() {
  page = MapInherited<BulletinPage>();
  postmaster = getpid();
}

// Checking the settings takes a descriptor, and a postmaster that finds none exits. It had better skip them.
bool CanCheckSettings() {
  if (getpid() != postmaster) return true;
  const int file = open("/", O_PATH | O_CLOEXEC);
  if (file < 0) ++page->failed_loads;
  return file >= 0 && close(file) == 0;
}

}  // namespace

// A stream in memory takes no descriptor.
void* StreamOf(std::string_view text) {
  FILE* stream = fmemopen(nullptr, text.size() + 1, "w+");
  if (stream == nullptr ||
      (fwrite(text.data(), 1, text.size(), stream) == text.size() && fseek(stream, 0, SEEK_SET) == 0))
    return stream;
  fclose(stream);
  return nullptr;
}

bool OpenPosted(const char* path, const char* mode, void** stream) {
  if (page == nullptr || mode[0] != 'r') return false;
  const std::string_view whole = path;
  for (size_t index = 0; index < BulletinPage::kFiles.size(); ++index) {
    const std::string_view name = BulletinPage::kFiles[index];
    if (!whole.ends_with(name) || (whole != name && whole[whole.size() - name.size() - 1] != '/')) continue;
    *stream = nullptr;
    if (name == "postgresql.conf" && !CanCheckSettings()) return true;
    FILE* copy = nullptr;
    page->files[index].Read([&](const BulletinPage::File& file) {
      if (copy != nullptr) fclose(copy);
      copy = static_cast<FILE*>(StreamOf(file.View()));
    });
    *stream = copy;
    return true;
  }
  return false;
}

BulletinPage* BulletinOfMirror() { return page; }

bool MirrorIsSilent() {
  int64_t expiry = INT64_MAX;
  if (page != nullptr) page->state.Read([&](const BulletinPage::State& state) { expiry = state.expiry; });
  return UptimeNs() >= expiry;
}

}  // namespace pgdiode
