#include "pagestore/slice_reader.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/fd.h"
#include "pagestore/control_file.h"

namespace pgdiode {

Result<Slice> SliceReader::Read(std::string_view path, uint32_t first_page, From from) {
  Slice slice{path, first_page};
  const auto failure = [&] {
    const bool lasting = errno == EIO || errno == EBADMSG || errno == EUCLEAN || errno == EISDIR;
    auto failed = FailErrno(fmt::format("cannot read {}", path), "check the disk, and who owns the file");
    return lasting ? FailDamaged(failed.value().message) : failed;
  };
  const Fd file(open((pgdata_ / path).c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  if (!file && (errno == ENOENT || errno == ENOTDIR)) return slice;
  struct stat info {};
  if (!file || fstat(file.get(), &info) != 0) return failure();
  slice.file_bytes = info.st_size;

  const auto read = [&](int flags) -> ssize_t {
    if (fcntl(file.get(), F_SETFL, flags) != 0) return -1;
    return TEMP_FAILURE_RETRY(
        pread(file.get(), buffer().data(), Slice::kBytes, static_cast<off_t>(first_page * kPageBytes)));
  };
  ssize_t got = read(from == From::kDisk ? O_DIRECT : 0);
  if (got < 0 && errno == EINVAL) got = read(0);
  if (got < 0) return failure();
  slice.bytes = buffer().first(got);
  return slice;
}

}  // namespace pgdiode
