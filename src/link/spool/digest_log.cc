#include "link/spool/digest_log.h"

#include "link/spool/backfill_run.h"
#include "link/spool/state_file.h"

namespace pgdiode {
namespace {

// A frame ends with each WAL segment, and every size of segment is a multiple of this.
constexpr Lsn kSmallestWalSegment = 1 << 20;

Bytes Encode(const DigestLog::Entry& entry) {
  Bytes content;
  ByteWriter out(content);
  out.U64(entry.system_id);
  out.Time(entry.time);
  entry.point.Write(out);
  return WrapRecord(content);
}

size_t EntrySize() { return Encode({}).size(); }

}  // namespace

void DigestLog::Note(const FrameHeader& header) {
  // A backfill goes back, but leaves what was shipped beyond it true.
  if (header.kind != FrameKind::kLog || IsBackfillRun(header.place.segment.run)) return;
  const std::lock_guard lock(mutex_);
  if (last_ && last_->point.lsn < header.start) unsynced_.push_back(*last_);
  last_ = {header.system_id, header.time, header.point()};
  if (header.end % kSmallestWalSegment == 0) unsynced_.push_back(*std::exchange(last_, std::nullopt));
}

Result<> DigestLog::Sync() {
  const std::lock_guard one_at_a_time(sync_mutex_);
  std::unique_lock lock(mutex_);
  const std::vector<Entry> entries = unsynced_;
  lock.unlock();
  if (entries.empty()) return {};
  TRY(Append(entries));
  lock.lock();
  unsynced_.erase(unsynced_.begin(), unsynced_.begin() + std::ssize(entries));
  return {};
}

Result<> DigestLog::Append(const std::vector<Entry>& entries) {
  auto file = TRY(disk_.Open(path_, Disk::Mode::kWrite));
  uint64_t count = TRY(file->Size()) / EntrySize();  // A torn entry is written over.
  if (count >= entries_per_file_) {
    TRY(disk_.Rename(path_, old_path_));
    file = TRY(disk_.Open(path_, Disk::Mode::kWrite));
    count = 0;
  }
  if (count == 0) TRY(disk_.SyncDirectory(path_.parent_path()));
  Bytes bytes;
  for (const Entry& entry : entries) ByteWriter(bytes).Raw(Encode(entry));
  TRY(file->Write(count * EntrySize(), bytes));
  return file->Sync();
}

Result<std::vector<DigestLog::Entry>> DigestLog::Load() const {
  // The newer first, since a running sender may rename it meanwhile.
  const std::string newer = disk_.Exists(path_) ? TRY(disk_.ReadFile(path_)) : "";
  const std::string older = disk_.Exists(old_path_) ? TRY(disk_.ReadFile(old_path_)) : "";
  const size_t size = EntrySize();
  std::vector<Entry> entries;
  for (ByteView rest : {AsBytes(older), AsBytes(newer)}) {
    for (; rest.size() >= size; rest = rest.subspan(size)) {
      const auto content = TRY(UnwrapRecord(rest.first(size), path_));
      if (!content) continue;
      ByteReader in(*content);
      const Entry entry{in.U64(), in.Time(), LogPoint::Read(in)};
      while (!entries.empty() && entries.back().point.lsn >= entry.point.lsn) entries.pop_back();
      entries.push_back(entry);
    }
  }
  return entries;
}

}  // namespace pgdiode
