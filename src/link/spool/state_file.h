// Small durable records, replaced whole, with a format version and a checksum.
#pragma once

#include <optional>

#include "base/disk.h"

namespace pgdiode {

Bytes WrapRecord(ByteView content);
// The content of the record at the start of `bytes`, or nothing if it is damaged. Fails if a later release
// wrote it, so that a downgrade never takes good state for rot.
Result<std::optional<ByteView>> UnwrapRecord(ByteView bytes, const Path& path);
// Where the record at that offset ends, by its length alone. Nothing if the file ends sooner.
Result<std::optional<uint64_t>> FindRecordEnd(File& file, uint64_t offset);

// What a durable file was found to hold. A damaged file is not an absent one, since it may have held
// anything.
template <typename Content>
struct Stored {
  std::optional<Content> content;  // If the file is sound.
  bool damaged = false;

  bool absent() const { return !content && !damaged; }
};

// The loader of every durable file. It fails if the file cannot be read, which may pass.
Result<Stored<std::string>> LoadFile(Disk& disk, const Path& path);
// The same for a file in any format. `parse` takes its text, and returns an empty optional if it is damaged.
template <typename Parse,
          typename Content = typename std::invoke_result_t<Parse, std::string_view>::value_type>
Result<Stored<Content>> LoadFile(Disk& disk, const Path& path, const Parse& parse) {
  const Stored<std::string> file = TRY(LoadFile(disk, path));
  Stored<Content> parsed{file.content ? parse(*file.content) : std::nullopt};
  parsed.damaged = !file.absent() && !parsed.content;
  return parsed;
}

Result<> SaveState(Disk& disk, const Path& path, ByteView content);
// Damage is logged.
Result<Stored<Bytes>> LoadRecord(Disk& disk, const Path& path);
// Nothing if the file is missing or damaged. So it is only for a record whose loss permits nothing.
Result<std::optional<Bytes>> LoadState(Disk& disk, const Path& path);

// A ban is a record that forbids something. It is kept in two files, so that damage to one loses nothing.
// Each has at least `room` bytes and is overwritten in place, so a full disk takes a ban that fits there.
Result<> SaveBan(Disk& disk, const Path& path, ByteView content, size_t room = 0);
// It is damaged if neither file is sound. The caller must then forbid all that it could have forbidden.
Result<Stored<Bytes>> LoadBan(Disk& disk, const Path& path);
// The second of those files.
Path TwinOf(const Path& ban);

}  // namespace pgdiode
