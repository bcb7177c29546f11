// It links with nothing but the C library, so that the standby's extension can use it too.
#pragma once

#include <link.h>
#include <sys/mman.h>

#include <span>

namespace pgdiode {

// Locks the program's code and constants, and then the code of its libraries, in memory. Readers that scan a
// large database would otherwise have the kernel evict them, and each page would come back through the queue
// of a busy disk. What RLIMIT_MEMLOCK has no room for stays as it was.
inline void KeepCodeResident() {
  const auto lock = [](dl_phdr_info* object, size_t /*size*/, void* /*argument*/) {
    const bool is_program = object->dlpi_name[0] == '\0';
    for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
      if (segment.p_type != PT_LOAD || (segment.p_flags & PF_W) != 0) continue;
      // NOLINTNEXTLINE(performance-no-int-to-ptr): the loader gives addresses as numbers.
      const void* start = reinterpret_cast<void*>(object->dlpi_addr + segment.p_vaddr);
      if (is_program || (segment.p_flags & PF_X) != 0) mlock(start, segment.p_memsz);
    }
    return 0;
  };
  dl_iterate_phdr(lock, nullptr);
}

}  // namespace pgdiode
