// Preloaded into a PostgreSQL, this sets its clock back by as many seconds as the file that PGDIODE_CALENDAR
// names has bytes. libfaketime will not do: it gives the true time to a signal handler that interrupts a
// wait, and for good to each process that a postmaster starts from there.
#include <sys/stat.h>
#include <sys/time.h>

#include <cstdlib>
#include <cstring>
#include <ctime>

namespace {

const char* path = "";

// The server moves its environment.
__attribute__((constructor)) void FindFile() {
  if (const char* const named = secure_getenv("PGDIODE_CALENDAR")) path = strdup(named);
}

}  // namespace

// NOLINTNEXTLINE(readability-identifier-naming,readability-inconsistent-declaration-parameter-name)
extern "C" int gettimeofday(timeval* now, void* /*zone*/) noexcept {
  struct stat file {};
  timespec real{};
  stat(path, &file);
  clock_gettime(CLOCK_REALTIME, &real);
  *now = {real.tv_sec - file.st_size, real.tv_nsec / 1000};
  return 0;
}
