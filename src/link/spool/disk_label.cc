#include "link/spool/disk_label.h"

#include <fmt/core.h>

namespace pgdiode {

std::string DiskLabel::FileName(const std::string& historian) const {
  return fmt::format("{}{}{}-disk{}-{:05}{}", historian, kAfterHistorian, FormatRun(copy), disk, part,
                     kExtension);
}

uint32_t DiskLabel::DiskOf(RunId pass, uint64_t position) const {
  uint32_t found = 0;
  for (const Start& start : starts) {
    if (start.pass == pass && start.position <= position) found = start.disk;
  }
  return found;
}

Bytes DiskLabel::Encode() const {
  Bytes bytes;
  ByteWriter out(bytes);
  out.U64(copy);
  out.U32(disk);
  out.U32(part);
  out.U32(starts.size());
  for (const Start& start : starts) {
    out.U32(start.disk);
    out.U64(start.pass);
    out.U64(start.position);
  }
  return bytes;
}

std::optional<DiskLabel> DiskLabel::Parse(ByteView bytes) {
  ByteReader in(bytes);
  DiskLabel label{in.U64(), in.U32(), in.U32()};
  for (uint32_t left = in.U32(); left > 0 && in.ok(); --left)
    label.starts.push_back({in.U32(), in.U64(), in.U64()});
  return in.ok() && !label.starts.empty() ? std::optional(std::move(label)) : std::nullopt;
}

}  // namespace pgdiode
