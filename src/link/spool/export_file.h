// An export is a heading, then frames, each sealed by itself, then a sealed end. Those of format version 1
// are not sealed. docs/internals/spool-format.md has the layout.
#pragma once

#include "base/crypto/aead.h"
#include "base/crypto/key_ring.h"
#include "base/disk.h"
#include "link/wire/frame.h"

namespace pgdiode {

// Gives an export's bytes, piece by piece.
class ExportWriter {
 public:
  // `salt` is never used twice with one key. Anybody can read the `label`, but nobody can change it.
  ExportWriter(const std::string& historian, const Secret& key, const Secret& salt = Secret::Random(),
               ByteView label = {});

  const Bytes& heading() const { return heading_; }
  Bytes Add(const Frame& frame) { return Seal(frame.bytes()); }
  Bytes End() { return Seal({}); }

 private:
  Bytes Seal(ByteView plain);

  Bytes heading_;
  Aead aead_;
  uint64_t entries_ = 0;
};

// Opens the entries of one export.
class ExportEntries {
 public:
  // The export's own key, or nothing if it is not sealed.
  explicit ExportEntries(const std::optional<Secret>& key);

  struct Entry {
    size_t size = 0;
    std::optional<Frame> frame;  // Nothing for the end.
  };
  // The one at the start of `bytes`, if that is sound.
  std::optional<Entry> Parse(ByteView bytes);

 private:
  std::optional<Aead> aead_;
};

class ExportReader {
 public:
  static constexpr const char* kNoHeading = "no heading";  // An Error::code.

  // Fails if it is another historian's, or sealed under none of `keys`.
  static Result<ExportReader> Open(Disk& disk, const Path& path, const std::string& historian,
                                   const KeyRing& keys);

  const std::optional<Secret>& key() const { return key_; }  // For ExportEntries.
  const Bytes& label() const { return label_; }              // It counts once a frame has been read.
  uint64_t size() const { return size_; }
  uint64_t offset() const { return offset_; }

  // The frame at offset(), whose checksum holds. Nothing at the end, or at damage.
  Result<std::optional<Frame>> Next();
  // After that: whether it was the proper end.
  bool AtEnd() const { return at_end_; }
  // Goes back or on to an offset at which it has been.
  void Seek(uint64_t offset) {
    offset_ = offset;
    window_start_ = 0;
    window_.clear();
  }
  // Moves on a byte, to look for a frame beyond damage. False at the end of the file.
  bool Skip() { return offset_ < size_ && ++offset_ < size_; }

 private:
  ExportReader(std::shared_ptr<File> file, uint64_t size) : file_(std::move(file)), size_(size) {}

  // What follows offset(): at least an entry's worth, if the file has it.
  Result<ByteView> Rest();

  std::shared_ptr<File> file_;
  uint64_t size_;
  std::optional<Secret> key_;
  Bytes label_;
  ExportEntries entries_{std::nullopt};
  uint64_t offset_ = 0;
  bool at_end_ = false;
  uint64_t window_start_ = 0;
  Bytes window_;
};

}  // namespace pgdiode
