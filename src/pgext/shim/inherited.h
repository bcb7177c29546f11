#pragma once

#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <cstring>

namespace pgdiode {

// Maps the memory that the mirror has passed on as Page::kFd. The postmaster's children inherit the mapping.
// Null in a server that no mirror has started, which may have some other file under that number.
template <typename Page>
Page* MapInherited() {
  std::array<char, 64> link{};
  std::array<char, 64> file{};
  snprintf(link.data(), link.size(), "/proc/self/fd/%d", Page::kFd);
  if (readlink(link.data(), file.data(), file.size() - 1) < 0 || !strstr(file.data(), Page::kName))
    return nullptr;
  void* page = mmap(nullptr, sizeof(Page), PROT_READ | PROT_WRITE, MAP_SHARED, Page::kFd, 0);
  if (page == MAP_FAILED) _exit(127);
  madvise(page, sizeof(Page), MADV_DONTDUMP);  // A core dump would fill all that is unused.
  return static_cast<Page*>(page);
}

}  // namespace pgdiode
