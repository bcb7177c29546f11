#include "mirror/boot_memory.h"

#include "link/spool/state_file.h"

namespace pgdiode {

Result<std::unique_ptr<BootMemory>> BootMemory::Open(Disk& memory, const Path& path) {
  auto opened = std::make_unique<BootMemory>();
  opened->file_ = TRY(memory.Open(path, Disk::Mode::kWrite));
  const std::string record = TRY(memory.ReadFile(path));
  if (const auto content = TRY(UnwrapRecord(AsBytes(record), path))) {
    ByteReader in(*content);
    opened->shown_.Set(Shown::Read(in));
  }
  // Its page is taken now, so that no later write can fail for lack of room.
  if (record.empty()) TRY(opened->file_->Write(0, Bytes(1)));
  return opened;
}

Result<> BootMemory::Write(const Shown& shown) {
  return shown_.With([&](std::optional<Shown>& held) -> Result<> {
    Bytes content;
    ByteWriter out(content);
    shown.Write(out);
    if (file_) TRY(file_->Write(0, WrapRecord(content)));
    held = shown;
    return {};
  });
}

}  // namespace pgdiode
