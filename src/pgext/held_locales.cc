#include "pgext/held_locales.h"

#include <sys/mman.h>
#include <unistd.h>

#include <clocale>

#include "pgext/compat/server.h"
#include "pgext/shared/shim.h"

extern "C" {
#include <common/hashfn.h>
}

namespace pgdiode {
namespace {

// The start of glibc's struct __locale_data, which is one category of a locale.
struct LocaleCategory {
  const char* name;
  char* bytes;
  off_t size;
};

BulletinPage::Locales held_locales;

uint64_t HashOf(std::string_view bytes, uint64_t seed) {
  return hash_bytes_extended(reinterpret_cast<const unsigned char*>(bytes.data()),
                             static_cast<int>(bytes.size()), seed);
}

// glibc maps the file, so an edit in place would show. This puts a copy at the same address. It is shared
// memory, so that a fork has no page table to copy.
bool DetachFromFile(const LocaleCategory& category) {
  const size_t lead = reinterpret_cast<uintptr_t>(category.bytes) % sysconf(_SC_PAGESIZE);
  const size_t size = TYPEALIGN(sysconf(_SC_PAGESIZE), lead + category.size);
  void* const copy = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (copy == MAP_FAILED) return false;
  memcpy(copy, category.bytes - lead, size);
  if (mremap(copy, size, size, MREMAP_MAYMOVE | MREMAP_FIXED, category.bytes - lead) != MAP_FAILED)
    return true;
  munmap(copy, size);
  return false;
}

// Yields a digest of the locale, or 0. glibc keeps one that is never freed, and finds it again by its name.
uint64_t LoadForGood(const char* name) {
  locale_t locale = newlocale(LC_ALL_MASK, name, nullptr);
  if (locale == nullptr) return 0;
  uint64_t digest = 1;
  for (const int kind : {LC_COLLATE, LC_CTYPE, LC_MONETARY, LC_NUMERIC, LC_TIME}) {
    const auto& category = *reinterpret_cast<const LocaleCategory*>(locale->__locales[kind]);
    if (category.bytes == nullptr) continue;  // It is built in.
    if (!DetachFromFile(category)) return 0;
    digest = HashOf({category.bytes, static_cast<size_t>(category.size)}, digest);
  }
  return digest;
}

// A session that is older than the name's place in the list must load that locale by itself.
void HoldInSession(const char* name, BulletinPage::Locales::One loaded) {
  uint64_t postmasters = 0;
  BulletinOfMirror()->locales.Read([&](const BulletinPage::Locales& posted) {
    const BulletinPage::Locales::One* const found = posted.Find(loaded.name);
    postmasters = found != nullptr ? found->digest : 0;
  });
  if (loaded.digest == 0 || postmasters == 0 || loaded.digest == postmasters) return;
  ereport(FATAL, errcode(ERRCODE_SYSTEM_ERROR),
          errmsg_internal("terminating connection because locale \"%s\" has changed on this mirror's machine",
                          name));
}

void HoldLocales(const char* list, void* /*extra*/) {
  if (IsUnderPostmaster && MyBackendType != B_BACKEND) return;
  BulletinPage& bulletin = *BulletinOfMirror();
  for (std::string_view rest = list; !rest.empty() && held_locales.count < held_locales.all.size();) {
    const std::string_view word = rest.substr(0, rest.find(' '));
    rest.remove_prefix(std::min(rest.size(), word.size() + 1));
    if (held_locales.Find(HashOf(word, 0)) != nullptr) continue;
    std::array<char, 256> name{};
    word.copy(name.data(), name.size() - 1);
    const auto loaded = held_locales.all[held_locales.count++] = {HashOf(word, 0), LoadForGood(name.data())};
    if (IsUnderPostmaster) HoldInSession(name.data(), loaded);
  }
  if (!IsUnderPostmaster)
    bulletin.locales.Write([](BulletinPage::Locales& posted) { posted = held_locales; });
}

}  // namespace

void DefineHeldLocales() {
  static char* list = nullptr;
  if (BulletinOfMirror() == nullptr) return;
  DefineCustomStringVariable("pgdiode.locales", "The locales that this mirror keeps in memory.", nullptr,
                             &list, "", PGC_SIGHUP, GUC_NO_SHOW_ALL, nullptr, HoldLocales, nullptr);
}

}  // namespace pgdiode
