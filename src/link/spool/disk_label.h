#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "link/wire/place.h"

namespace pgdiode {

// A base copy on removable disks is a series of exports, its parts. This is what each part's heading says of
// its place among them. docs/internals/spool-format.md has the layout.
struct DiskLabel {
  // A part has this after its name until it has been ended, so one that has it may be cut short.
  static constexpr const char* kUnended = ".part";
  static constexpr const char* kExtension = ".pgdiode";
  static constexpr const char* kAfterHistorian = "-copy-";

  RunId copy = 0;     // Its first pass.
  uint32_t disk = 0;  // Both count from 1, through all passes.
  uint32_t part = 0;
  // Where each pass begins on each disk, as far as this part.
  struct Start {
    uint32_t disk = 0;
    RunId pass = 0;
    uint64_t position = 0;

    bool operator==(const Start&) const = default;
  };
  std::vector<Start> starts;

  std::string FileName(const std::string& historian) const;
  // The disk that has this position, or 0.
  uint32_t DiskOf(RunId pass, uint64_t position) const;

  Bytes Encode() const;
  static std::optional<DiskLabel> Parse(ByteView bytes);
  bool operator==(const DiskLabel&) const = default;
};

}  // namespace pgdiode
