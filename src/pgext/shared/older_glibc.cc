// The shim and the extension load into a PostgreSQL that may run in an older system's root directory, back to
// glibc 2.28. The linker's --wrap sends their calls of newer symbols here.
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdarg>
#include <cstdint>
#include <cstdio>

// Up to 2.33 these three were in libdl, which PostgreSQL links, with the architecture's first version.
#if defined(__x86_64__)
asm(".symver OldDlsym, dlsym@GLIBC_2.2.5\n.symver OldDladdr, dladdr@GLIBC_2.2.5\n.symver OldDlopen, "
    "dlopen@GLIBC_2.2.5");
#elif defined(__aarch64__)
asm(".symver OldDlsym, dlsym@GLIBC_2.17\n.symver OldDladdr, dladdr@GLIBC_2.17\n.symver OldDlopen, "
    "dlopen@GLIBC_2.17");
#else
asm(".set OldDlsym, __real_dlsym\n.set OldDladdr, __real_dladdr\n.set OldDlopen, __real_dlopen");
#endif

extern "C" void* OldDlsym(void* library, const char* name);
extern "C" void* OldDlopen(const char* path, int flags);
extern "C" int OldDladdr(const void* address, void* info);
// From 2.38 on, the headers rename these.
extern "C" uint64_t OldStrtoul(const char* text, char** end, int base) asm("strtoul");
extern "C" int OldVsscanf(const char* text, const char* format, va_list values) asm("__isoc99_vsscanf");

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming,cert-dcl37-c,cert-dcl51-cpp)
#pragma GCC visibility push(hidden)
extern "C" {

void* __wrap_dlsym(void* library, const char* name) { return OldDlsym(library, name); }
void* __wrap_dlopen(const char* path, int flags) { return OldDlopen(path, flags); }
int __wrap_dladdr(const void* address, void* info) { return OldDladdr(address, info); }

// These became functions in 2.33.
int __wrap_fstat(int fd, void* facts) { return static_cast<int>(syscall(SYS_fstat, fd, facts)); }
int __wrap_stat(const char* path, void* facts) {
  return static_cast<int>(syscall(SYS_newfstatat, AT_FDCWD, path, facts, 0));
}
int __wrap_lstat(const char* path, void* facts) {
  return static_cast<int>(syscall(SYS_newfstatat, AT_FDCWD, path, facts, AT_SYMLINK_NOFOLLOW));
}

// These moved from librt in 2.34. The kernel's timer is an int, so the caller's timer_t must start as zero.
int __wrap_timer_create(int clock, void* event, void* timer) {
  return static_cast<int>(syscall(SYS_timer_create, clock, event, timer));
}
int __wrap_timer_settime(void* timer, int flags, const void* value, void* before) {
  return static_cast<int>(syscall(SYS_timer_settime, timer, flags, value, before));
}

// These came with 2.38.
size_t __wrap_strlcpy(char* to, const char* from, size_t size) { return snprintf(to, size, "%s", from); }
uint64_t __wrap___isoc23_strtoul(const char* text, char** end, int base) {
  return OldStrtoul(text, end, base);
}
uint64_t __wrap___isoc23_strtoull(const char* text, char** end, int base) {
  return OldStrtoul(text, end, base);
}
int __wrap___isoc23_sscanf(const char* text, const char* format, ...) {
  va_list values;
  va_start(values, format);
  const int count = OldVsscanf(text, format, values);
  va_end(values);
  return count;
}

// A failed at() or substr() is all that would need libstdc++, and nothing here could catch it.
[[noreturn]] void __wrap__ZSt24__throw_out_of_range_fmtPKcz() { __builtin_abort(); }
}
#pragma GCC visibility pop
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming,cert-dcl37-c,cert-dcl51-cpp)
