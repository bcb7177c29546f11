// What a vault's WAL files, catalogues and contexts hold.
#pragma once

#include "past/vault/plant_clock.h"
#include "past/vault/sealed_file.h"

namespace pgdiode::vault {

// Describes consecutive WAL: a block, a file or a volume. It may be empty, and only tell the time.
struct WalSummary {
  Lsn start = 0;
  Lsn end = 0;
  Lsn record_end_before = 0;  // Of the last record that is whole at `start`.
  Lsn record_end = 0;         // The same at `end`.
  WallTime commit_before;     // ClockStretch::latest_commit at `start`.
  Duration age{};             // How long mirrors had kept this vault when it was written.
  uint64_t bytes = 0;         // Of its files.
  ContextId context;          // In force at `end`.
  // Those that it touches, as they were known at `end`. There is at least one.
  std::vector<ClockStretch> clocks;

  void Extend(const WalSummary& next);
  // Adds the stretch, or updates the last.
  void Note(const ClockStretch& stretch);
  bool operator==(const WalSummary&) const = default;
};

// A block by its offset, or a file or a volume by its number.
struct WalEntry {
  uint32_t place = 0;
  WalSummary summary;

  bool operator==(const WalEntry&) const = default;
};
using WalEntries = std::vector<WalEntry>;

Bytes EncodeEntries(const WalEntries& entries);
// There is at least one, and each begins where the last ended.
std::optional<WalEntries> ParseEntries(ByteView bytes);
WalSummary Total(const WalEntries& entries);

struct WalBlock {
  WalSummary summary;
  // Each holds the byte after the one before it. A run's first frame may begin earlier.
  std::vector<Frame> frames;

  Bytes Encode() const;
  static std::optional<WalBlock> Parse(ByteView bytes);
};

// What a restore must know besides the WAL. A new one is written whenever any of it changes.
struct WalContext {
  WalLayout layout;
  // The mirror's position when the period began. Earlier WAL was fetched afterwards.
  Lsn served_from = 0;
  Timeline timeline = 0;
  std::map<Timeline, std::string> histories;
  std::string inventory;

  Bytes Encode() const;
  static std::optional<WalContext> Parse(ByteView bytes);
  static Result<WalContext> Load(const Period& period, const ContextId& id);
  // For `layout` and `served_from`, which all of a period's contexts share.
  static Result<WalContext> LoadAny(const Period& period);
  bool operator==(const WalContext&) const = default;
};

struct WalFile {
  SealedReader reader;
  WalEntries blocks;
  bool finished = true;

  // An unfinished file counts as far as its blocks are sound. Nothing if it has no such block.
  static Result<std::optional<WalFile>> Open(const Period& period, uint32_t number);
  Result<WalBlock> Read(const WalEntry& block) const;
  WalSummary summary() const;
};

}  // namespace pgdiode::vault
