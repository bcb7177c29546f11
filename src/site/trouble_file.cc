#include "site/trouble_file.h"

#include <fcntl.h>

#include <charconv>

#include "ops/node/node.h"
#include "site/subprocess.h"

namespace pgdiode {

// NOLINTBEGIN(concurrency-mt-unsafe): there is no other thread
Result<TroubleFile> TroubleFile::Open() {
  if (const char* const path = getenv(kSiteTroubleVariable)) {
    const std::string name = Path(path).filename();
    int descriptor = -1;
    std::from_chars(name.data(), name.data() + name.size(), descriptor);
    if (fcntl(descriptor, F_GET_SEALS) >= 0) return TroubleFile(Fd(descriptor));
  }
  Fd file = TRY(MemoryFile(""));
  if (fcntl(file.get(), F_SETFD, 0) != 0 || setenv(kSiteTroubleVariable, PathOf(file).c_str(), 1) != 0)
    return FailErrno("cannot hand a file to this service's programs");
  return TroubleFile(std::move(file));
}
// NOLINTEND(concurrency-mt-unsafe)

Result<> TroubleFile::Show(std::string_view trouble) const {
  if (pwrite(file_.get(), trouble.data(), trouble.size(), 0) != std::ssize(trouble) ||
      ftruncate(file_.get(), std::ssize(trouble)) != 0)
    return FailErrno("cannot show this service's trouble");
  return {};
}

}  // namespace pgdiode
