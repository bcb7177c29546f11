#include "pagestore/prepared.h"

#include <fmt/format.h>

#include "base/sweep.h"
#include "pgformat/format.h"
#include "pgformat/native.h"
#include "pgformat/versions.h"

namespace pgdiode {
namespace {

// From access/transam/twophase.c. A file is its record's main data and a CRC of that.
constexpr size_t kLengthOffset = offsetof(pg::XlXactPrepare, total_len),
                 kXidOffset = offsetof(pg::XlXactPrepare, xid), kCrcBytes = 4;

}  // namespace

void PreparedTransactions::Prepare(ByteView state, Lsn end) {
  ByteReader in(state);
  in.Raw(kXidOffset);
  all_[ReadNative(in)] = {.prepared = end, .state = {state.begin(), state.end()}};
}

void PreparedTransactions::Finish(uint32_t xid, Lsn end) {
  const auto found = all_.find(xid);
  if (found == all_.end()) return;
  found->second.finished = end;
  // A start from a checkpoint replays at least as far as that checkpoint's record.
  if (found->second.prepared > last_checkpoint_) short_lived_.emplace_back(end, xid);
}

void PreparedTransactions::ForgetUpTo(Lsn position) {
  for (; !short_lived_.empty() && short_lived_.front().first <= position; short_lived_.pop_front())
    all_.erase(short_lived_.front().second);
}

void PreparedTransactions::Settle(Lsn redo) {
  std::erase_if(all_, [&](const auto& entry) { return entry.second.finished <= redo; });
}

bool PreparedTransactions::Learn(ByteView file) {
  // A later checkpoint was writing it, so replay will meet its record.
  if (file.size() <= kXidOffset + kCrcBytes || file.size() < LoadNative<uint32_t>(file, kLengthOffset))
    return true;
  const ByteView state = file.first(file.size() - kCrcBytes);
  if (Crc32c(state) != LoadNative<uint32_t>(file, state.size())) return false;
  Prepare(state, 0);
  return true;
}

std::map<std::string, Bytes> PreparedTransactions::Files(const ControlFile& control,
                                                         int major_version) const {
  std::map<std::string, Bytes> files;
  for (const auto& [xid, transaction] : all_) {
    // Replay meets its record, or else ends it before anybody can read.
    if (transaction.prepared > control.redo || transaction.finished <= std::max(control.redo, control.reach))
      continue;
    const uint64_t with_epoch = control.next_xid + static_cast<int32_t>(xid - control.next_xid);
    Bytes& file =
        files[pg::FormatOf(major_version).twophase_names_have_epoch ? fmt::format("{:016X}", with_epoch)
                                                                    : fmt::format("{:08X}", xid)];
    file = transaction.state;
    file.resize(file.size() + kCrcBytes);
    StoreNative(file, transaction.state.size(), Crc32c(transaction.state));
  }
  return files;
}

void PreparedTransactions::Encode(ByteWriter& out) const {
  out.U32(all_.size());
  for (const auto& [xid, transaction] : all_) {
    out.U32(xid);
    out.U64(transaction.prepared);
    out.U64(transaction.finished);
    out.Sized(transaction.state);
  }
}

void PreparedTransactions::Parse(ByteReader& in) {
  all_.clear();
  for (uint32_t left = in.U32(); left > 0 && in.ok(); --left) {
    Transaction& transaction = all_[in.U32()];
    transaction = {in.U64(), in.U64()};
    const ByteView state = in.Sized();
    transaction.state.assign(state.begin(), state.end());
  }
}

Result<> WritePreparedFiles(Disk& disk, const Path& pgdata, const std::map<std::string, Bytes>& files) {
  const Path directory = pgdata / kPreparedDirectory;
  TRY(disk.MakeDirectories(directory));
  TRY(Sweep(disk, directory, std::regex(R"([0-9A-F]{8,16}(\.new)?)"),
            [&](const Path& file) { return files.contains(file.filename()); }));
  for (const auto& [name, content] : files) {
    if (disk.ReadFile(directory / name, content.size()).value_or("") != AsText(content))
      TRY(disk.ReplaceFile(directory / name, AsText(content)));
  }
  return {};
}

}  // namespace pgdiode
