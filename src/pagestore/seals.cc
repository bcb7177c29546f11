#include "pagestore/seals.h"

#include "base/fd.h"
#include "pagestore/stamps.h"

namespace pgdiode {

PageSeal SealOf(const Expectation& file, uint32_t page) {
  std::array<uint8_t, sizeof(PageSeal)> bytes{};
  if ((page + 1) * bytes.size() <= file.image.size()) file.image.bytes().Read(page * bytes.size(), bytes);
  return std::bit_cast<PageSeal>(bytes);
}

void SetSeal(Manifest& manifest, std::string_view path, uint32_t page, const PageSeal& seal) {
  manifest.Edit(path).image.Write(manifest.blocks(), page * sizeof seal,
                                  std::bit_cast<std::array<uint8_t, sizeof seal>>(seal));
}

void ApplySealRecord(Manifest& manifest, const SealRecord& record) {
  const std::string_view path(record.path.data(), strnlen(record.path.data(), record.path.size()));
  const Expectation* file = record.crc == record.Crc() ? manifest.Find(path) : nullptr;
  if (file == nullptr || record.page >= file->tags.size()) return;
  // The copy has inherited the seal of its source, which no disk has had a part in.
  if (record.copied && SealOf(*file, record.page).head == record.seal.head) return;
  SetSeal(manifest, path, record.page, record.seal);
  // The WAL does not say which LSN an extension's record gives a page.
  const PageTag tag = file->tags[record.page];
  if ((tag & ~kNotAllVisible) == kUnlearnedTag && record.lsn >= kFirstComparedLsn &&
      record.lsn == file->unsettled_pages.WrittenAt(record.page))
    manifest.Edit(path).tags.Set(manifest.blocks(), record.page,
                                 (tag & kNotAllVisible) | TagOfLsn(record.lsn));
}

Result<uint64_t> SealLog::End() const {
  return TRY(ReadStamp(path_)).value_or(FileStamp{}).bytes / sizeof(SealRecord) * sizeof(SealRecord);
}

Result<> SealLog::ApplyUpTo(uint64_t end, Manifest& manifest) {
  constexpr size_t kRecordsAtOnce = 512;
  if (end < applied_) applied_ = 0;  // Another file has been put in its place.
  if (end == applied_) return {};
  const Fd log(open(path_.c_str(), O_RDONLY | O_CLOEXEC));
  if (!log) return FailErrno("cannot open " + path_.string());
  if (const off_t data = lseek(log.get(), static_cast<off_t>(applied_), SEEK_DATA); data > 0)
    applied_ = std::min<uint64_t>(data, end);
  while (applied_ < end) {
    std::vector<SealRecord> records(
        std::min<uint64_t>(kRecordsAtOnce, (end - applied_) / sizeof(SealRecord)));
    const size_t bytes = records.size() * sizeof(SealRecord);
    // Records that the disk cannot give are lost, as damaged ones are. They must not stop all other checks.
    if (pread(log.get(), records.data(), bytes, static_cast<off_t>(applied_)) < 0) records.clear();
    for (const SealRecord& record : records) ApplySealRecord(manifest, record);
    TRY(manifest.blocks().Check());
    applied_ += bytes;
  }
  return {};
}

void SealLog::FreeApplied() const {
  if (const Fd log(open(path_.c_str(), O_WRONLY | O_CLOEXEC)); log && applied_ > 0)
    fallocate(log.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, static_cast<off_t>(applied_));
}

Result<> SealLog::RemoveIfApplied() {
  if (TRY(End()) != applied_) return {};
  applied_ = 0;
  return RealDisk().Remove(path_);
}

}  // namespace pgdiode
