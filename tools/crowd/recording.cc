#include "tools/crowd/recording.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "base/fd.h"
#include "codec/packing/flat_wal.h"
#include "pgformat/record_scanner.h"

namespace pgdiode::crowd {

Recording::Recording(ByteView bytes) : bytes_(bytes), first_page_(packing::Field<PageHeader>(bytes, 0)) {}

Result<Recording> Recording::Map(const Path& file) {
  const Fd fd(open(file.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat facts {};
  if (fd.get() < 0 || fstat(fd.get(), &facts) != 0) return FailErrno("cannot open " + file.string());
  const auto size = static_cast<size_t>(facts.st_size);
  if (size < sizeof(PageHeader)) return Fail(file.string() + " holds no WAL");
  const void* bytes = mmap(nullptr, size, PROT_READ, MAP_SHARED | MAP_POPULATE, fd.get(), 0);
  if (bytes == MAP_FAILED) return FailErrno("cannot map " + file.string());
  return Recording({static_cast<const uint8_t*>(bytes), size});
}

Result<ByteView> Recording::Between(Lsn from, Lsn to) const {
  if (from < first_page_.address || to < from || to > first_page_.address + bytes_.size())
    return Fail("the recording lacks the WAL from " + FormatLsn(from) + " to " + FormatLsn(to));
  return bytes_.subspan(from - first_page_.address, to - from);
}

Result<std::vector<Lsn>> Recording::Commits() const {
  std::vector<Lsn> ends;
  RecordScanner scanner(layout(), first_page_.address);
  TRY(scanner.Feed(bytes_, [&](const WalRecord& record) {
    if (record.rmid == pg::kRmXactId) ends.push_back(record.end);  // The load aborts nothing.
  }));
  return ends;
}

}  // namespace pgdiode::crowd
