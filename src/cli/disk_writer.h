#pragma once

#include <future>

#include "base/fd.h"
#include "link/spool/disk_label.h"
#include "link/spool/export_file.h"
#include "ops/node/config.h"

namespace pgdiode {

// Writes a base copy's frames to removable disks, one after the other, as parts.
//
// A disk may have been on the corporate side, so no byte of one is ever read, and every part is a new file.
// What has been written is noted in the sender's data directory.
class DiskWriter {
 public:
  // Is told, on another thread, how much of a run is durable.
  using OnDurable = std::function<void(RunId, uint64_t)>;

  static Result<std::unique_ptr<DiskWriter>> Open(const NodeConfig& sender, std::vector<Path> directories,
                                                  OnDurable on_durable);
  DiskWriter(const DiskWriter&) = delete;
  ~DiskWriter() { std::ignore = Settle(); }

  // That of the last part that was begun, in this process or before. Its `copy` is 0 if there is none.
  const DiskLabel& label() const { return label_; }
  // Whether a disk has room for another part.
  bool HasRoom() const;
  // False if all disks are full. The frames before it are then durable.
  Result<bool> Add(const Frame& frame);
  // Call now and then, so that a kill costs little.
  Result<> SyncSoon();
  // Once the copy's last frame has been added and is durable.
  bool ended() const { return ended_; }
  // The directory that this process has used for each disk.
  const std::map<uint32_t, Path>& used() const { return used_; }

 private:
  struct Mount {
    uint64_t disk = 0;
    uint64_t kept_free = 0;
  };
  struct Part {
    std::shared_ptr<Fd> file;
    Path path;  // Once it has been ended.
    ExportWriter writer;
    uint64_t room = 0;
    uint64_t size = 0;
    uint64_t synced_size = 0;  // Or about to be.
    RunId run = 0;
    uint64_t position = 0;
  };

  DiskWriter(const NodeConfig& sender, std::vector<Path> directories, const Secret& key,
             OnDurable on_durable);

  uint64_t RoomOn(const Path& directory) const;
  Result<bool> BeginPart(const FrameHeader& first);
  Result<> Append(ByteView bytes);
  Result<> Sync(bool ends_part, bool ends_copy = false);
  Result<> Settle();

  const std::string historian_;
  const Path data_dir_;
  const std::vector<Path> directories_;
  const Secret key_;
  const OnDurable on_durable_;
  std::map<Path, Mount> mounts_;
  DiskLabel label_;
  std::map<uint32_t, Path> used_;
  std::optional<Part> part_;
  std::future<Result<>> syncing_;
  bool ended_ = false;
};

}  // namespace pgdiode
