#include "tests/sim/model_files.h"

#include "pgformat/native.h"

namespace pgdiode::sim {
namespace {

constexpr size_t kNumberBytes = 8;
constexpr size_t kFileBytes = 2 * kPageBytes;
constexpr uint16_t kRowAt = 32;

}  // namespace

void MakePages(Bytes& archive, const Truth::Backup* before, std::mt19937_64& random) {
  for (size_t at = kNumberBytes; at + kPageBytes <= archive.size(); at += kPageBytes) {
    const MutableBytes page = MutableBytes(archive).subspan(at, kPageBytes);
    if (before != nullptr && random() % 8 != 0) {
      std::ranges::copy(ByteView(before->archive).subspan(at, kPageBytes), page.begin());
      continue;
    }
    // A restored plant's positions go back, so a changed page is simply newer than every copy.
    StoreNative<std::array<uint32_t, 2>>(page, 0, {before != nullptr ? UINT32_MAX : 0, 1001});
    StoreNative<std::array<uint16_t, 8>>(page, 8,
                                         {0, 0, kPageHeaderBytes + 4, kRowAt, kPageBytes, kPageBytes | 4});
    StoreNative<uint32_t>(page, kPageHeaderBytes, kRowAt | 1 << 15 | (kPageBytes - kRowAt) << 17);
  }
}

size_t CountFiles(ByteView archive) {
  return 2 + (archive.size() - kNumberBytes + kFileBytes - 1) / kFileBytes;
}

std::string PathOfFile(size_t number) {
  return number == 0 ? "backup_label" : number == 1 ? "global/pg_control" : fmt::format("base/1/{}", number);
}

CopyPiece FileOf(ByteView archive, size_t number) {
  ByteView bytes = archive.first(number == 0 ? kNumberBytes : 0);
  if (number > 1) bytes = archive.subspan(kNumberBytes + (number - 2) * kFileBytes);
  bytes = bytes.first(std::min(bytes.size(), kFileBytes));
  return {.path = PathOfFile(number), .file_bytes = bytes.size(), .bytes = {bytes.begin(), bytes.end()}};
}

CopyPiece StandbyFile(size_t number, Lsn redo) {
  Bytes archive(kNumberBytes + kFileBytes, number);
  std::mt19937_64 unused(number);
  MakePages(archive, nullptr, unused);
  CopyPiece file = FileOf(archive, 2);
  file.path = PathOfFile(2 + number);
  if (number % 2 != 0) {
    StoreNative<uint32_t>(file.bytes, 4, redo);
    StoreNative<Lsn>(file.bytes, kPageBytes - sizeof(Lsn), redo);
  }
  return file;
}

}  // namespace pgdiode::sim
