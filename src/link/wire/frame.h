// A frame is a signed, compressed piece of a run that says where it belongs. docs/internals/wire-format.md
// has the layout.
#pragma once

#include <optional>
#include <string>

#include "base/crypto/signature.h"
#include "codec/packing/pack_wal.h"
#include "link/wire/log_digest.h"
#include "link/wire/place.h"

namespace pgdiode {

constexpr size_t kMaxFrameContent = 1 << 20;

enum class FrameKind : uint8_t {
  kLog = 1,      // WAL. Positions are LSNs. It stays within one WAL segment and one timeline.
  kCopy = 2,     // Part of a base copy. Positions are offsets in its tar archive.
  kCopyEnd = 3,  // The last part.
};

struct FrameHeader {
  FrameKind kind = FrameKind::kLog;
  SymbolRange place;  // Where the frame lies in its run.
  uint64_t system_id = 0;
  uint64_t start = 0;  // The position of the content's first byte.
  uint64_t end = 0;
  WallTime time;  // By the plant's clock: when WAL was cut, or when a copy began.
  // For WAL, the end of the last record that is complete at `end`. For a copy, the first WAL that it needs.
  Lsn mark = 0;
  Timeline timeline = 0;
  LogDigest digest;  // For WAL, at `end`.

  LogPoint point() const { return {timeline, end, digest}; }
  Extent extent() const { return {system_id, kind == FrameKind::kLog ? end : mark}; }
};

// What a frame says besides its content. Most say nothing.
struct FrameNotes {
  std::string history;    // The timeline's history file: in a run's first frame, and a timeline's first.
  std::string inventory;  // In a run's first frame, and in WAL frames from time to time.
  // In a copy's first frame: its layout, and the run whose WAL makes it consistent.
  uint32_t segment_bytes = 0;
  uint32_t page_bytes = 0;
  RunId log_run = 0;
  Lsn consistent_at = 0;  // In a copy's last frame.
  // Anchor::earlier, in a WAL frame with no commit before it in its segment.
  std::optional<LogDigest::Hash> earlier;
  Bytes rights;  // A piece of a report of the readers' rights, in some WAL frames.

  bool operator==(const FrameNotes&) const = default;
};

class Frame;

// A frame's notes and content, compressed, before the frame has a place.
class FrameBody {
 public:
  FrameBody(const FrameNotes& notes, ByteView content);
  // WAL packs far smaller when its structure is known.
  FrameBody(const FrameNotes& notes, const WalLayout& layout, Lsn start, ByteView wal,
            Effort effort = Effort::kQuick);
  explicit FrameBody(const Frame& frame);
  // The same content, which is not packed again.
  FrameBody With(const FrameNotes& notes) const;
  // The symbols that the whole frame will take.
  uint32_t Symbols(uint32_t symbol_size) const;
  ByteView bytes() const { return bytes_; }
  size_t content_size() const { return content_size_; }

 private:
  FrameBody(const FrameNotes& notes, size_t content_size, ByteView packed);

  size_t content_size_;
  Bytes bytes_;
};

class Frame {
 public:
  static constexpr size_t kHeaderSize = 100;

  static Frame Sign(const FrameHeader& header, const FrameBody& body, const Signer& signer);
  // Reads the frame at the start of `bytes`. Its checksum is checked, which finds damage but not forgery.
  static std::optional<Frame> Parse(ByteView bytes);
  // What the start of `bytes` claims to be, unchecked.
  static std::optional<FrameHeader> Peek(ByteView bytes);

  Verifier::Verdict Judge(const Verifier& verifier) const;
  [[nodiscard]] bool SignedBy(const Verifier& verifier) const {
    return Judge(verifier) == Verifier::Verdict::kGood;
  }
  // The key that its signature names.
  KeyId key() const;
  const FrameHeader& header() const { return header_; }
  ByteView bytes() const { return bytes_; }
  // The frame as its symbols hold it: padded with zeros.
  Bytes Padded() const;

  struct Opened {
    FrameNotes notes;
    Bytes content;
  };
  Result<Opened> Open() const;
  Result<FrameNotes> Notes() const;

 private:
  friend class FrameBody;

  Frame(const FrameHeader& header, Bytes bytes) : header_(header), bytes_(std::move(bytes)) {}

  ByteView body() const;

  FrameHeader header_;
  Bytes bytes_;
};

}  // namespace pgdiode
