#include "standby/storage/image_keeper.h"

#include <spdlog/spdlog.h>

#include "pgext/shared/board.h"
#include "standby/process/disk_reserve.h"

namespace pgdiode {
namespace {

uint64_t RoomForImages(const Path& pgdata, std::optional<uint64_t> reserve) {
  std::error_code error;
  const std::filesystem::space_info disk = std::filesystem::space(pgdata / "pg_wal", error);
  return error ? 0
               : disk.available - std::min(disk.available, 2 * reserve.value_or(DiskReserve(disk.capacity)));
}

}  // namespace

ImageKeeper::ImageKeeper(const Path& pgdata, WaypointBoard& board, std::optional<uint64_t> disk_reserve_bytes)
    : board_(board),
      writer_(RealDisk(), pgdata, board, std::bind_front(RoomForImages, pgdata, disk_reserve_bytes)),
      thread_(StartThread("standby-images", [this](const std::stop_token& stop) { Run(stop); })) {}

void ImageKeeper::Run(const std::stop_token& stop) {
  const std::stop_callback wake(stop, [this] {
    ++board_.calls;
    AnnounceChange(board_.calls);
  });
  for (bool last = false; !last;) {
    const uint32_t calls = board_.calls;
    const uint32_t asked = board_.asked;
    const uint32_t late_tail = board_.late_tail;
    last = stop.stop_requested();
    if (const Result<> drained = writer_.Drain(/*sync=*/last || asked != board_.answered); !drained) {
      spdlog::warn("for now, a crash would have the standby replay from the plant's checkpoint: {}",
                   drained.error().Text());
    }
    if (board_.late_tail != late_tail) AnnounceChange(board_.late_tail);
    if (board_.answered.exchange(asked) != asked) AnnounceChange(board_.answered);
    if (!last) AwaitChange(board_.calls, calls, 999);
  }
}

}  // namespace pgdiode
