// What a mirror and its standby share about waypoints. docs/internals/waypoints.md has the design.
// The standby's libraries include this too, and link with nothing but the C library.
#pragma once

#include <array>
#include <atomic>
#include <compare>
#include <cstdint>
#include <cstring>
#include <span>

#include "pagestore/page_kind.h"

namespace pgdiode {

// No copy of a data directory has the files of pg_wal.
inline constexpr const char* kWaypointPath = "pg_wal/pgdiode.waypoint";
inline constexpr const char* kWaypointDraftPath = "pg_wal/pgdiode.waypoint.new";

// The start of that file, in the machine's byte order. The rest is the extension's own.
struct WaypointHeader {
  // Raise it with any change to the file or the journals. A start ignores a file of another version.
  static constexpr uint32_t kVersion = 3;

  uint32_t crc;  // CRC-32C of all the file's later bytes.
  uint32_t version;
  uint64_t last_record;  // The start of the last record before the waypoint.
  uint64_t position;     // That record's end.
  uint64_t least_redo;   // The start of the last record that no start may skip.
  uint64_t logged_to;    // Pages that have changed by here may not be in the files, even as of the waypoint.
};

// A page as it was before its first change after a waypoint, or if it is late, before that waypoint counted.
struct PriorImage {
  struct Place {
    uint32_t tablespace, database, number, fork, block;
    auto operator<=>(const Place&) const = default;  // NOLINT(modernize-use-nullptr)
  };

  uint64_t journal;  // The position at which its journal begins. If it is late, that of its waypoint.
  uint64_t record;   // The end of the record that changes the page. If it is late, 0.
  Place place;
  uint32_t padding;
  std::array<char, kPageBytes> page;

  bool is_late() const { return record == 0; }

  // One without a place is no image. Its `page` holds the forks of relations that its record truncates or
  // drops, each with the count of its blocks before that record, and then zeros.
  using Lengths = std::array<Place, kPageBytes / sizeof(Place)>;
  bool has_lengths() const { return place == Place{}; }
};

// It begins as zeros, and takes memory only where it is used. Replay puts images into the ring, and the
// mirror moves them to the journals.
struct WaypointBoard {
  static constexpr uint32_t kMostImages = 32768, kBatchImages = 128;

  // An epoch lasts from a first draft until no waypoint is on the disk any more.
  struct State {
    enum Phase : uint32_t {
      kOff,      // No waypoint is on the disk, so any page may be written.
      kLogging,  // No page may be written before its image is durable.
      kBroken,  // Images are missing. No page beyond `durable_to` may be written before the waypoint is gone.
    };
    uint32_t epoch;
    Phase phase;
    bool operator==(const State&) const = default;
  };
  alignas(8) std::atomic<State> state;
  void Break(State logging) {
    if (logging.phase == State::kLogging &&
        state.compare_exchange_strong(logging, {logging.epoch, State::kBroken}))
      lacks_images = true;
  }

  // For a start that keeps the waypoint at that position. The journals have the images up to `position`.
  void Continue(uint64_t waypoint, uint64_t position) {
    needed_from = waypoint;
    journal = durable_to = logged_to = continued_at = position;
    state = {1, State::kLogging};
  }

  // Why the last waypoint that was due has not been drafted.
  enum class Obstacle : uint32_t { kNone, kNoCheckpoint, kTransactions };
  std::atomic<Obstacle> obstacle;
  std::atomic<bool> lacks_images;  // An epoch has been broken for that, and no waypoint was made since.

  // The mirror sets these before the start.
  uint64_t distance;  // The least WAL between two waypoints. With 0, none is made.
  uint64_t earliest;  // For a new one. Before here, a page that a repair has written may be ahead of replay.
  uint64_t continued_at;
  bool resumes;  // Replay begins at the waypoint.
  // Earlier starts may have left writes that are not synced, and that this one does not repeat.
  std::atomic<bool> owes_sync;

  std::atomic<uint64_t> needed_from;   // The position of the waypoint on the disk, or else of the draft.
  std::atomic<uint64_t> journal;       // As in PriorImage, for the images that come now.
  std::atomic<uint64_t> durable_to;    // The journals hold the images of all records up to here.
  std::atomic<uint64_t> packed_bytes;  // Counts what the mirror has written to them.

  // Any process raises `calls` to wake the mirror. To have the journal synced, it first takes the next number
  // of `asked`, and waits until `answered` has reached that.
  std::atomic<uint32_t> calls, asked, answered;

  // These count images. The ring holds those from `tail` up to `head`, and those before `synced` are durable.
  std::atomic<uint64_t> tail, synced;
  std::atomic<uint64_t> head;
  std::atomic<uint64_t> logged_to;  // The images of all records up to here have entered the ring.
  std::atomic<uint64_t> base;       // The image that has the first slot.
  std::atomic<uint32_t> capacity;   // The slots in use. Replay sets it before its first image.

  size_t SlotOf(uint64_t image) const { return (image - base) % capacity; }
  // For replay. False if the ring is full.
  [[nodiscard]] bool Push(const PriorImage::Place& place, uint64_t record, const char* page) {
    const uint64_t next = head;
    if (next - tail >= capacity) return false;
    if (next == tail) base = next;  // So only the longest backlog takes memory.
    PriorImage& image = ring[SlotOf(next)];
    image.journal = journal, image.record = record, image.place = place;
    memcpy(image.page.data(), page, kPageBytes);
    head = next + 1;
    return true;
  }

  [[nodiscard]] bool PushLengths(std::span<const PriorImage::Place> lengths, uint64_t record) {
    std::array<char, kPageBytes> page{};
    memcpy(page.data(), lengths.data(), lengths.size_bytes());
    return Push({}, record, page.data());
  }

  // The checkpointer's own ring, for late images. It must wait for room.
  std::atomic<uint32_t> late_tail, late_head;
  void PushLate(const PriorImage::Place& place, uint64_t waypoint, const char* page) {
    PriorImage& image = late_ring[late_head % late_ring.size()];
    image.journal = waypoint, image.record = 0, image.place = place;
    memcpy(image.page.data(), page, kPageBytes);
    ++late_head;
  }

  std::array<PriorImage, size_t{2} * kBatchImages> late_ring;
  std::array<PriorImage, kMostImages> ring;
};

}  // namespace pgdiode
