#pragma once

#include "link/wire/frame.h"

namespace pgdiode {

// Takes a base copy's frames to removable disks, in place of the spool and the link.
class CopyCarrier {
 public:
  static constexpr size_t kFrameContent = 128 << 10;

  virtual ~CopyCarrier() = default;
  // Whether Put() may be called now. Fails once nothing more can be carried.
  virtual Result<bool> HasRoom() const = 0;
  // The header names its run, and gets the rest of its place here.
  virtual void Put(const FrameHeader& header, FrameNotes notes, Bytes content) = 0;
  // How much of that run is durable on the disks.
  virtual uint64_t Durable(RunId run) const = 0;
};

}  // namespace pgdiode
