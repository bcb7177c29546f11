#include "sender/overflow.h"

#include "base/bytes.h"

namespace pgdiode {
namespace {

tl::unexpected<Error> Failed(const std::string& why) {
  return Fail(
      Error{"a long record cannot wait on disk for its end: " + why, "check the disk", Overflow::kFailed});
}

}  // namespace

Result<> Overflow::Write(const Piece& piece, ByteView bytes) {
  if (!file_) {
    file_ = TRY(disk_->Open(path_, Disk::Mode::kWrite));
    TRY(disk_->Remove(path_));
  }
  return file_->Write(piece.offset, bytes);
}

Result<> Overflow::Push(ByteView bytes) {
  const Piece piece{empty() ? 0 : pieces_.back().offset + pieces_.back().size, bytes.size(), Crc32c(bytes)};
  pieces_.push_back(piece);
  if (const auto written = Write(piece, bytes); !written) return Failed(written.error().message);
  return {};
}

Result<Bytes> Overflow::Pop() {
  const Piece piece = pieces_.front();
  Bytes bytes(piece.size);
  if (const auto read = file_->Read(piece.offset, bytes); !read) return Failed(read.error().message);
  if (Crc32c(bytes) != piece.crc) return Failed("it has changed there");
  pieces_.pop_front();
  if (empty()) file_.reset();
  return bytes;
}

}  // namespace pgdiode
