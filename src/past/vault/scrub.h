// Reads a whole vault, and names each file that is damaged or missing.
#pragma once

#include "past/vault/period.h"

namespace pgdiode::vault {

// A file, in the order of a scrub: its period, whether it holds data and not WAL, and its number or id.
using ScrubPlace = std::tuple<uint32_t, bool, uint64_t>;

struct ScrubOptions {
  // A seal shows that a file is as a holder of the key wrote it. A signature also shows that it is the
  // plant's.
  bool signatures = false;
  // Several scrubs can share the work. Each then reads the blocks of every `shares`th file, and all may
  // report the same fault.
  uint32_t shares = 1;
  uint32_t share = 0;
  // The blocks of earlier files are not read.
  ScrubPlace from;
  // Called before the blocks of each file are read.
  std::function<void(const ScrubPlace&)> reached = [](const ScrubPlace&) {};
  // Called after so many bytes have been read. It may sleep, and returns false to end the scrub.
  std::function<bool(uint64_t)> pace = [](uint64_t) { return true; };
  // Called once for each file. `data` is its id if it is a data file, and otherwise 0.
  std::function<void(const Error& error, DataId data)> found;
};

// How many frames' signatures were checked, by their key.
using FramesByKey = std::map<KeyId, uint64_t>;

// It may run beside the mirror, and takes nothing that expires meanwhile for missing.
Result<FramesByKey> Scrub(const Store& store, const ScrubOptions& options);

}  // namespace pgdiode::vault
