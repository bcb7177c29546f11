#include "pagestore/copy_piece.h"

using namespace pgdiode;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const ByteView input(data, size);
  CopyParser parser;
  parser.Add(input.first(size / 2));
  std::ignore = parser.Next();
  parser.Add(input.subspan(size / 2));
  while (auto record = parser.Next().value_or(std::nullopt)) {
    auto* piece = std::get_if<CopyPiece>(&*record);
    if (piece == nullptr) continue;
    CHECK(piece->path.find("..") == std::string::npos && piece->path.front() != '/');
    CHECK(piece->ForEachStretch([&](size_t at, ByteView bytes) {
      CHECK(at + bytes.size() <= piece->size());
      return Result<>();
    }));
    const auto trusts_hints = [](ByteView page) { return HintsHold(page, std::equal_to<>()); };
    if (piece->Settle(input, trusts_hints)) piece->Retouch(input);
  }
  return 0;
}
