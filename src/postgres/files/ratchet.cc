#include "postgres/files/ratchet.h"

#include <bit>

#include "postgres/wal/native.h"

namespace pgdiode {
namespace {

// Of its cells of two bits, as in pg_xact.
uint64_t CountFilled(ByteView page) {
  uint64_t filled = 0;
  for (size_t at = 0; at < page.size(); at += sizeof(uint64_t)) {
    const auto word = LoadNative<uint64_t>(page, at);
    filled += std::popcount((word | word >> 1) & 0x5555555555555555);
  }
  return filled;
}

bool IsFollowed(const Manifest& manifest, std::string_view path) {
  return FileName::Of(path).kind == FileName::kParents ||
         (manifest.IsBusy(path) && !manifest.UnsettledFrom(path));
}

}  // namespace

void Ratchet::Tend(const Manifest& manifest, const ControlFile& control, const FileStamps& files) {
  if (!repeats_until_) repeats_until_ = std::max(control.reach, manifest.position());
  engaged_ = !control.within_copy && control.reach > *repeats_until_;
  std::erase_if(seen_, [&](const auto& seen) {
    return !files.contains(seen.first) || !IsFollowed(manifest, seen.first);
  });
}

bool Ratchet::WentBack(const Manifest& manifest, const Slice& slice) {
  const FileName name = FileName::Of(slice.path);
  const bool is_log = name.kind == FileName::kLog || name.kind == FileName::kParents;
  if (!engaged_ || slice.first_page > 0 || (name.kind != FileName::kPages && !is_log) ||
      !IsFollowed(manifest, slice.path) || (is_log && !slice.file_bytes)) {
    return false;
  }
  std::vector<uint64_t>& seen = seen_[std::string(slice.path)];
  seen.resize(std::max(seen.size(), slice.bytes.size() / kPageBytes));
  for (uint32_t index = 0; index < seen.size(); ++index) {
    const ByteView page = slice.Page(index);
    // It was being written.
    if (!is_log && StateOfPage(page, name.segment * kPagesPerSegment + index) == PageState::kInvalid)
      continue;
    const uint64_t now = is_log ? CountFilled(page) : PageLsn(page);
    if (now < std::exchange(seen[index], now)) return true;
  }
  return false;
}

}  // namespace pgdiode
