#include "pgext/reader_memory.h"

#include <sys/resource.h>

#include <algorithm>
#include <climits>
#include <utility>

// A hub's library has this file too, so it does without compat/server.h. The others need this header first.
extern "C" {
#include <postgres.h>
}

extern "C" {
#include <utils/guc.h>
}

namespace pgdiode {
namespace {

int reader_memory_mb = 0;

}  // namespace

void DefineReaderMemory() {
  DefineCustomIntVariable("pgdiode.reader_memory",
                          "The most private memory that a reader's process may take.", nullptr,
                          &reader_memory_mb, INT_MAX, 1, INT_MAX, PGC_POSTMASTER,
                          GUC_UNIT_MB | GUC_NO_SHOW_ALL, nullptr, nullptr, nullptr);
}

void LimitReaderMemory() {
  static bool limited = false;
  if (std::exchange(limited, true)) return;
  rlimit limit{};
  getrlimit(RLIMIT_DATA, &limit);
  limit.rlim_cur = std::min(limit.rlim_cur, static_cast<rlim_t>(reader_memory_mb) << 20);
  if (setrlimit(RLIMIT_DATA, &limit) != 0)
    ereport(FATAL, errmsg_internal("could not limit the memory of a reader: %m"));
}

}  // namespace pgdiode
